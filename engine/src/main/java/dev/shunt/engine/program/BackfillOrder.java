package dev.shunt.engine.program;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.MissedChanges;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds which stores have a backfill, and which backfills wait for which. Attaching rows to a store tells none of its readers, so each
 * of those has a backfill too, which starts later.
 */
final class BackfillOrder {
    /** As in a {@link Backfill}. */
    record Debt(BackfillId id, Set<Integer> fills, Set<StoreInput> held, Set<BackfillId> awaited) {
        boolean includes(StoreInput input) {
            return input.fill().isPresent() ? fills.contains(input.fill().getAsInt()) : held.contains(input);
        }
    }

    private final Map<StoreId, Store> stores = new HashMap<>();
    private final Map<StoreId, Debt> debts = new LinkedHashMap<>();

    /** The second debts, of the inputs that {@linkplain StoreInput#follows follow}. Each awaits its store's first. */
    private final Map<StoreId, Debt> sequels = new HashMap<>();

    BackfillOrder(List<Store> all) {
        for (Store store : all) {
            stores.put(store.id(), store);
            // A twin reads only what was complete when it was forked.
            if (store instanceof Store.Derived derived && !StoreId.isTwin(store.id())) {
                add(derived);
            }
        }
    }

    /** In their order. */
    Stream<Debt> debtsOf(StoreId store) {
        return Stream.concat(Stream.ofNullable(debts.get(store)), Stream.ofNullable(sequels.get(store)));
    }

    /** As {@link Backfill#origins} has them. */
    Map<StoreId, StoreId> originsFor(Store.Derived store, Debt debt) {
        if (!debt.id.equals(debts.get(store.id()).id) || missedBy(store).isPresent()) {
            return Map.of();
        }
        var origins = new HashMap<StoreId, Optional<StoreId>>();
        origins.put(store.id(), freshOriginOf(store));
        for (StoreInput input : debt.held) {
            forEachStoreRead(input.flow(), (read, accumulators) -> {
                if (isOwed(read, accumulators)) {
                    origins.put(read, freshOriginOf((Store.Derived) stores.get(read)));
                }
            });
        }
        return origins.containsValue(Optional.empty())
                ? Map.of()
                : origins.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, each -> each.getValue().orElseThrow()));
    }

    /** Empty unless it is a fork, and the epochs keep up all that it starts with. A rebuild stops stores, and a retained version may be freed. */
    private Optional<StoreId> freshOriginOf(Store.Derived fork) {
        List<Integer> inherited =
                liveInputs(fork).flatMap(input -> input.accumulators().stream()).toList();
        return fork.forkOf()
                .filter(id -> stores.get(id) instanceof Store.Derived origin
                        && liveInputs(origin).findAny().isPresent()
                        && liveInputs(origin)
                                .flatMap(input -> input.accumulators().stream())
                                .toList()
                                .containsAll(inherited)
                        && !isOwed(id, inherited));
    }

    private static Stream<StoreInput> liveInputs(Store.Derived store) {
        return store.inputs().stream().filter(input -> input.fill().isEmpty());
    }

    /** Those of these stores that a held input feeds, in a part that they have already. */
    List<StoreId> heldAmong(List<Store> live) {
        return live.stream()
                .filter(store -> debts.containsKey(store.id())
                        && debts.get(store.id()).held.stream()
                                .anyMatch(input -> !(store instanceof Store.Groups groups)
                                        || groups.accumulators().stream()
                                                .anyMatch(each ->
                                                        input.accumulators().contains(each.id()))))
                .map(Store::id)
                .toList();
    }

    List<BackfillId> ids() {
        return debts.keySet().stream().flatMap(this::debtsOf).map(Debt::id).toList();
    }

    private void add(Store.Derived store) {
        Optional<MissedChanges> missed = missedBy(store);
        if (missed.isPresent()) {
            debts.put(store.id(), debtOfARound(store, missed.get().round()));
            return;
        }
        Map<Boolean, List<StoreInput>> follow = store.inputs().stream()
                .collect(Collectors.partitioningBy(
                        input -> input.fill().isPresent() && input.follows().orElse(false)));
        boolean hasTwo = !follow.get(true).isEmpty()
                && follow.get(false).stream().anyMatch(input -> input.fill().isPresent());
        debtFor(store, hasTwo ? follow.get(false) : store.inputs()).ifPresent(debt -> debts.put(store.id(), debt));
        if (hasTwo) {
            Debt sequel = debtFor(store, follow.get(true)).orElseThrow();
            sequel.awaited.add(debts.get(store.id()).id);
            sequels.put(store.id(), sequel);
        }
    }

    static Optional<MissedChanges> missedBy(Store.Derived store) {
        return store.inputs().isEmpty()
                ? Optional.empty()
                : store.inputs().getFirst().missed();
    }

    /** It awaits only its own round. A source that is behind in another is read from an image. */
    private Debt debtOfARound(Store.Derived store, int round) {
        Set<StoreInput> held = store.inputs().stream()
                .filter(input -> !(input.flow().source() instanceof Source.Unit))
                .collect(Collectors.toSet());
        Set<BackfillId> awaited = held.stream()
                .flatMap(input -> input.flow().source().stores())
                .flatMap(this::debtsOf)
                .map(Debt::id)
                .filter(id -> id.fill() == round)
                .collect(Collectors.toSet());
        return new Debt(new BackfillId(store.id().number(), round), Set.of(), held, awaited);
    }

    private Optional<Debt> debtFor(Store.Derived store, List<StoreInput> inputs) {
        var awaited = new HashSet<BackfillId>();
        var held = new HashSet<StoreInput>();
        for (StoreInput input : inputs) {
            if (input.flow().source().stores().noneMatch(debts::containsKey)) {
                continue;
            }
            forEachStoreRead(input.flow(), (read, accumulators) -> {
                if (isOwed(read, accumulators)) {
                    awaited.add(sequels.getOrDefault(read, debts.get(read)).id);
                    if (input.fill().isEmpty()) {
                        held.add(input);
                    }
                }
            });
        }
        store.widenedFrom().map(debts::get).ifPresent(narrower -> awaited.add(narrower.id));
        OptionalInt own =
                inputs.stream().flatMapToInt(input -> input.fill().stream()).min();
        OptionalInt fill = own.isPresent()
                ? own
                : awaited.stream().mapToInt(BackfillId::fill).min();
        if (fill.isEmpty()) {
            return Optional.empty();
        }
        // An operator may read the rows that it is given. No epoch has the time for that, so a fork stands still
        // altogether, and gets them in the background.
        if (store.forkOf().isPresent()) {
            inputs.stream().filter(input -> input.fill().isEmpty()).forEach(held::add);
        }
        Set<Integer> fills =
                inputs.stream().flatMap(input -> input.fill().stream().boxed()).collect(Collectors.toSet());
        return Optional.of(new Debt(new BackfillId(store.id().number(), fill.getAsInt()), fills, held, awaited));
    }

    /** Whether a backfill changes what a reader of these accumulators sees. Only groups have several parts. */
    private boolean isOwed(StoreId store, List<Integer> accumulators) {
        return debts.containsKey(store)
                && (!(stores.get(store) instanceof Store.Groups groups)
                        || groups.inputs().stream()
                                .anyMatch(input -> !Collections.disjoint(input.accumulators(), accumulators)
                                        && debtsOf(store).anyMatch(debt -> debt.includes(input))));
    }

    private void forEachStoreRead(Flow flow, BiConsumer<StoreId, List<Integer>> action) {
        switch (flow.source()) {
            case Source.Unit _ -> {}
            case Source.Stored(StoreId store) -> action.accept(store, accumulatorsRead(store, flow.expressions()));
            case Source.FedValues(StoreId store, int accumulator) -> action.accept(store, List.of(accumulator));
            case Source.LookedUp lookedUp -> {
                var above = new ArrayList<>(flow.expressions());
                above.add(lookedUp.filter());
                lookedUp.lookups().forEach(lookup -> above.addAll(lookup.key()));
                forEachSide(lookedUp.sides(), above, action);
                lookedUp.lookups()
                        .forEach(lookup -> lookup.referrers().ifPresent(store -> action.accept(store, List.of())));
            }
            case Source.Joined joined -> {
                var above = new ArrayList<>(flow.expressions());
                above.add(joined.condition());
                forEachSide(List.of(joined.left(), joined.right()), above, action);
            }
        }
    }

    /** Inputs share a join, so its sides may have columns that this one does not read, such as a new accumulator's. */
    private void forEachSide(
            List<Source.Side> sides, List<Expression> above, BiConsumer<StoreId, List<Integer>> action) {
        var read = new BitSet();
        above.forEach(expression -> read.or(Expressions.columns(expression)));
        int position = 0;
        for (Source.Side side : sides) {
            var expressions = new ArrayList<Expression>();
            for (Expression column : side.columns()) {
                if (read.get(position++)) {
                    expressions.add(column);
                }
            }
            expressions.add(side.filter());
            action.accept(side.store(), accumulatorsRead(side.store(), expressions));
        }
    }

    /** The first accumulator decides which groups have a row, so every reader depends on it. */
    private List<Integer> accumulatorsRead(StoreId store, List<Expression> expressions) {
        if (!debts.containsKey(store) || !(stores.get(store) instanceof Store.Groups groups)) {
            return List.of();
        }
        var columns = new BitSet();
        columns.set(groups.keyWidth());
        expressions.forEach(expression -> columns.or(Expressions.columns(expression)));
        return columns.stream()
                .filter(column -> column >= groups.keyWidth())
                .mapToObj(column ->
                        groups.accumulators().get(column - groups.keyWidth()).id())
                .toList();
    }
}
