package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Finds which backfills wait for which, and whose results must be taken as changes.
 *
 * <p>Putting a segment under a store tells nobody. That is right only if what it fills was empty, and each reader of
 * that is itself a backfill which starts later. A fork's patch is the usual case in which neither holds.
 */
final class BackfillOrder {
    private final Map<StoreId, Store> stores = new HashMap<>();
    private final Map<StoreId, BackfillId> ids = new HashMap<>();

    /** For each store, the backfills of other stores whose results will yet reach it as changes. */
    private final Map<StoreId, Set<BackfillId>> arriving = new HashMap<>();

    private final Map<BackfillId, Set<BackfillId>> awaited = new HashMap<>();
    private final Set<BackfillId> asChanges = new HashSet<>();

    BackfillOrder(Dataflow dataflow) {
        for (Store store : dataflow.stores()) {
            stores.put(store.id(), store);
            arriving.put(store.id(), new HashSet<>());
            if (store instanceof Store.Derived derived) {
                add(derived);
            }
        }
    }

    static List<StoreInput> owed(Store.Derived store) {
        return store.inputs().stream().filter(input -> input.fill().isPresent()).toList();
    }

    Optional<BackfillId> idOf(StoreId store) {
        return Optional.ofNullable(ids.get(store));
    }

    Set<BackfillId> awaitedBy(BackfillId backfill) {
        return awaited.get(backfill);
    }

    boolean isTakenAsChanges(BackfillId backfill) {
        return asChanges.contains(backfill);
    }

    Set<StoreId> reachedBy(BackfillId backfill) {
        return arriving.keySet().stream()
                .filter(store -> arriving.get(store).contains(backfill))
                .collect(Collectors.toSet());
    }

    /** The changes of its inputs without a fill wait in no buffer. */
    boolean mixesBuiltRowsWithWrites(StoreId id) {
        return stores.get(id) instanceof Store.Derived store
                && store.inputs().stream().anyMatch(input -> input.fill().isEmpty())
                && (!arriving.get(id).isEmpty() || asChanges.contains(ids.get(id)));
    }

    private void add(Store.Derived store) {
        Set<BackfillId> waits = new HashSet<>();
        boolean startsEmpty = store.forkOf().isEmpty();
        for (StoreInput input : store.inputs()) {
            boolean live = input.fill().isEmpty();
            Set<BackfillId> found = live ? arriving.get(store.id()) : waits;
            forEachStoreRead(input.flow(), (read, columns) -> {
                found.addAll(arriving.get(read));
                if (ids.containsKey(read) && isOwed((Store.Derived) stores.get(read), columns)) {
                    found.add(ids.get(read));
                    if (live) {
                        asChanges.add(ids.get(read));
                    }
                }
            });
            startsEmpty &= !live || !isOwed(store, input.accumulators());
        }
        Optional<BackfillId> backfill = BackfillId.of(store);
        if (backfill.isPresent()) {
            BackfillId id = backfill.get();
            ids.put(store.id(), id);
            awaited.put(id, waits);
            if (!startsEmpty || !store.takesSegments()) {
                asChanges.add(id);
            }
        }
    }

    /** Whether the store's backfill changes what a reader of these accumulators sees. Only groups have several parts. */
    private static boolean isOwed(Store.Derived store, List<Integer> accumulators) {
        return !(store instanceof Store.Groups)
                || owed(store).stream().anyMatch(input -> !Collections.disjoint(input.accumulators(), accumulators));
    }

    private void forEachStoreRead(Flow flow, BiConsumer<StoreId, List<Integer>> action) {
        switch (flow.source()) {
            case Source.Unit _ -> {}
            case Source.Stored(StoreId store) -> action.accept(store, accumulatorsRead(store, flow.expressions()));
            case Source.FedValues(StoreId store, int accumulator) -> action.accept(store, List.of(accumulator));
            case Source.LookedUp lookedUp -> {
                forEachSide(lookedUp.sides(), action);
                lookedUp.lookups()
                        .forEach(lookup -> lookup.referrers().ifPresent(store -> action.accept(store, List.of())));
            }
            case Source.Joined joined -> forEachSide(List.of(joined.left(), joined.right()), action);
        }
    }

    private void forEachSide(List<Source.Side> sides, BiConsumer<StoreId, List<Integer>> action) {
        for (Source.Side side : sides) {
            var expressions = new ArrayList<>(side.columns());
            expressions.add(side.filter());
            action.accept(side.store(), accumulatorsRead(side.store(), expressions));
        }
    }

    /** The first accumulator decides which groups have a row, so every reader depends on it. */
    private List<Integer> accumulatorsRead(StoreId store, List<Expression> expressions) {
        if (!ids.containsKey(store) || !(stores.get(store) instanceof Store.Groups groups)) {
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
