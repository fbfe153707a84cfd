package dev.shunt.coordinator.command;

import dev.shunt.admin.StoreCosts;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.StoreUsage;
import dev.shunt.loop.Futures;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.StoreOwners;
import dev.shunt.planner.reuse.Label;
import dev.shunt.protocol.ToWorker;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Asks the nodes what each store takes, for {@code shunt.stores} and the console. */
record CostReporter(LeaderTerm term) {
    CompletableFuture<StoreCosts> report(StoreCosts.Request request) {
        GraphVersion live = term.state().journal().live();
        return term.asElasticWork(() -> StoreOwners.of(live))
                .thenComposeAsync(owners -> report(request, live, owners), term.loop());
    }

    private CompletableFuture<StoreCosts> report(StoreCosts.Request request, GraphVersion live, StoreOwners owners) {
        List<Store> stores = live.dataflow().stores().stream()
                .filter(store -> request.relation()
                        .map(name -> owners.storesOf(name).contains(store.id()))
                        .orElse(true))
                .toList();
        var question = new ToWorker.MeasureStores(stores.stream().map(Store::id).toList(), request.keys());
        List<CompletableFuture<ToWorker.StoresMeasured>> calls = term.state().generation().leaders().stream()
                .distinct()
                .map(node -> term.transport()
                        .call(node, ToWorker.MEASURE_STORES, question)
                        .exceptionally(_ -> new ToWorker.StoresMeasured(0, Map.of())))
                .toList();
        return Futures.all(calls)
                .thenComposeAsync(
                        replies -> {
                            if (!stores.isEmpty()
                                    && replies.stream()
                                                    .mapToInt(ToWorker.StoresMeasured::shards)
                                                    .sum()
                                            != term.shape().shardCount()) {
                                throw new SqlException(
                                        SqlState.SERIALIZATION_FAILURE,
                                        "some shards could not be measured, as they are changing their leaders; try again");
                            }
                            return term.asElasticWork(() -> combine(live, owners, stores, replies));
                        },
                        term.loop());
    }

    private static StoreCosts combine(
            GraphVersion live, StoreOwners owners, List<Store> stores, List<ToWorker.StoresMeasured> replies) {
        Set<StoreId> grouping = live.labels().stream()
                .filter(label -> label.grouped().isPresent())
                .map(Label::store)
                .collect(Collectors.toSet());
        List<StoreCosts.Cost> costs = stores.stream()
                .map(store -> new StoreCosts.Cost(
                        store.id().number(),
                        kindOf(store, grouping),
                        owners.ownersOf(store.id()),
                        replies.stream()
                                .map(reply -> reply.stores().getOrDefault(store.id(), StoreUsage.NONE))
                                .reduce(StoreUsage.NONE, StoreUsage::plus)))
                .toList();
        Map<String, Set<String>> ancestors = costs.stream()
                .filter(cost -> cost.usage().heaviest().isPresent())
                .flatMap(cost -> cost.relations().stream())
                .distinct()
                .collect(Collectors.toMap(name -> name, live::ancestorsOf));
        return new StoreCosts(costs, ancestors);
    }

    private static String kindOf(Store store, Set<StoreId> grouping) {
        return switch (store) {
            case Store.Table _ -> "table";
            case Store.Groups _ when !grouping.contains(store.id()) -> "join keys";
            case Store.Groups groups ->
                groups.accumulators().stream().map(Accumulator::kind).anyMatch(Accumulator.Kind::keepsValues)
                        ? "groups with min/max"
                        : "groups";
            case Store.Index index when index.order().isPresent() -> "index";
            case Store.Index index -> index.mostListed().isPresent() ? "join referrers" : "join rows";
            case Store.Ranking ranking ->
                ranking.window().isPresent() || ranking.stack().isPresent() ? "window" : "ranking";
            case Store.Check _ -> "check";
            case Store.Output _ -> "changelog";
        };
    }
}
