package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The {@linkplain RowOrder positions} that start with a prefix, from some position on.
 *
 * @param start no position in the range is less. It is at least the prefix
 */
public record PositionRange(byte[] prefix, byte[] start) {
    public static final PositionRange ALL = within(new byte[0]);

    public static PositionRange within(byte[] prefix) {
        return new PositionRange(prefix, prefix);
    }

    /** The rest of this range after one of its positions, so that a scan can go on from there. */
    public PositionRange after(byte[] position) {
        return new PositionRange(prefix, Arrays.copyOf(position, position.length + 1));
    }

    /** One for each distinct value of an order's first {@code keyWidth} parts among some rows, which are in that order. */
    public static List<PositionRange> ofKeys(RowOrder order, int keyWidth, Columns rows, int size) {
        var ranges = new ArrayList<PositionRange>();
        var key = new ByteWriter();
        for (int row = 0; row < size; row++) {
            order.writeLeading(keyWidth, rows, row, key);
            byte[] prefix = key.toByteArray();
            if (ranges.isEmpty() || !Arrays.equals(ranges.getLast().prefix, prefix)) {
                ranges.add(within(prefix));
            }
        }
        return ranges;
    }
}
