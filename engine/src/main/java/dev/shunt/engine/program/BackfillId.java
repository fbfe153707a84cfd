package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Names a backfill for good: its store, and the least of its inputs' fills. */
public record BackfillId(int store, int fill) implements Comparable<BackfillId> {
    public static List<BackfillId> allIn(Dataflow dataflow) {
        return dataflow.stores().stream()
                .flatMap(store -> store instanceof Store.Derived derived ? of(derived).stream() : Stream.empty())
                .toList();
    }

    /** Whether any of these stores can get built rows, as changes, in the same epoch as those of writes. */
    public static boolean mixWithWritesIn(List<StoreId> stores, Dataflow dataflow) {
        return stores.stream().anyMatch(new BackfillOrder(dataflow)::mixesBuiltRowsWithWrites);
    }

    /** Empty if none of the store's inputs has a fill. */
    static Optional<BackfillId> of(Store.Derived store) {
        return store.inputs().stream()
                .flatMap(input -> input.fill().stream().boxed())
                .min(Integer::compare)
                .map(fill -> new BackfillId(store.id().number(), fill));
    }

    public long number() {
        return (long) store << Integer.SIZE | fill;
    }

    @Override
    public int compareTo(BackfillId other) {
        return Long.compare(number(), other.number());
    }
}
