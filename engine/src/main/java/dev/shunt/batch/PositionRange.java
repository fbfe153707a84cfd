package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The {@linkplain RowOrder positions} that start with a prefix, and lie between two bounds.
 *
 * @param start no position in the range is less. It is at least the prefix
 * @param end every position in the range is less, unless this is empty
 */
public record PositionRange(byte[] prefix, byte[] start, byte[] end) {
    private static final byte[] NO_END = {};

    public static final PositionRange ALL = within(new byte[0]);

    public PositionRange(byte[] prefix, byte[] start) {
        this(prefix, start, NO_END);
    }

    public static PositionRange within(byte[] prefix) {
        return new PositionRange(prefix, prefix);
    }

    /** The rest of this range after one of its positions, so that a scan can go on from there. */
    public PositionRange after(byte[] position) {
        return from(Arrays.copyOf(position, position.length + 1));
    }

    /** The rest of this range from one of its keys or positions on. */
    public PositionRange from(byte[] bound) {
        return new PositionRange(prefix, bound, end);
    }

    /** The part of this range before one of its keys or positions. */
    public PositionRange before(byte[] bound) {
        return new PositionRange(prefix, start, bound);
    }

    /** The least bound that is above all of its positions, if there is one. */
    public Optional<byte[]> upperBound() {
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        if (length == 0) {
            return end.length == 0 ? Optional.empty() : Optional.of(end);
        }
        byte[] next = Arrays.copyOf(prefix, length);
        next[length - 1]++;
        return Optional.of(end.length > 0 && Arrays.compareUnsigned(end, next) < 0 ? end : next);
    }

    public boolean isAll() {
        return start.length == 0 && end.length == 0;
    }

    public boolean contains(byte[] position) {
        return Arrays.equals(position, 0, Math.min(prefix.length, position.length), prefix, 0, prefix.length)
                && Arrays.compareUnsigned(position, start) >= 0
                && (end.length == 0 || Arrays.compareUnsigned(position, end) < 0);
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
