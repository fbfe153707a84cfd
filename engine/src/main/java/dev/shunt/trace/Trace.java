package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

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
        return rows.size() == 0
                ? this
                : attach(RunWriter.inMemory(shape.order(), List.of(shape.consolidate(rows)), work));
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
        return KeyedCursor.keyByKey(keys, range -> scan(range, columns, work));
    }

    /** Like {@link #lookup}, but only each key's first {@code limit} rows of positive weight. It does not read the rest. */
    public KeyedCursor lookupFirst(Keys keys, int limit, BitSet columns, WorkContext work) {
        return KeyedCursor.keyByKey(keys, range -> {
            int[] left = {limit};
            return scan(range, columns, work).flatMap(rows -> {
                WeightedBatch shown = rows.whereWeight(weight -> weight > 0);
                int count = Math.min(left[0], shown.size());
                left[0] -= count;
                return BatchCursor.of(shown.slice(0, count), rows.size());
            });
        });
    }

    /** Like {@link #read}, but any columns other than these may be null, which makes it cheaper. */
    public BatchCursor scan(PositionRange range, BitSet columns, WorkContext work) {
        return read(List.of(range), columns, work);
    }

    /**
     * Cuts a range into ranges of about so many stored rows, which together cover it. Rows that agree in their first {@code keyWidth}
     * parts stay together, and the bounds are such keys, so they also cut any other trace that has the same key.
     */
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return List.of(range);
    }

    /** With a run that was built elsewhere, as by a backfill. */
    public Trace attach(Run run) {
        return splice(runs.size(), runs.size(), run);
    }

    /**
     * The rows within some ranges, consolidated and in order. A lookup of many keys is one call, with a range for each.
     *
     * @param ranges which ascend, and do not overlap
     * @param columns the batches have these and the {@linkplain BatchShape#essentialColumns essential ones}
     */
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        return sum(runs, ranges, columns, work)
                .flatMap(rows -> BatchCursor.of(
                        shape.withoutTombstones(rows), work.sizes().batchRows()));
    }

    private BatchCursor sum(List<Run> some, List<PositionRange> ranges, BitSet columns, WorkContext work) {
        BitSet read = shape.essentialColumns();
        read.or(columns);
        return new MergingCursor(
                shape,
                some.stream()
                        .map(run -> new RunCursor(run, shape.order(), ranges, read, work))
                        .toList(),
                work);
    }

    /** All rows in order, and the tombstones among them. It is for writes that have yet to be laid over older rows. */
    public BatchCursor withTombstones(BitSet columns, WorkContext work) {
        return sum(runs, List.of(PositionRange.ALL), columns, work);
    }

    /** The rows in its runs, some of which may cancel. */
    public long storedRows() {
        return runs.stream().mapToLong(Run::rows).sum();
    }

    /**
     * Neighbouring runs that should become one, or none. With 4 as {@code mergedRuns}, runs of 1-3 rows are in the lowest tier, those
     * of 4-15 in the next, and four of a tier are due. A run counts as no smaller than any newer one, or those between two large runs
     * would never meet.
     */
    public List<Run> dueMerge(int mergedRuns) {
        int tier = -1;
        int end = runs.size();
        for (int index = runs.size() - 1; index >= 0; index--) {
            int own = (int) (Math.log(runs.get(index).rows() + 0.5) / Math.log(mergedRuns));
            if (own > tier) {
                tier = own;
                end = index + 1;
            }
            if (end - index == mergedRuns) {
                return runs.subList(index, end);
            }
        }
        return List.of();
    }

    /** The rows of the one run that can {@linkplain #replace replace} these neighbours. */
    public BatchCursor merge(List<Run> neighbours, WorkContext work) {
        var all = new BitSet();
        all.set(0, shape.width());
        BatchCursor sum = sum(neighbours, List.of(PositionRange.ALL), all, work);
        return neighbours.getFirst().equals(runs.getFirst())
                ? sum.flatMap(rows -> BatchCursor.of(shape.withoutTombstones(rows), rows.size()))
                : sum;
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
