package dev.shunt.engine.shard;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.segment.Segment;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.engine.table.TableSpaces;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntBiFunction;

/**
 * Makes a shard's spaces be those that a dataflow asks for, whichever dataflow they were made for.
 *
 * <p>A store's space has the store's number. The overflow of a MINIMUM or MAXIMUM cannot have the accumulator's, which
 * a fork shares with its origin. So it gets a number of this shard's own, which a directory in the state records.
 * Segments and buffers get such numbers too. A segment is freed once no store names it.
 */
final class SpaceReconciler {
    /** Has a record for each backfill that is attached, and under another key for each that has ranges saved. */
    static final int BACKFILLS = SegmentCatalog.SPACE + 1;

    private static final int DIRECTORY = BACKFILLS + 1;
    private static final List<Integer> FIXED = List.of(SegmentCatalog.SPACE, BACKFILLS, DIRECTORY);

    /** The directory's entry for the greatest number given out, so that none is used twice. */
    private static final long LAST_NUMBER = -1;

    private final ShardState state;
    private final Map<Long, Integer> directory = new TreeMap<>();

    SpaceReconciler(ShardState state) {
        this.state = state;
        for (int space : FIXED) {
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
    void reconcile(List<Store> stores, Set<Integer> usedByBackfills) {
        Map<StoreId, Store> named = new HashMap<>();
        stores.forEach(store -> named.put(store.id(), store));
        Set<Integer> present = new TreeSet<>(state.spaces());
        Set<Integer> wanted = new HashSet<>(FIXED);
        wanted.addAll(usedByBackfills);
        for (Store store : stores) {
            establish(store, named, present);
            wanted.addAll(of(store));
        }
        for (StoreId store : SegmentCatalog.stores(state)) {
            retainSegments(store, named.get(store)).forEach(segment -> wanted.add(segment.space()));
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

    /** {@code store} is null if the dataflow no longer has it. */
    private List<Segment> retainSegments(StoreId id, Store store) {
        List<Segment> all = SegmentCatalog.read(state, id);
        List<Segment> kept = all.stream()
                .filter(segment -> store instanceof Store.Groups groups
                        ? groups.accumulators().stream().map(Accumulator::id).anyMatch(segment.accumulators()::contains)
                        : store != null)
                .toList();
        if (kept.size() < all.size()) {
            SegmentCatalog.write(state, id, kept);
        }
        return kept;
    }

    private void establish(Store store, Map<StoreId, Store> named, Set<Integer> present) {
        StoreId origin = null;
        if (present.add(store.id().number())) {
            origin = store.forkOf().orElse(null);
            if (named.containsKey(origin)) {
                establish(named.get(origin), named, present);
            }
            if (origin == null) {
                own(store).forEach(state::create);
            } else if (present.contains(origin.number())) {
                List<Integer> own = own(store);
                List<Integer> inherited = own(store.shapeFor(origin));
                for (int i = 0; i < own.size(); i++) {
                    state.fork(own.get(i), inherited.get(i));
                }
                SegmentCatalog.write(state, store.id(), SegmentCatalog.read(state, origin));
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

    private void allocate(long entry, Integer inherited) {
        int space = nextNumber();
        record(entry, space);
        if (inherited == null) {
            state.create(space);
        } else {
            state.fork(space, inherited);
        }
    }

    /** A new space, which lasts until a reconciliation finds that nothing uses it. */
    int create() {
        int space = nextNumber();
        state.create(space);
        return space;
    }

    /** The same, with what another holds now. */
    int fork(int origin) {
        int space = nextNumber();
        state.fork(space, origin);
        return space;
    }

    private int nextNumber() {
        int space = Math.incrementExact(directory.getOrDefault(LAST_NUMBER, DIRECTORY));
        record(LAST_NUMBER, space);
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

    /** Like {@link #overflow}, for any thread, and as the spaces are now. */
    ToIntBiFunction<StoreId, Integer> overflowsNow() {
        Map<Long, Integer> now = new HashMap<>(directory);
        return (store, accumulator) -> now.get(entry(store, accumulator));
    }

    /** All the spaces that hold a store, but for its segments. */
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
                .filter(each -> each.kind().isExtreme())
                .map(Accumulator::id)
                .toList();
    }

    private static long entry(StoreId store, int accumulator) {
        return ((long) store.number() << Integer.SIZE) | accumulator;
    }

    private static byte[] bytes(long entry) {
        return ByteBuffer.allocate(Long.BYTES).putLong(entry).array();
    }
}
