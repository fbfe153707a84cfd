package dev.shunt.operator.ranking;

import dev.shunt.algebra.WindowCall;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;

/** The commonest calls, a column at a time. Each gives just what {@link dev.shunt.algebra.window.Folds} does. */
final class FrameKernels {
    private FrameKernels() {}

    /** Null if there is no kernel for this call over these values. */
    static Vector of(WindowCall call, Vector arguments, ShownRows.Frames frames, int size) {
        return switch (call.kind()) {
            case FIRST, LAST ->
                call.type().equals(Type.RECORD)
                        ? null
                        : pick(arguments, frames, call.kind() == WindowCall.Kind.FIRST, size);
            case SUM -> arguments instanceof Vector.Longs longs ? sum(longs, frames, size) : null;
            default -> null;
        };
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

    /** Eighteen digits, which every form of longs can hold. */
    private static final long LARGEST_SUM = 999_999_999_999_999_999L;
}
