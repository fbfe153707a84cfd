package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;

/**
 * A block of a run, ready to be read.
 *
 * @param width how many columns it has before the weights. Its trace may since have gained more
 */
record RunBlock(Run run, SortedColumns columns, int rows, int width, long bytes) {
    /** About what so many of its rows take. */
    long bytesOf(int count) {
        return bytes * count / rows;
    }

    /** About how many of its rows a step can take. */
    int rowsOfStep() {
        return Math.clamp((long) BlockBuffer.STEP_BYTES * rows / bytes, 1, Integer.MAX_VALUE);
    }

    /** The first of some rows that may be within bounds, or else {@code until}. */
    int firstWithin(ValueBounds bounds, int from, int until) {
        var values = new Vector[bounds.limits().size()];
        for (int index = 0; index < values.length; index++) {
            int column = bounds.limits().get(index).column();
            if (column >= width) {
                return until;
            }
            var builder = new VectorBuilder(until - from);
            columns.copy(column, null, from, until, builder);
            values[index] = builder.build();
        }
        return from + bounds.firstWithin(values, until - from);
    }

    /** The first of some rows whose position is not less than a bound, or else {@code until}. It is most often at either end. */
    int ceiling(RowOrder order, int from, int until, EncodedKeys bound, ByteWriter scratch) {
        if (from == until || order.compare(columns, until - 1, bound, 0, scratch) < 0) {
            return until;
        }
        if (order.compare(columns, from, bound, 0, scratch) >= 0) {
            return from;
        }
        return Positions.first(from + 1, until - 1, row -> order.compare(columns, row, bound, 0, scratch) >= 0);
    }
}
