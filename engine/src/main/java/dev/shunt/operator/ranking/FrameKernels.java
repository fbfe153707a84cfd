package dev.shunt.operator.ranking;

import dev.shunt.algebra.WindowCall;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** The commonest calls, a column at a time. Each fold gives just what {@link dev.shunt.algebra.window.Folds} does. */
final class FrameKernels {
    /** Eighteen digits, which every form of longs can hold. */
    private static final long LARGEST_SUM = 999_999_999_999_999_999L;

    private FrameKernels() {}

    /** Null if there is no kernel for this call over these values. */
    static Vector of(WindowCall call, Vector arguments, ShownRows.Frames frames, int size) {
        return switch (call.kind()) {
            case FIRST, LAST ->
                call.type().equals(Type.RECORD)
                        ? null
                        : pick(arguments, frames, call.kind() == WindowCall.Kind.FIRST, size);
            case SUM -> arguments instanceof Vector.Longs longs ? sum(longs, frames, size) : null;
            case MIN, MAX ->
                call.type().kind().hasOrderedKeys()
                        ? extreme(arguments, frames, call.kind() == WindowCall.Kind.MIN ? 1 : -1, size)
                        : null;
            case REPEATS -> repeats(arguments, frames, (Long) call.parameter(), size);
            default -> null;
        };
    }

    /**
     * A kernel's results, with the fold of the rows before or after added to those of one partition. Null if there is no kernel for that.
     */
    static Vector carried(
            WindowCall call, Vector results, Object fold, boolean isEarlier, Results.Span rows, int size) {
        if (call.kind() == WindowCall.Kind.SUM) {
            return fold instanceof Long total && results instanceof Vector.Longs sums && sums.form() == LongForm.INTEGER
                    ? plus(sums, total, rows, size)
                    : null;
        }
        if (call.kind() != (isEarlier ? WindowCall.Kind.FIRST : WindowCall.Kind.LAST)) {
            return null;
        }
        Vector value = Vectors.of(new Object[] {((ArrayValue) fold).get(1)}, 1);
        int[] picked = Vectors.newAscending(size);
        Arrays.fill(picked, rows.from(), rows.until(), size);
        return Vectors.concatenate(new Vector[] {results, value}, new int[] {size, 1})
                .select(picked, size);
    }

    private static Vector plus(Vector.Longs sums, long total, Results.Span rows, int size) {
        long[] values = Arrays.copyOf(Vectors.zeroForNull(sums, size), size);
        for (int row = rows.from(); row < rows.until(); row++) {
            values[row] += total;
        }
        boolean[] nulls = sums.nulls() == null ? null : sums.nulls().clone();
        if (nulls != null) {
            Arrays.fill(nulls, rows.from(), rows.until(), false);
        }
        return new Vector.Longs(LongForm.INTEGER, values, nulls);
    }

    private static Vector pick(Vector arguments, ShownRows.Frames frames, boolean first, int size) {
        int[] starts = frames.starts();
        int[] ends = frames.ends();
        var picked = new int[size];
        var empty = new boolean[size];
        boolean anyEmpty = false;
        for (int row = 0; row < size; row++) {
            empty[row] = starts[row] >= ends[row];
            anyEmpty |= empty[row];
            picked[row] = empty[row] ? row : first ? starts[row] : ends[row] - 1;
        }
        Vector values = arguments.select(picked, size);
        return anyEmpty ? Vectors.nullWhere(empty, values, size) : values;
    }

    /** It keeps the rows that no later one of the frame beats or equals, of which the first is the result. */
    private static Vector extreme(Vector arguments, ShownRows.Frames frames, int sign, int size) {
        var candidates = new int[size];
        var starts = new int[size];
        var ends = new int[size];
        for (int row = 0, head = 0, tail = 0, next = 0; row < size; row++) {
            for (next = Math.max(next, frames.starts()[row]); next < frames.ends()[row]; next++) {
                if (!arguments.isNull(next)) {
                    while (tail > head
                            && (candidates[tail - 1] < frames.starts()[row]
                                    || sign * KeyOrder.compare(arguments, candidates[tail - 1], arguments, next)
                                            >= 0)) {
                        tail--;
                    }
                    candidates[tail++] = next;
                }
            }
            while (head < tail && candidates[head] < frames.starts()[row]) {
                head++;
            }
            starts[row] = head < tail ? candidates[head] : 0;
            ends[row] = head < tail ? starts[row] + 1 : 0;
        }
        return pick(arguments, new ShownRows.Frames(frames.frame(), starts, ends), true, size);
    }

    private static Vector repeats(Vector arguments, ShownRows.Frames frames, long mostRows, int size) {
        var found = new long[size];
        var nulls = new boolean[size];
        for (int row = 0; row < size; row++) {
            nulls[row] = arguments.isNull(row) || frames.ends()[row] - frames.starts()[row] >= mostRows;
            for (int other = frames.starts()[row];
                    !nulls[row] && found[row] == 0 && other < frames.ends()[row];
                    other++) {
                found[row] = Vectors.areAlike(arguments, row, arguments, other) ? 1 : 0;
            }
        }
        return new Vector.Longs(LongForm.BOOLEAN, found, nulls);
    }

    /** As differences of running totals. All values have one scale, and so have their sums. */
    private static Vector sum(Vector.Longs arguments, ShownRows.Frames frames, int size) {
        long[] values = Vectors.zeroForNull(arguments, size);
        var totals = new long[size + 1];
        var present = new int[size + 1];
        long magnitudes = 0;
        for (int row = 0; row < size; row++) {
            totals[row + 1] = totals[row] + values[row];
            present[row + 1] = present[row] + (arguments.isNull(row) ? 0 : 1);
            magnitudes |= Math.abs(values[row]);
        }
        if (magnitudes < 0 || magnitudes > LARGEST_SUM / 2 / size) {
            return null;
        }
        var sums = new long[size];
        var nulls = new boolean[size];
        boolean anyNull = false;
        for (int row = 0; row < size; row++) {
            int start = frames.starts()[row];
            int end = Math.max(start, frames.ends()[row]);
            sums[row] = totals[end] - totals[start];
            nulls[row] = present[end] == present[start];
            anyNull |= nulls[row];
        }
        return new Vector.Longs(arguments.form(), sums, anyNull ? nulls : null);
    }
}
