package dev.shunt.dataflow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every store that the shards must keep, each after those that feed it. It is declarative: a shard that is handed a
 * dataflow creates the stores that it lacks, and frees the stores, accumulators and backfills that are no longer named.
 * Inputs have no state but that of a backfill, so they may be exchanged at any epoch for others that give the same rows.
 */
public record Dataflow(List<Store> stores) {
    public static final Dataflow EMPTY = new Dataflow(List.of());

    /** {@code all} names every store, in order, and {@code edited} has those that are new or different. */
    public record Edits(List<StoreId> all, List<Store> edited) {}

    public Edits editsSince(Dataflow earlier) {
        Map<StoreId, Store> known = earlier.storesById();
        return new Edits(
                stores.stream().map(Store::id).toList(),
                stores.stream()
                        .filter(store -> !store.equals(known.get(store.id())))
                        .toList());
    }

    /** It is this very object if they change nothing. */
    public Dataflow with(Edits edits) {
        var byId = new HashMap<>(storesById());
        edits.edited.forEach(store -> byId.put(store.id(), store));
        List<Store> next =
                edits.all.stream().map(byId::get).map(Objects::requireNonNull).toList();
        return next.equals(stores) ? this : new Dataflow(next);
    }

    /** The shapes of the stores that a source reads. */
    public static Dataflow readBy(Source source, Function<StoreId, Store> stores) {
        return new Dataflow(
                source.stores().map(id -> stores.apply(id).shapeFor(id)).toList());
    }

    public Set<Integer> fills() {
        return stores.stream()
                .flatMap(store -> store instanceof Store.Derived derived ? derived.inputs().stream() : Stream.empty())
                .flatMap(input -> input.fill().stream().boxed())
                .collect(Collectors.toSet());
    }

    public List<Store.Output> outputs() {
        return stores.stream()
                .filter(Store.Output.class::isInstance)
                .map(Store.Output.class::cast)
                .toList();
    }

    /** With more stores at its end. */
    public Dataflow with(List<? extends Store> more) {
        return more.isEmpty()
                ? this
                : new Dataflow(Stream.concat(stores.stream(), more.stream()).toList());
    }

    public Map<StoreId, Store> storesById() {
        return stores.stream().collect(Collectors.toMap(Store::id, store -> store));
    }

    /** Whether each of the other's stores, accumulators and stacked calls is kept here too, so that its flows can be read from these. */
    public boolean includes(Dataflow other) {
        Map<StoreId, Store> own = storesById();
        return other.stores.stream()
                .allMatch(store -> own.containsKey(store.id())
                        && partsOf(own.get(store.id())).containsAll(partsOf(store)));
    }

    private static List<?> partsOf(Store store) {
        return switch (store) {
            case Store.Groups groups -> groups.accumulators();
            case Store.Ranking ranking ->
                ranking.stack().orElse(WindowStack.EMPTY).calls();
            case Store _ -> List.of();
        };
    }

    /** How many of its stores start as copies of others. */
    public long forks() {
        return stores.stream()
                .filter(store -> store instanceof Store.Derived derived
                        && derived.forkOf().isPresent())
                .count();
    }
}
