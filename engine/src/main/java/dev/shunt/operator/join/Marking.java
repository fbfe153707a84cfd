package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyHashes;
import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreOperator;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.Lists;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds rows to a {@link ReferrersOperator}'s state, but only counts those of keys that are marked, or that it now marks. */
final class Marking implements StoreOperator.Update {
    static final String COUNTS = "counts of marked keys";

    /** A marked key's count starts at this, so that it stays in its trace while it has left out no row. */
    private static final long MARKED = 1L << 48;

    /** A key's rows are counted about so many times while it grows to the limit. Doing so at each write would cost a probe. */
    private static final int COUNTS_UP_TO_THE_LIMIT = 4;

    /** A key that has a smaller share of the facts stays listed, or a change to 300 of them could cost a scan of millions. */
    private static final int MOST_SCANNED_FOR_A_FACT = 1024;

    private final Store.Index store;
    private final int keyWidth;
    private final long rowsLeftOut;
    private final boolean mayUnmark;
    private final WorkContext work;
    private final RunStore runs;
    private final Map<String, Trace> state;
    private final String part;
    private final BatchShape shape;
    private final Trace oldList;
    private final Trace oldCounts;
    private final Trace added;
    private final BatchCursor additions;

    /** Marks, and the retractions of what they replace. */
    private final List<WeightedBatch> corrections = new ArrayList<>();

    private final List<WeightedBatch> counts = new ArrayList<>();
    private RunStore.Output listed;

    /** The last batch, if its last key is one that this update has marked. That key may go on in the next. */
    private WeightedBatch newlyMarked;

    /** @param rowsLeftOut how many more rows the additions stand for than they have */
    Marking(
            Store.Index store,
            boolean mayUnmark,
            Map<String, Trace> before,
            Map<String, Trace> parts,
            long rowsLeftOut,
            RunStore runs,
            WorkContext work) {
        this.mayUnmark = mayUnmark;
        this.work = work;
        this.runs = runs;
        keyWidth = store.keyWidth();
        this.store = store;
        this.rowsLeftOut = rowsLeftOut;
        state = new TreeMap<>(before);
        part = parts.keySet().iterator().next();
        added = parts.get(part);
        shape = added.shape();
        oldList = before.getOrDefault(part, Trace.empty(shape));
        oldCounts = before.containsKey(COUNTS)
                ? before.get(COUNTS)
                : Trace.empty(new BatchShape(
                        RowOrder.byKey(keyWidth),
                        keyWidth,
                        store.partitionWidth(),
                        new Combine.AddWeights(),
                        keyWidth));
        additions = added.read(List.of(PositionRange.ALL), shape.essentialColumns(), work);
    }

    @Override
    public WeightedBatch next() {
        WeightedBatch rows = additions.next();
        if (rows != null && rows.size() > 0) {
            add(rows);
        }
        return rows == null ? null : WeightedBatch.EMPTY;
    }

    private void add(WeightedBatch rows) {
        Keys keys = Keys.ofSorted(shape.order(), keyWidth, rows);
        long[] marked = weightsIn(oldCounts, keys);
        boolean goesOn = newlyMarked != null
                && shape.order().compare(keyWidth, newlyMarked, newlyMarked.size() - 1, rows, 0) == 0;
        boolean lastWasMarked = marked[keys.size() - 1] != 0;
        marked[0] |= goesOn ? 1 : 0;
        var more = new long[keys.size()];
        mark(crowdedAmong(rows, keys, marked), keys, marked, more);
        newlyMarked = marked[keys.size() - 1] != 0 && !lastWasMarked ? rows : null;
        var kept = new long[rows.size()];
        for (int row = 0; row < kept.length; row++) {
            int key = keys.keyOfRow()[row];
            if (marked[key] == 0) {
                kept[row] = rows.weights()[row];
            } else {
                more[key] = Math.addExact(more[key], rows.weights()[row]);
            }
        }
        keep(counts, keys.columns(), more);
        WeightedBatch rest = nonZero(rows.columns(), kept);
        if (rest.size() > 0) {
            listed = listed == null ? runs.create(shape, work) : listed;
            listed.add(rest);
        }
    }

    /** Some of the keys that have too many rows, and are not marked yet. The others are found once they have grown a little more. */
    private Keys crowdedAmong(WeightedBatch rows, Keys keys, long[] marked) {
        int step = Math.max(1, limitWith(0) / COUNTS_UP_TO_THE_LIMIT);
        long drawnBelow = Long.MAX_VALUE / step;
        long[] hashes = KeyHashes.of(RowOrder.byKey(shape.width() - 1), shape.width() - 1, rows);
        var doubtful = new boolean[keys.size()];
        for (int row = 0; row < hashes.length; row++) {
            doubtful[keys.keyOfRow()[row]] |= hashes[row] >>> 1 <= drawnBelow && rows.weights()[row] > 0;
        }
        // If the last key goes on, it must not be listed here and marked there.
        doubtful[keys.size() - 1] |= added.storedRows() > rows.size();
        int[] starts = keys.firstRows();
        Vector isMark = rows.columns()[shape.width() - 1];
        Keys counted = KeyMerge.where(
                keys,
                key -> marked[key] == 0
                        && (doubtful[key]
                                || starts[key + 1] - starts[key] >= step
                                || isMark.isTrue(starts[key + 1] - 1)));
        if (counted.size() == 0) {
            return counted;
        }
        var both = new Trace(shape, Lists.concatenate(oldList.runs(), added.runs()));
        Keys many = withMoreThan(limitWith(0), both, counted);
        return many.size() == 0 ? many : withMoreThan(limitWith(unlisted()), both, many);
    }

    private int limitWith(long unlistedRows) {
        return limit(store, oldList.storedRows() + added.storedRows() + rowsLeftOut + unlistedRows, work.sizes());
    }

    /** The most rows that a key lists among so many of a shard. */
    static int limit(Store.Index store, long facts, Sizes sizes) {
        // Listing more than a batch gains little, and so the random tests, whose batches are tiny, mark keys too.
        int mostListed = Math.min(store.mostListed().orElseThrow(), sizes.usualRows());
        return Math.clamp(facts / MOST_SCANNED_FOR_A_FACT, mostListed, Integer.MAX_VALUE - 1);
    }

    /** How many rows the keys that were marked before have left out. */
    private long unlisted() {
        long rows = 0;
        for (WeightedBatch some :
                oldCounts.scan(PositionRange.ALL, new BitSet(), work).toList()) {
            rows += Arrays.stream(some.weights(), 0, some.size()).sum() - MARKED * some.size();
        }
        return rows;
    }

    private void mark(Keys crowded, Keys keys, long[] marked, long[] more) {
        if (crowded.size() == 0) {
            return;
        }
        for (int index = 0; index < crowded.size(); index++) {
            int key = keys.keyOfRow()[crowded.firstRows()[index]];
            marked[key] = MARKED;
            more[key] = MARKED;
        }
        addMarks(crowded, 1);
        KeyedCursor old = oldList.lookup(crowded, shape.essentialColumns(), work);
        for (WeightedBatch some = old.next(); some != null; some = old.next()) {
            var retracted = new long[some.size()];
            for (int row = 0; row < retracted.length; row++) {
                int key = keys.keyOfRow()[crowded.firstRows()[old.keyIndexes()[row]]];
                more[key] = Math.addExact(more[key], some.weights()[row]);
                retracted[row] = -some.weights()[row];
            }
            keep(corrections, some.columns(), retracted);
        }
    }

    private void addMarks(Keys keys, long weight) {
        var weights = new long[keys.size()];
        Arrays.fill(weights, weight);
        keep(corrections, marks(keys.columns(), shape.width(), weights).columns(), weights);
    }

    /** One for each weight. */
    static WeightedBatch marks(Vector[] keys, int width, long[] weights) {
        Vector[] columns = Arrays.copyOf(keys, width);
        Arrays.fill(columns, keys.length, width, Vectors.nulls(weights.length));
        var ones = new long[weights.length];
        Arrays.fill(ones, 1);
        columns[width - 1] = new Vector.Longs(LongForm.BOOLEAN, ones, null);
        return new WeightedBatch(columns, weights, weights.length);
    }

    @Override
    public Map<String, Trace> after() {
        Trace list = state.getOrDefault(part, oldList);
        list = corrected(listed == null ? list : list.attach(listed.finish()));
        listed = null;
        if (!counts.isEmpty()) {
            WeightedBatch more = Coalescing.concatenate(counts);
            counts.clear();
            state.put(COUNTS, oldCounts.insert(more, work));
            if (mayUnmark && more.hasNegativeWeight()) {
                WeightedBatch shrunk = more.whereWeight(weight -> weight < 0);
                unmarkEmpty(Keys.of(shrunk.columns(), shrunk.size()));
            }
        }
        state.put(part, corrected(list));
        return state;
    }

    private void unmarkEmpty(Keys shrunk) {
        long[] left = weightsIn(state.get(COUNTS), shrunk);
        Keys empty = KeyMerge.where(shrunk, key -> left[key] == MARKED);
        var weights = new long[empty.size()];
        Arrays.fill(weights, -MARKED);
        state.put(COUNTS, state.get(COUNTS).insert(nonZero(empty.columns(), weights), work));
        addMarks(empty, -1);
    }

    private Trace corrected(Trace list) {
        Trace result = list.insert(Coalescing.concatenate(corrections), work);
        corrections.clear();
        return result;
    }

    private long[] weightsIn(Trace trace, Keys keys) {
        var weights = new long[keys.size()];
        KeyedCursor found = trace.lookup(keys, new BitSet(), work);
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                weights[found.keyIndexes()[row]] = rows.weights()[row];
            }
        }
        return weights;
    }

    /** And those for which a mark has been fed. */
    private Keys withMoreThan(int limit, Trace trace, Keys keys) {
        var sizes = new long[keys.size()];
        var isMark = new BitSet();
        isMark.set(shape.width() - 1);
        KeyedCursor found = trace.lookupFirst(keys, limit + 1, isMark, work);
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                sizes[found.keyIndexes()[row]] += rows.columns()[shape.width() - 1].isTrue(row) ? limit + 1 : 1;
            }
        }
        return KeyMerge.where(keys, key -> sizes[key] > limit);
    }

    private static void keep(List<WeightedBatch> batches, Vector[] columns, long[] weights) {
        WeightedBatch rows = nonZero(columns, weights);
        if (rows.size() > 0) {
            batches.add(rows);
        }
    }

    private static WeightedBatch nonZero(Vector[] columns, long[] weights) {
        return new WeightedBatch(columns, weights, weights.length).whereWeight(weight -> weight != 0);
    }
}
