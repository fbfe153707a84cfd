package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Gives the runs of a multiset further columns, of which each row's first few columns decide the values. It goes through all runs side
 * by side, reads only those few columns, and writes only the new ones. It gives only empty batches.
 *
 * <p>A row and its retraction get the same values, so they still cancel. If no row that is left starts as they do, those are NULL.
 */
public final class TraceWidener implements BatchCursor {
    private static final long BYTES_OF_A_RANGE = 2 << 20;

    private final Trace narrow;
    private final Trace values;
    private final BatchShape wide;
    private final int decidingWidth;
    private final int decidingParts;
    private final WorkContext work;
    private final List<Growing> growing = new ArrayList<>();

    /** Null until the first step. */
    private Iterator<PositionRange> ranges;

    private PositionRange range;
    private RangeValues found;
    private int nextRun;
    private Growing current;
    private BatchCursor rows = () -> null;

    /** @param keepsRun otherwise all its columns are written again */
    private record Growing(Run run, boolean keepsRun, RunStore.Output output) {}

    /**
     * @param values the same multiset, with only the deciding columns and the new ones. Its order is that of {@code narrow} for as long
     *     as that goes by deciding columns, and then the new columns
     */
    public TraceWidener(Trace narrow, Trace values, BatchShape wide, RunStore runs, WorkContext work) {
        this.narrow = narrow;
        this.values = values;
        this.wide = wide;
        this.work = work;
        int added = wide.width() - narrow.shape().width();
        decidingWidth = values.shape().width() - added;
        decidingParts = values.shape().order().parts().size() - added;
        var unordered = new BatchShape(new RowOrder(List.of()), added, 0, new Combine.AddWeights());
        for (Run run : narrow.runs()) {
            // One on the heap has yet to be written anyway, and a short one is not worth a second index.
            boolean keepsRun = run.parts().getFirst() instanceof PackedRun
                    && run.rows() >= work.sizes().blockRows();
            growing.add(new Growing(run, keepsRun, runs.create(keepsRun ? unordered : wide, work)));
        }
    }

    @Override
    public WeightedBatch next() {
        if (ranges == null) {
            ranges = narrow.split(PositionRange.ALL, decidingParts, rowsOfARange(), work)
                    .iterator();
        }
        WeightedBatch batch = rows.next();
        if (batch != null) {
            extend(batch);
        } else if (found != null && nextRun < growing.size()) {
            current = growing.get(nextRun++);
            found.beginRun();
            rows = new Trace(narrow.shape(), List.of(current.run))
                    .scan(
                            range,
                            leading(
                                    current.keepsRun
                                            ? decidingWidth
                                            : narrow.shape().width()),
                            work);
        } else if (found != null) {
            found.requireUsedUp();
            found = null;
        } else if (ranges.hasNext()) {
            range = ranges.next();
            found = new RangeValues(valuesIn(range));
            nextRun = 0;
        } else {
            return null;
        }
        return WeightedBatch.EMPTY;
    }

    /** Once it has ended, and only once. */
    public Trace widened() {
        Trace trace = Trace.empty(wide);
        for (Growing each : growing) {
            Run written = each.output.finish();
            trace = trace.attach(
                    each.keepsRun
                            ? new WidenedRun(each.run, written, narrow.shape().width(), wide.width())
                            : written);
        }
        return trace;
    }

    /** A range's values are all on the heap at once. */
    private long rowsOfARange() {
        long bytes = values.runs().stream().mapToLong(Run::bytes).sum();
        long rowBytes = 1 + bytes / Math.max(1, values.storedRows());
        return Math.clamp(
                BYTES_OF_A_RANGE / rowBytes, 1, Math.ceilDiv(work.sizes().bufferRows(), 2));
    }

    private static BitSet leading(int count) {
        var columns = new BitSet();
        columns.set(0, count);
        return columns;
    }

    private WeightedBatch valuesIn(PositionRange within) {
        var pieces = new ArrayList<>(List.of(WeightedBatch.EMPTY));
        BatchCursor cursor = values.scan(within, leading(values.shape().width()), work);
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            pieces.add(batch);
        }
        return values.shape().concatenate(pieces);
    }

    private void extend(WeightedBatch batch) {
        if (batch.size() == 0) {
            return;
        }
        int[] matches = found.take(batch);
        int kept = current.keepsRun ? 0 : narrow.shape().width();
        Vector[] columns =
                Arrays.copyOf(batch.columns(), kept + values.shape().width() - decidingWidth, Vector[].class);
        for (int column = kept; column < columns.length; column++) {
            columns[column] = found.select(decidingWidth + column - kept, matches);
        }
        long[] weights = batch.weights();
        if (current.keepsRun) {
            weights = new long[batch.size()];
            Arrays.fill(weights, 1);
        }
        current.output.add(new WeightedBatch(columns, weights, batch.size()));
    }

    /** The values within one range. They are in the order of each run, so it walks beside that. It also counts that the two multisets have the same rows. */
    private final class RangeValues {
        private static final int NONE = -1;

        private final WeightedBatch batch;
        private final long[] untaken;
        private long weightWithoutValues;

        /** The first that comes after all rows of the run so far. */
        private int next;

        RangeValues(WeightedBatch batch) {
            this.batch = batch;
            untaken = Arrays.copyOf(batch.weights(), batch.size());
            if (batch.size() > 0 && values.shape().order().keyStarts(decidingParts, batch).length <= batch.size()) {
                throw new IllegalStateException("The columns that are to decide the new ones do not");
            }
        }

        void beginRun() {
            next = 0;
        }

        /** For each of the run's next rows, the row that has its values. */
        int[] take(WeightedBatch stored) {
            var matches = new int[stored.size()];
            for (int row = 0; row < matches.length; row++) {
                matches[row] = next < batch.size() && isAlike(stored, row, next) ? next++ : search(stored, row);
                if (matches[row] == NONE) {
                    weightWithoutValues += stored.weights()[row];
                } else {
                    untaken[matches[row]] -= stored.weights()[row];
                }
            }
            return matches;
        }

        private boolean isAlike(WeightedBatch stored, int row, int value) {
            for (int column = 0; column < decidingWidth; column++) {
                if (!Vectors.areAlike(stored.columns()[column], row, batch.columns()[column], value)) {
                    return false;
                }
            }
            return true;
        }

        /** In steps that double, as most lie near. The row may start as the one before it did. */
        private int search(WeightedBatch stored, int row) {
            IntUnaryOperator side = value -> narrow.shape().order().compare(decidingParts, batch, value, stored, row);
            int from = Math.max(0, next - 1);
            int until = from;
            for (int step = 1; until < batch.size() && side.applyAsInt(until) < 0; step *= 2) {
                from = until + 1;
                until = Math.min(batch.size(), until + step);
            }
            int first = Positions.first(from, until, value -> side.applyAsInt(value) >= 0);
            boolean isFound = first < batch.size() && side.applyAsInt(first) == 0;
            next = isFound ? first + 1 : first;
            return isFound ? first : NONE;
        }

        Vector select(int column, int[] matches) {
            if (IntStream.of(matches).noneMatch(match -> match == NONE)) {
                return batch.columns()[column].select(matches, matches.length);
            }
            var selected = new VectorBuilder(matches.length);
            for (int match : matches) {
                if (match == NONE) {
                    selected.addNulls(1);
                } else {
                    selected.add(batch.columns()[column], match);
                }
            }
            return selected.build();
        }

        void requireUsedUp() {
            if (weightWithoutValues != 0 || !Arrays.equals(untaken, new long[untaken.length])) {
                throw new IllegalStateException(
                        "The rows that are to gain columns are not those that the values are for");
            }
        }
    }
}
