package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One shard's rows of one part of a store: the sum of some runs.
 *
 * <p>It is a value. A write gives another trace that shares the runs of this one. So a snapshot or a fork is the trace itself, an
 * operator can read the state before and after an epoch, and work that fails is undone by keeping the old value.
 *
 * @param runs the oldest first
 */
public record Trace(BatchShape shape, List<Run> runs) {
    public static Trace empty(BatchShape shape) {
        return new Trace(shape, List.of());
    }

    /** With these rows added, as one run on the heap. They may be in any order, and later ones are newer. */
    public Trace insert(WeightedBatch rows, WorkContext work) {
        return insertConsolidated(shape.consolidate(rows), work);
    }

    /** The same for rows that are already consolidated. It shares their arrays. */
    public Trace insertConsolidated(WeightedBatch rows, WorkContext work) {
        return rows.size() == 0 ? this : attach(Run.onHeap(shape, List.of(rows), work));
    }

    /** With all the rows of a newer trace, whose runs it shares. */
    public Trace plus(Trace newer, WorkContext work) {
        Trace sum = this;
        for (Run run : newer.runs) {
            sum = sum.attach(run);
        }
        return sum;
    }

    /** With more columns at the end, in which the rows that it has so far are NULL. Its order stays, and it must have no totals. */
    public Trace widen(int width) {
        return width <= shape.width()
                ? this
                : new Trace(
                        new BatchShape(shape.order(), width, shape.partitionWidth(), shape.combine(), shape.keyWidth()),
                        runs);
    }

    /**
     * The rows of some keys, consolidated and in order. A multiset's weights may be negative.
     *
     * @param columns the batches have these. Any others may be null, those of the key too
     */
    public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
        return lookupFirst(keys, LookupCursor.NO_LIMIT, columns, work);
    }

    /** Like {@link #lookup}, but each key's rows end with its {@code limit}-th of positive weight. It does not read the rest. */
    public KeyedCursor lookupFirst(Keys keys, int limit, BitSet columns, WorkContext work) {
        return DenseLookup.orProbes(this, keys, limit, columns, work);
    }

    /** Like {@link #read}, but any columns other than these may be null, which makes it cheaper. */
    public BatchCursor scan(PositionRange range, BitSet columns, WorkContext work) {
        return scan(range, columns, ValueBounds.NONE, work);
    }

    private BatchCursor scan(PositionRange range, BitSet columns, ValueBounds bounds, WorkContext work) {
        return withoutTombstones(
                sum(range, columns, cursor -> cursor.within(bounds).needingNoTombstones(), work));
    }

    /**
     * Cuts a range into ranges of about so many stored rows, which together cover it. Rows that agree in their first {@code keyWidth}
     * parts stay together, and the bounds are such keys, so they also cut any other trace that has the same key.
     */
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return storedRows() <= rows
                ? List.of(range)
                : new RangeSplitter(this, keyWidth, work).split(range, Math.max(1, rows));
    }

    /**
     * The range of some neighbouring rows of one run, for sampling. Each stored row is in one such range.
     *
     * @param row is among them. It counts through all runs, up to {@link #storedRows}
     */
    public PositionRange rangeOfStoredRows(long row, int count, WorkContext work) {
        return new RangeSplitter(this, Integer.MAX_VALUE, work).rangeAround(row, count);
    }

    /** A key at which to cut a range so that about so many stored rows follow. Empty if it has hardly more. */
    public Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
        return new RangeSplitter(this, keyWidth, work).keyOfLast(rows, range);
    }

    /** Like {@link #storedRows}, within a range. It reads two blocks of each run. */
    public long storedRowsIn(PositionRange range, WorkContext work) {
        return new RangeSplitter(this, Integer.MAX_VALUE, work).rowsIn(range);
    }

    /** With a run that was built elsewhere, as by a backfill. */
    public Trace attach(Run run) {
        return splice(runs.size(), runs.size(), run);
    }

    /**
     * The rows within some ranges, consolidated and in order. For many keys, a {@link #lookup} is much cheaper.
     *
     * @param ranges which ascend, and do not overlap
     * @param columns the batches have these and the {@linkplain BatchShape#essentialColumns essential ones}
     */
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        return read(ranges, columns, ValueBounds.NONE, work);
    }

    /** The same, but it may leave out rows that are outside some bounds. */
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, ValueBounds bounds, WorkContext work) {
        return scan(ranges, withEssential(columns), bounds, work);
    }

    /** The same, but any columns other than these may be null. */
    public BatchCursor scan(List<PositionRange> ranges, BitSet wanted, ValueBounds bounds, WorkContext work) {
        if (ranges.size() == 1) {
            return scan(ranges.getFirst(), wanted, bounds, work);
        }
        Iterator<PositionRange> rest = ranges.iterator();
        return new BatchCursor() {
            private BatchCursor current = () -> null;

            @Override
            public WeightedBatch next() {
                WeightedBatch rows = current.next();
                while (rows == null && rest.hasNext()) {
                    current = scan(rest.next(), wanted, bounds, work);
                    rows = current.next();
                }
                return rows;
            }
        };
    }

    /** All rows in order, and the tombstones among them. It is for writes that have yet to be laid over older rows. */
    public BatchCursor withTombstones(BitSet columns, WorkContext work) {
        return sum(PositionRange.ALL, withEssential(columns), cursor -> cursor, work);
    }

    /** What a reader of these columns is sure to decode, besides the leading keys. */
    BitSet needed(BitSet columns) {
        if (shape.totals() == 0 || runs.size() == 1) {
            return columns;
        }
        return withEssential(columns);
    }

    private BitSet withEssential(BitSet columns) {
        BitSet all = shape.essentialColumns();
        all.or(columns);
        return all;
    }

    private BatchCursor sum(PositionRange range, BitSet columns, UnaryOperator<RangeCursor> options, WorkContext work) {
        if (runs.isEmpty()) {
            return () -> null;
        }
        if (runs.size() == 1 && range.isAll() && runs.getFirst() instanceof HeapRun run) {
            return run.scan(shape.width(), columns, work);
        }
        return options.apply(new RangeCursor(
                this, range, range.isAll() ? Integer.MAX_VALUE : RangeCursor.FIRST_ROWS, columns, work));
    }

    private BatchCursor withoutTombstones(BatchCursor sum) {
        return () -> {
            WeightedBatch rows = sum.next();
            return rows == null ? null : shape.withoutTombstones(rows);
        };
    }

    /** Up to 96 leading bytes of some stored row's position, or null if there is none. That row may have been retracted. */
    public byte[] anyPosition() {
        return runs.stream()
                .filter(run -> run.rows() > 0)
                .findFirst()
                .map(Run::firstPosition)
                .orElse(null);
    }

    /** The rows in its runs, some of which may cancel. */
    public long storedRows() {
        long rows = 0;
        for (Run run : runs) {
            rows += run.rows();
        }
        return rows;
    }

    /** The rows of the one run that can {@linkplain #replace replace} these neighbours. */
    public BatchCursor merge(List<Run> neighbours, WorkContext work) {
        var all = new BitSet();
        all.set(0, shape.width());
        var some = new Trace(shape, neighbours);
        return neighbours.getFirst().equals(runs.getFirst())
                ? some.scan(PositionRange.ALL, all, work)
                : some.withTombstones(all, work);
    }

    /**
     * With one run in the place of neighbours that have its rows. A merge may end long after it began, so this may be a later value of
     * its trace, or a fork. One that no longer has those neighbours stays as it is.
     */
    public Trace replace(List<Run> neighbours, Run merged) {
        int from = Collections.indexOfSubList(runs, neighbours);
        return from < 0 ? this : splice(from, from + neighbours.size(), merged);
    }

    private Trace splice(int from, int until, Run run) {
        var next = new ArrayList<>(runs.subList(0, from));
        if (run.rows() > 0) {
            next.add(run);
        }
        next.addAll(runs.subList(until, runs.size()));
        return new Trace(shape, List.copyOf(next));
    }
}
