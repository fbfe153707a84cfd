package dev.shunt.storage.state;

import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Chooses the runs to merge. Some neighbours are due if there are {@code mergedRuns} of them, and none has more rows than the others
 * together. So a row's run at least doubles whenever it is written again. With 4, runs of 8, 4, 1, 1, 1 are left alone,
 * and one more of 1 makes all six into one.
 */
final class MergePolicy {
    /** A merge holds a few blocks of each run. It takes all that a backfill leaves, or they would end as two runs for the same writes. */
    private static final int MOST_RUNS = 32;

    private static final int READS_PER_MERGED_ROW = 4;

    /** What {@code holders} gives for a run that is not to be merged. */
    static final int LEFT_ALONE = 0;

    interface Stretches {
        void accept(int from, int until);
    }

    private MergePolicy() {}

    /**
     * Cuts a trace where the number of its runs' holders changes. A merge across such a place would give a fork its own copy of
     * rows that it shares with its origin.
     */
    static void forEachStretch(Trace trace, ToIntFunction<Run> holders, Stretches stretches) {
        List<Run> runs = trace.runs();
        int from = 0;
        int current = LEFT_ALONE;
        for (int index = 0; index <= runs.size(); index++) {
            int own = index == runs.size() ? LEFT_ALONE : holders.applyAsInt(runs.get(index));
            if (own != current) {
                if (current != LEFT_ALONE) {
                    stretches.accept(from, index);
                }
                from = index;
                current = own;
            }
        }
    }

    /** @param leastRows a smaller run counts as this large, as a merge of so few costs little more than its setting up */
    static List<Merge> due(
            Space space, SpaceContents contents, ToIntFunction<Run> holders, int mergedRuns, int leastRows) {
        var due = new ArrayList<Merge>();
        if (space.role() != Space.Role.FROZEN) {
            for (Trace trace : contents.traces().values()) {
                forEachStretch(trace, holders, (first, until) -> {
                    for (int from = first; from < until - 1; ) {
                        int end = endOfDue(trace.runs(), from, until, mergedRuns, leastRows);
                        if (end > from) {
                            due.add(Merge.of(space, trace, from, end));
                        }
                        from = Math.max(end, from + 1);
                    }
                });
            }
        }
        return due;
    }

    /**
     * The next checkpoint merges the runs on the heap anyway. So until they are many, those that are due wait until searching them one by one has cost as much
     * as the merge. A store that is only written is spared it.
     */
    static boolean paysOnHeap(List<Run> runs, int mergedRuns) {
        long balance = 0;
        for (Run run : runs) {
            balance += run.searchCost() + run.wastedReads() - run.rows();
        }
        return balance >= 0 || runs.size() >= Math.min(MOST_RUNS / 2, mergedRuns * mergedRuns);
    }

    /**
     * A trace's first runs are due too once a quarter of their rows are retractions, or deleted rows would stay on disk. So is a run with
     * all newer ones, once reading past its retracted rows has cost what the merge would, as for the MIN of a queue.
     */
    static int endOfDue(List<Run> runs, int from, int until, int mergedRuns, int leastRows) {
        long retractions = 0;
        int end = from;
        long sum = 0;
        long largest = 0;
        for (int count = 1; count <= Math.min(until - from, Math.max(MOST_RUNS, mergedRuns)); count++) {
            long rows = Math.max(leastRows, runs.get(from + count - 1).rows());
            sum += rows;
            largest = Math.max(largest, rows);
            retractions += from == 0 && count > 1 ? runs.get(count - 1).retractions() : 0;
            boolean wasteful =
                    count > 1 && from + count == until && runs.get(from).wastedReads() >= READS_PER_MERGED_ROW * sum;
            if (wasteful || (count >= mergedRuns && 2 * largest <= sum) || 4 * retractions >= sum) {
                end = from + count;
            }
        }
        return end;
    }
}
