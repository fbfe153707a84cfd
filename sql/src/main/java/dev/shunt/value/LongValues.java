package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Weighs the values that are too long to be limited by counting their rows. */
public final class LongValues {
    /** So many bytes come with any row or entry. */
    public static final int ORDINARY_BYTES = 256;

    private static final int OBJECT_BYTES = 32;

    private LongValues() {}

    /** About how much of the heap the value takes beyond the ordinary. It is 0 for nearly all. */
    public static long bytesOf(Object value) {
        return value == null || value instanceof Long ? 0 : beyondOrdinary(heapBytes(value));
    }

    /** The same for all of a row's values. The row may be null. */
    public static long bytesIn(Object[] row) {
        long bytes = 0;
        for (int column = 0; row != null && column < row.length; column++) {
            bytes += bytesOf(row[column]);
        }
        return bytes;
    }

    public static long beyondOrdinary(long bytes) {
        return Math.max(0, bytes - ORDINARY_BYTES);
    }

    /** The same with the ordinary. Nothing is encoded for it. */
    public static long heapBytes(Object value) {
        if (value instanceof String text) {
            return OBJECT_BYTES + text.length();
        }
        if (value instanceof BigDecimal number) {
            return OBJECT_BYTES + number.precision() / 2;
        }
        return switch (value) {
            case null -> 0;
            case PaddedText text -> heapBytes(text.padded());
            case ArrayValue(PackedList elements) -> elements.bytes().length;
            case ArrayValue array -> heapBytesOfAll(array.elements());
            case Jsonb json -> json.heapBytes();
            case List<?> _, Map<?, ?> _ -> heapBytesOfNodes(value);
            default -> OBJECT_BYTES;
        };
    }

    private static long heapBytesOfNodes(Object root) {
        long[] bytes = {0};
        JsonWalk.over(
                root, node -> bytes[0] += JsonWalk.isScalar(node) ? heapBytes(node) : heapBytesWithoutParts(node));
        return bytes[0];
    }

    private static long heapBytesWithoutParts(Object container) {
        return container instanceof Map<?, ?> members
                ? heapBytesOfAll(members.keySet()) + OBJECT_BYTES + (long) Integer.BYTES * members.size()
                : OBJECT_BYTES + (long) Integer.BYTES * ((List<?>) container).size();
    }

    /** About how much of the heap the values take, the ordinary included. */
    public static long heapBytesOfAll(Collection<?> values) {
        long bytes = OBJECT_BYTES;
        for (Object value : values) {
            bytes += Integer.BYTES + heapBytes(value);
        }
        return bytes;
    }
}
