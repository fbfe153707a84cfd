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
import java.util.Comparator;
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

    /** One for each run, from the first step on. */
    private RunScan[] scans;

    /** A small run would take rows from far beyond where the step ends. */
    private RunScan[] largestFirst;

    private ValueBounds bounds = ValueBounds.NONE;

    /** Made once the steps have grown, so a short range does without. */
    private Skipper skipper;

    private boolean keepsTombstones = true;

    /** Negative if all rows are wanted. */
    private int widthOfFirsts = -1;

    private int stepRows;
    private BatchCursor ready = () -> null;

    /** @param firstRows how many rows the first step takes. The steps then grow, so a reader that stops early has wasted little */
    RangeCursor(Trace trace, PositionRange range, int firstRows, BitSet columns, WorkContext work) {
        this.trace = trace;
        this.columns = columns;
        this.work = work;
        order = trace.shape().order();
        buffer = new BlockBuffer(work, trace.needed(columns));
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

    /** Lets it leave out some of the tombstones, for a reader that drops them. It comes before the first step. */
    RangeCursor needingNoTombstones() {
        keepsTombstones = false;
        return this;
    }

    /**
     * Lets it leave out rows that follow one of positive weight with the same key, for a reader that drops them. It comes before the
     * first step. The key must {@linkplain FirstValues#suits suit}, and be among the columns.
     */
    RangeCursor needingOnlyFirsts(int keyWidth) {
        widthOfFirsts = keyWidth;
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
        scans = null;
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
        if (scans == null) {
            scans = new RunScan[trace.runs().size()];
            Arrays.setAll(scans, place -> new RunScan(place, trace.runs().get(place), order, end, buffer));
            largestFirst = scans.clone();
            Arrays.sort(largestFirst, Comparator.comparingLong(scan -> -scan.run.rows()));
        }
        EncodedKeys bound = end;
        for (RunScan scan : largestFirst) {
            long rows = scan.run.rows();
            // Shares leave some slack, so that the sum seldom has to be cut in two.
            long share = rows == stored ? stepRows : Math.max(leastShare, 15L * stepRows * rows / stored / 16);
            bound = scan.take((int) share, start, bound, scratch);
        }
        for (RunScan scan : scans) {
            scan.give(bound, scratch, pieces);
        }
        start = bound == null || bound.equals(end) ? null : bound;
        return pieces;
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
        WeightedBatch quick = Splice.trySum(trace.shape(), found, columns, keepsTombstones);
        if (quick == null && widthOfFirsts >= 0) {
            quick = FirstValues.trySum(trace.shape(), widthOfFirsts, found, columns);
        }
        return quick == null ? found.sum(columns).rows() : quick;
    }
}
