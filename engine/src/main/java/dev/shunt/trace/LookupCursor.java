package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Ranks;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The rows of some keys in a trace, up to a limit of positive rows for each. A step takes as many whole keys as fill about one batch. A key
 * that fills more by itself, or whose first rows turn out to have been retracted, is read as a range.
 */
final class LookupCursor implements KeyedCursor {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    /** How many more rows than the limit are taken from each of several runs, as some may cancel. */
    private static final int SPARE_ROWS = 4;

    private final Trace trace;
    private final Keys keys;
    private final int limit;
    private final BitSet columns;
    private final WorkContext work;
    private final int batchRows;
    private final BlockBuffer buffer;
    private final KeyProbe probe;
    private int nextKey;

    /** How many keys the next step tries. What it finds beyond a key at which it stops is wasted, so this follows how far steps get. */
    private int window;

    /** The rows of {@link #nextKey}, if that is being read as a range, and how many more of them are wanted. */
    private RangeCursor range;

    private int leftInRange;
    private WeightedBatch ready = WeightedBatch.EMPTY;
    private int[] readyKeys = {};
    private int given;
    private int[] givenKeys;

    LookupCursor(Trace trace, Keys keys, int limit, BitSet columns, WorkContext work) {
        this.trace = trace;
        this.keys = keys;
        this.limit = limit;
        this.columns = columns;
        this.work = work;
        batchRows = work.sizes().batchRows();
        window = batchRows;
        buffer = new BlockBuffer(work, trace.needed(columns));
        int spare = trace.runs().size() == 1 ? 0 : Math.min(SPARE_ROWS, NO_LIMIT - limit);
        // Spare rows are not given, so a step can find more than a batch.
        int mostRows = batchRows + batchRows * spare / Math.max(1, limit);
        probe = new KeyProbe(trace, keys, mostRows, limit, spare, buffer);
        nextKey = trace.runs().isEmpty() || limit == 0 ? keys.size() : 0;
    }

    @Override
    public WeightedBatch next() {
        if (given == ready.size()) {
            if (nextKey == keys.size()) {

                return null;
            }
            work.check();
            ready = WeightedBatch.EMPTY;
            given = 0;
            if (range == null) {
                lookUpWholeKeys();
            } else {
                readRange();
            }
        }
        int from = given;
        given = Math.min(ready.size(), from + batchRows);
        givenKeys = given - from == ready.size() ? readyKeys : Arrays.copyOfRange(readyKeys, from, given);
        return ready.slice(from, given);
    }

    @Override
    public int[] keyIndexes() {
        return givenKeys;
    }

    @Override
    public int finishedKeys() {
        return given == ready.size() ? nextKey : readyKeys[given];
    }

    private void lookUpWholeKeys() {
        int first = nextKey;
        FoundRows found = probe.find(first, first + Math.min(window, keys.size() - first));
        nextKey = probe.untilKey();
        if (found.size() > 0) {
            buffer.charge(found.bytes(columns));
            work.countRead(found.size());
            sum(found, first);
        }
        buffer.clear();
        if (nextKey == first || nextKey < probe.untilKey()) {
            int firstRows = (int) Math.min(batchRows, 16L * SPARE_ROWS + 2L * limit);
            range = new RangeCursor(trace, PositionRange.within(keys.encoded().get(nextKey)), firstRows, columns, work);
            leftInRange = limit;
        }
        int reached = nextKey - first;
        window = Math.clamp(reached + (reached == window ? reached : reached / 4L), window / 2 + 1, batchRows);
    }

    private void sum(FoundRows found, int firstKey) {
        int[] keyOfRow = probe.keyOfRow();
        int[] rankOfRow;
        int[] sources;
        ready = found.decode(columns);
        if (found.areOfOneRun()) {
            readyKeys = keyOfRow;
            rankOfRow = Vectors.ascending(found.size());
            sources = rankOfRow;
        } else {
            var byKey = new int[found.size()];
            for (int row = 0; row < byKey.length; row++) {
                byKey[row] = keyOfRow[row] - firstKey;
            }
            Ranks ranks = found.refine(new Ranks(byKey, nextKey - firstKey), keys.width());
            BatchShape.Combined sum = found.sum(ready, ranks);
            rankOfRow = ranks.ofRow();
            sources = sum.newest();
            ready = sum.rows();
            readyKeys = new int[ready.size()];
            for (int row = 0; row < readyKeys.length; row++) {
                readyKeys[row] = keyOfRow[sources[row]];
            }
        }
        if (limit != NO_LIMIT || (hidesNegatives() && ready.hasNegativeWeight())) {
            keepShown(lastSureRanks(rankOfRow, firstKey), rankOfRow, sources, firstKey);
        }
    }

    /** For each key, the rank up to which every run's rows have been found. */
    private int[] lastSureRanks(int[] rankOfRow, int firstKey) {
        var ranks = new int[nextKey - firstKey];
        Arrays.fill(ranks, Integer.MAX_VALUE);
        BitSet cutShort = probe.cutShort();
        for (int row = cutShort.nextSetBit(0); row >= 0; row = cutShort.nextSetBit(row + 1)) {
            int key = probe.keyOfRow()[row] - firstKey;
            ranks[key] = Math.min(ranks[key], rankOfRow[row]);
        }
        return ranks;
    }

    /** Drops tombstones and the rows beyond the limit. The step ends before the first key of which too few rows are sure. */
    private void keepShown(int[] lastSureRanks, int[] rankOfRow, int[] sources, int firstKey) {
        var kept = new int[ready.size()];
        int count = 0;
        for (int key = firstKey, row = 0; key < nextKey; key++) {
            int before = count;
            int left = limit;
            int lastSure = lastSureRanks[key - firstKey];
            for (; row < kept.length && readyKeys[row] == key; row++) {
                boolean positive = ready.weights()[row] > 0;
                if (left > 0 && rankOfRow[sources[row]] <= lastSure && (positive || !hidesNegatives())) {
                    left -= positive ? 1 : 0;
                    readyKeys[count] = key;
                    kept[count++] = row;
                }
            }
            if (left > 0 && lastSure != Integer.MAX_VALUE) {
                count = before;
                nextKey = key;
            }
        }
        ready = count == kept.length ? ready : ready.select(kept, count);
    }

    private boolean hidesNegatives() {
        return trace.shape().combine() instanceof Combine.KeepLatest;
    }

    private void readRange() {
        WeightedBatch rows = range.next();
        if (rows != null) {
            rows = trace.shape().withoutTombstones(rows);
            int count = limit == NO_LIMIT ? rows.size() : 0;
            while (count < rows.size() && leftInRange > 0) {
                leftInRange -= rows.weights()[count++] > 0 ? 1 : 0;
            }
            ready = rows.slice(0, count);
            readyKeys = new int[count];
            Arrays.fill(readyKeys, nextKey);
        }
        if (rows == null || leftInRange == 0) {

            range = null;
            nextKey++;
        }
    }
}
