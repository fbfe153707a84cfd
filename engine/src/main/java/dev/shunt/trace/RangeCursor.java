package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The sum of a trace's runs within a range, in order, and with its tombstones. Each step takes about one batch of stored rows, up to the
 * same position in all runs. Between steps it keeps only positions.
 */
final class RangeCursor implements BatchCursor {
    /** For a range that may be short. */
    static final int FIRST_ROWS = 32;

    private static final int GROWTH = 8;

    /** Even a small run gives a step some rows, unless those of all runs would take more than this once they are decoded. */
    private static final int BYTES_OF_LEAST_SHARES = 4 << 20;

    private final Trace trace;
    private final RowOrder order;
    private final BitSet columns;
    private final WorkContext work;
    private final BlockBuffer buffer;
    private final ByteWriter scratch = new ByteWriter();

    /** Null if the range has no end. */
    private final EncodedKeys end;

    /** Null once all has been read. */
    private EncodedKeys start;

    /** For each of many runs, a position before which it has no more rows, or null. Runs that follow each other then cost a step nothing. */
    private final byte[][] nextPositions;

    private ValueBounds bounds = ValueBounds.NONE;

    /** Made once the steps have grown, so a short range does without. */
    private Skipper skipper;

    private int stepRows;
    private BatchCursor ready = () -> null;

    /** @param firstRows how many rows the first step takes. The steps then grow, so a reader that stops early has wasted little */
    RangeCursor(Trace trace, PositionRange range, int firstRows, BitSet columns, WorkContext work) {
        this.trace = trace;
        this.columns = columns;
        this.work = work;
        order = trace.shape().order();
        buffer = new BlockBuffer(work);
        nextPositions = trace.runs().size() > work.sizes().mergedRuns()
                ? new byte[trace.runs().size()][]
                : null;
        start = EncodedKeys.of(range.start());
        end = range.upperBound().map(EncodedKeys::of).orElse(null);
        stepRows = Math.min(firstRows, work.sizes().batchRows());
    }

    /** Lets it pass over rows outside these bounds. It comes before the first step. */
    RangeCursor within(ValueBounds wanted) {
        int firstTotal = trace.shape().width() - trace.shape().totals();
        bounds = wanted.on(column -> column < firstTotal, column -> column);
        return this;
    }

    @Override
    public WeightedBatch next() {
        WeightedBatch rows = ready.next();
        if (rows != null) {
            return rows;
        }
        if (start == null) {
            return null;
        }
        work.check();
        if (!bounds.isEmpty() && !skip()) {
            return WeightedBatch.EMPTY;
        }
        rows = sum(new FoundRows(trace.shape(), find(), null));
        buffer.clear();
        int batchRows = work.sizes().batchRows();
        stepRows = Math.min(GROWTH * stepRows, batchRows);
        if (rows.size() <= batchRows) {
            return rows;
        }
        ready = BatchCursor.of(rows, Math.ceilDiv(rows.size(), Math.ceilDiv(rows.size(), batchRows)));
        return ready.next();
    }

    /** Returns whether there is then a step to take. */
    private boolean skip() {
        if (skipper == null && stepRows >= work.sizes().batchRows() / 4) {
            skipper = new Skipper(trace, bounds, end, work);
        }
        Skipper.Stop stop = skipper == null ? null : skipper.from(start);
        if (stop == null) {
            return true;
        }
        start = stop.position();
        // The wanted rows may be few and far between.
        stepRows = Math.min(stepRows, FIRST_ROWS);
        return stop.mayBeWanted();
    }

    private List<FoundRows.Piece> find() {
        var pieces = new ArrayList<FoundRows.Piece>();
        long stored = trace.storedRows();
        long leastShare = 1
                + Math.min(
                        stepRows / 4,
                        BYTES_OF_LEAST_SHARES
                                / FoundRows.bytesOfRow(trace.shape(), columns)
                                / trace.runs().size());
        EncodedKeys bound = end;
        int beyondBound = 0;
        for (int place = 0; place < trace.runs().size(); place++) {
            Run run = trace.runs().get(place);
            if (!beginsBeyond(place, bound) && run.mayOverlap(start, bound)) {
                // Shares leave some slack, so that the sum seldom has to be cut in two.
                long share = run.rows() == stored
                        ? stepRows
                        : Math.max(leastShare, 15L * stepRows * run.rows() / stored / 16);
                int before = pieces.size();
                EncodedKeys stop = take(place, (int) share, bound, pieces);
                bound = stop == null ? bound : stop;
                beyondBound = stop == null ? beyondBound : before;
            }
        }
        for (int index = beyondBound - 1; index >= 0; index--) {
            FoundRows.Piece piece = pieces.get(index);
            int until = piece.block().ceiling(order, piece.from(), piece.until(), bound, scratch);
            if (until == piece.from()) {
                pieces.remove(index);
            } else {
                pieces.set(index, new FoundRows.Piece(piece.run(), piece.block(), piece.from(), until));
            }
        }
        start = bound == null || bound.equals(end) ? null : bound;
        return pieces;
    }

    private boolean beginsBeyond(int place, EncodedKeys bound) {
        return nextPositions != null
                && nextPositions[place] != null
                && bound != null
                && Arrays.compareUnsigned(nextPositions[place], bound.get(0)) >= 0;
    }

    /** Takes up to so many of a run's rows before a bound. If it has more there, returns the position of the next. */
    private EncodedKeys take(int place, int most, EncodedKeys bound, List<FoundRows.Piece> pieces) {
        Run run = trace.runs().get(place);
        int first = run.blockOf(order, start);
        int last = bound == null ? run.blockCount() - 1 : run.blockOf(order, bound);
        int left = most;
        long bytes = 0;
        for (int index = first; index <= last; index++) {
            RunBlock block = run.block(index, buffer);
            int from = index == first ? block.ceiling(order, 0, block.rows(), start, scratch) : 0;
            int until = index < last || bound == null
                    ? block.rows()
                    : block.ceiling(order, from, block.rows(), bound, scratch);
            int count =
                    Math.min(until - from, bytes >= BlockBuffer.STEP_BYTES ? 0 : Math.min(left, block.rowsOfStep()));
            if (count > 0) {
                pieces.add(new FoundRows.Piece(place, block, from, from + count));
            }
            if (from + count < until) {
                return EncodedKeys.of(order.position(block.columns(), from + count));
            }
            if (nextPositions != null
                    && left == most
                    && from == until
                    && until < block.rows()
                    && block.rowsOfStep() >= stepRows) {
                nextPositions[place] = order.position(block.columns(), until);
            }
            left -= count;
            bytes += block.bytesOf(count);
        }
        return null;
    }

    private WeightedBatch sum(FoundRows found) {
        if (found.size() == 0) {
            return WeightedBatch.EMPTY;
        }
        buffer.charge(found.bytes(columns));
        work.countRead(found.size());
        if (found.areOfOneRun()) {
            return found.decode(columns);
        }
        found.decodeWithKeys(columns);
        WeightedBatch spliced = Splice.trySum(trace.shape(), found, columns);
        return spliced == null ? found.sum(columns).rows() : spliced;
    }
}
