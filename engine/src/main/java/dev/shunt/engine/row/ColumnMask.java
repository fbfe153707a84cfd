package dev.shunt.engine.row;

import dev.shunt.expression.SharedCalls;
import java.util.BitSet;

/**
 * A set of columns in one {@code long}. Columns beyond the 62nd share a bit, which only makes masks meet more often.
 * The top bit stands for the row's existence, on which even a reader of no columns depends.
 */
public final class ColumnMask {
    static final long NONE = 0;
    static final long ALL = -1;

    private static final long EXISTENCE = Long.MIN_VALUE;

    private ColumnMask() {}

    public static long reading(BitSet columns) {
        long mask = EXISTENCE;
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            mask |= of(column);
        }
        return mask;
    }

    public static long of(int column) {
        return SharedCalls.maskOf(column);
    }
}
