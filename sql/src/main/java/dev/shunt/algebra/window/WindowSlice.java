package dev.shunt.algebra.window;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import java.util.List;
import java.util.Objects;

/**
 * One call over consecutive rows of a partition, which may go on before and after them.
 *
 * <p>A row's <em>reach</em> is the rows that decide where its frame's bounded ends lie: from the row before the first of
 * those ends and the row itself, to the row after the last. Reaches only move forward. A change alters a row's result if it
 * lies in its reach, or if the frame is unbounded and takes over an altered result from the row beside it. So results are
 * revised outward from the change until a row is met for which neither holds. If the rows end before that, the caller is
 * asked for more.
 */
public final class WindowSlice {
    /** The sides on which more rows are needed. If there is none, the results were revised. */
    public record Need(boolean before, boolean after) {
        public boolean isMet() {
            return !before && !after;
        }
    }

    private final WindowCall call;
    private final List<Object> arguments;
    private final int size;
    private final int[] starts;
    private final int[] ends;

    /** {@code keys} has each row's values of the order, and {@code arguments} its value of the call's argument. */
    public WindowSlice(WindowCall call, List<SortKey> order, List<Object[]> keys, List<Object> arguments) {
        var bounds = new FrameBounds(call.frame(), order, keys);
        this.call = call;
        this.arguments = arguments;
        this.size = arguments.size();
        this.starts = bounds.starts();
        this.ends = bounds.ends();
    }

    /** Whether results depend on all later rows, so that changes are best revised from the last to the first. */
    public static boolean runsBackward(WindowCall call) {
        return call.frame().start().isBounded() && !call.frame().end().isBounded();
    }

    /** For a call that is for the first row, given those of a whole partition's arguments that are not NULL. */
    public static Object resultOfAll(WindowCall call, List<Object> present) {
        return present.isEmpty() ? null : Folds.ofAll(call, present);
    }

    /** The results, if the rows are a whole partition. */
    public Object[] compute() {
        var results = new Object[size];
        if (call.kind().isForFirstRow()) {
            List<Object> present = arguments.stream().filter(Objects::nonNull).toList();
            if (!present.isEmpty()) {
                results[0] = Folds.ofAll(call, present);
            }
        } else {
            slide(results, 0, size);
        }
        return results;
    }

    /**
     * Brings results up to date. If it asks for more rows, what it has done to them must be thrown away.
     *
     * @param first the place of the first change: a new row, or the one after a row that is gone
     * @param last the same for the last change. Earlier changes must have been revised, or if the call {@link #runsBackward}, later ones
     */
    public Need revise(Object[] results, int first, int last, boolean moreBefore, boolean moreAfter) {
        if (call.frame().isWhole()) {
            if (!moreBefore && !moreAfter) {
                System.arraycopy(compute(), 0, results, 0, size);
            }
            return new Need(moreBefore, moreAfter);
        }
        // The nearest rows on either side whose reach has no change.
        int before = Math.min(first, size) - 1;
        while (before >= 0 && reachEnd(before) >= first) {
            before--;
        }
        int after = Math.min(last + 1, size);
        while (after < size && reachStart(after) <= last) {
            after++;
        }
        var need = new Need(
                moreBefore && (before < 0 || reachStart(before) < 0),
                moreAfter && (after == size || reachEnd(after) == size));
        if (!need.isMet()) {
            return need;
        }
        if (!call.frame().start().isBounded()) {
            return new Need(false, !carryForward(results, before + 1, after, moreAfter) && moreAfter);
        }
        if (!call.frame().end().isBounded()) {
            return new Need(!carryBackward(results, after - 1, before, moreBefore) && moreBefore, false);
        }
        slide(results, before + 1, after);
        return need;
    }

    private int reachStart(int row) {
        Frame frame = call.frame();
        return Math.min(
                        row,
                        Math.min(
                                frame.start().isBounded() ? starts[row] : row,
                                frame.end().isBounded() ? ends[row] : row))
                - 1;
    }

    private int reachEnd(int row) {
        Frame frame = call.frame();
        return Math.max(
                row + 1,
                Math.max(
                        frame.start().isBounded() ? starts[row] : row,
                        frame.end().isBounded() ? ends[row] : row));
    }

    /** Gives whether it came to a row, from {@code untouched} on, whose result stays as it is. */
    private boolean carryForward(Object[] results, int from, int untouched, boolean moreAfter) {
        for (int row = from; row < size && !(moreAfter && reachEnd(row) == size); row++) {
            Object result = Folds.combine(
                    call, row == 0 ? null : results[row - 1], fold(row == 0 ? 0 : ends[row - 1], ends[row]));
            if (row >= untouched && Objects.equals(result, results[row])) {
                return true;
            }
            results[row] = held(result, row == 0 ? null : results[row - 1]);
        }
        return false;
    }

    private boolean carryBackward(Object[] results, int from, int untouched, boolean moreBefore) {
        for (int row = from; row >= 0 && !(moreBefore && reachStart(row) < 0); row--) {
            boolean isLast = row == size - 1;
            Object result = Folds.combine(
                    call, fold(starts[row], isLast ? size : starts[row + 1]), isLast ? null : results[row + 1]);
            if (row <= untouched && Objects.equals(result, results[row])) {
                return true;
            }
            results[row] = held(result, isLast ? null : results[row + 1]);
        }
        return false;
    }

    /** Counts a result unless the row beside it has the same. An array's elements are shared with the rows they came from. */
    private static Object held(Object result, Object beside) {
        Supervision.check();
        if (result != beside) {
            Supervision.hold(
                    result instanceof ArrayValue array ? (long) Long.BYTES * array.size() : LongValues.bytesOf(result));
        }
        return result;
    }

    private Object fold(int from, int until) {
        Object result = null;
        for (int row = from; row < until; row++) {
            Supervision.check();
            result = Folds.combine(call, result, Folds.ofOne(call, arguments.get(row)));
        }
        return result;
    }

    /**
     * Each frame is cut in two at a pivot. The results from every row up to the pivot are kept, and that from the pivot on
     * grows. So a row is combined twice at most, however wide the frames are.
     */
    private void slide(Object[] results, int from, int until) {
        var upToPivot = new Object[size + 1];
        int pivot = 0;
        int reached = 0;
        Object fromPivot = null;
        for (int row = from; row < until; row++) {
            if (starts[row] >= ends[row]) {
                results[row] = null;
                continue;
            }
            if (starts[row] >= pivot) {
                pivot = ends[row];
                reached = pivot;
                fromPivot = null;
                for (int earlier = pivot - 1; earlier >= starts[row]; earlier--) {
                    Object later = earlier + 1 == pivot ? null : upToPivot[earlier + 1];
                    upToPivot[earlier] = held(Folds.combine(call, fold(earlier, earlier + 1), later), later);
                }
            }
            fromPivot = Folds.combine(call, fromPivot, fold(reached, ends[row]));
            reached = ends[row];
            results[row] = held(Folds.combine(call, upToPivot[starts[row]], fromPivot), upToPivot[starts[row]]);
        }
    }
}
