package dev.shunt.engine.shard;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.table.TableSpaces;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes a shard's spaces be those that a dataflow asks for, whichever dataflow they were made for.
 *
 * <p>A store's space has the store's number. The overflow of a MINIMUM or MAXIMUM cannot have the accumulator's, which
 * a fork shares with its origin. So it gets a number of this shard's own, which a directory in the state records.
 * So does a {@link Spool}, which has a space only while it holds something.
 */
final class SpaceReconciler {
    /** The dataflow's numbers stay below these. */
    static final int CURSORS = 1 << 30;

    private static final int DIRECTORY = CURSORS + 1;

    /** The directory's entry for the greatest number given out, so that none is used twice. */
    private static final long LAST_NUMBER = -1;

    /** Tells a fill from an accumulator of the same number. */
    private static final long SPOOL_BIT = 1L << 31;

    private final ShardState state;
    private final Map<Long, Integer> directory = new TreeMap<>();

    SpaceReconciler(ShardState state) {
        this.state = state;
        for (int space : List.of(CURSORS, DIRECTORY)) {
            if (!state.spaces().contains(space)) {
                state.create(space);
            }
        }
        try (StateReader.Entries entries = state.scan(DIRECTORY, Keys.EMPTY, Keys.EMPTY)) {
            while (entries.next()) {
                directory.put(
                        ByteBuffer.wrap(entries.key()).getLong(),
                        ByteBuffer.wrap(entries.value()).getInt());
            }
        }
    }

    /** Origins are forked before anything is dropped, as a fork may replace its origin in one step. */
    void reconcile(List<Store> stores) {
        Map<StoreId, Store> named = new HashMap<>();
        stores.forEach(store -> named.put(store.id(), store));
        Set<Integer> present = new TreeSet<>(state.spaces());
        Set<Integer> wanted = new HashSet<>(List.of(CURSORS, DIRECTORY));
        for (Store store : stores) {
            establish(store, named, present);
            wanted.addAll(of(store));
            wanted.addAll(spools(store));
        }
        for (long entry : List.copyOf(directory.keySet())) {
            if (entry != LAST_NUMBER && !wanted.contains(directory.get(entry))) {
                directory.remove(entry);
                state.delete(DIRECTORY, bytes(entry));
            }
        }
        present.removeAll(wanted);
        present.forEach(state::drop);
    }

    private void establish(Store store, Map<StoreId, Store> named, Set<Integer> present) {
        StoreId origin = null;
        if (present.add(store.id().number())) {
            origin = store instanceof Store.Derived derived ? derived.forkOf().orElse(null) : null;
            if (named.containsKey(origin)) {
                establish(named.get(origin), named, present);
            }
            if (origin == null) {
                own(store).forEach(state::create);
            } else if (present.contains(origin.number())) {
                state.fork(store.id().number(), origin.number());
            } else {
                throw new IllegalStateException(store.id() + " is a fork of " + origin + ", which the shard lacks");
            }
        }
        for (int accumulator : extremes(store)) {
            if (!directory.containsKey(entry(store.id(), accumulator))) {
                Integer inherited = origin == null ? null : directory.get(entry(origin, accumulator));
                allocate(entry(store.id(), accumulator), inherited);
            }
        }
    }

    private int allocate(long entry, Integer inherited) {
        int space = directory.getOrDefault(LAST_NUMBER, DIRECTORY) + 1;
        record(LAST_NUMBER, space);
        record(entry, space);
        if (inherited == null) {
            state.create(space);
        } else {
            state.fork(space, inherited);
        }
        return space;
    }

    private void record(long entry, int space) {
        directory.put(entry, space);
        state.put(
                DIRECTORY,
                bytes(entry),
                ByteBuffer.allocate(Integer.BYTES).putInt(space).array());
    }

    int overflow(StoreId store, int accumulator) {
        return directory.get(entry(store, accumulator));
    }

    OptionalInt spool(StoreId store, int fill) {
        Integer space = directory.get(spoolEntry(store, fill));
        return space == null ? OptionalInt.empty() : OptionalInt.of(space);
    }

    int addSpool(StoreId store, int fill) {
        return allocate(spoolEntry(store, fill), null);
    }

    void dropSpool(StoreId store, int fill) {
        long entry = spoolEntry(store, fill);
        state.drop(directory.remove(entry));
        state.delete(DIRECTORY, bytes(entry));
    }

    List<Integer> spools(Store store) {
        List<Integer> spaces = new ArrayList<>();
        if (store instanceof Store.Groups groups) {
            groups.inputs()
                    .forEach(input -> input.fill()
                            .ifPresent(fill -> spool(store.id(), fill).ifPresent(spaces::add)));
        }
        return spaces;
    }

    /** All the spaces that hold a store. */
    Set<Integer> of(Store store) {
        Set<Integer> spaces = new HashSet<>(own(store));
        extremes(store).forEach(accumulator -> spaces.add(overflow(store.id(), accumulator)));
        return spaces;
    }

    /** The spaces whose numbers follow from the store's. */
    private static List<Integer> own(Store store) {
        return store instanceof Store.Table
                ? TableSpaces.of(store.id()).all()
                : List.of(store.id().number());
    }

    private static List<Integer> extremes(Store store) {
        if (!(store instanceof Store.Groups groups)) {
            return List.of();
        }
        return groups.accumulators().stream()
                .filter(each -> each.kind() == Accumulator.Kind.MINIMUM || each.kind() == Accumulator.Kind.MAXIMUM)
                .map(Accumulator::id)
                .toList();
    }

    private static long entry(StoreId store, int accumulator) {
        return ((long) store.number() << Integer.SIZE) | accumulator;
    }

    private static long spoolEntry(StoreId store, int fill) {
        return entry(store, fill) | SPOOL_BIT;
    }

    private static byte[] bytes(long entry) {
        return ByteBuffer.allocate(Long.BYTES).putLong(entry).array();
    }
}
