package dev.shunt.value.vector;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The part of a {@link VectorBuilder} that collects a {@link Utf8Vector}. A row is NULL until it is set. */
final class Utf8Builder {
    /** Much larger arrays find no room in a heap that is fragmented. */
    private static final int MOST_BYTES = 64 << 20;

    private final long[] spans;
    private byte[] bytes = {};
    private int used;

    Utf8Builder(int capacity) {
        spans = new long[capacity];
        Arrays.fill(spans, Utf8Vector.NULL);
    }

    /** Fails if the text is too long, or all together are. */
    boolean trySet(int row, byte[] source, long span) {
        int length = (int) span;
        if (length > Utf8Vector.MOST_TEXT_BYTES || used > MOST_BYTES) {
            return false;
        }
        if (length > bytes.length - used) {
            grow(row + 1, used + length);
        }
        if (span != Utf8Vector.NULL) {
            System.arraycopy(source, (int) (span >>> Integer.SIZE), bytes, used, length);
            spans[row] = Utf8Vector.span(used, length);
            used += length;
        }
        return true;
    }

    /** Sets the rows from one on to all of a vector's. Texts that lie one after another are copied together. */
    boolean trySetAll(int first, Utf8Vector texts) {
        int count = texts.spans().length;
        long needed = used + texts.totalLength(count);
        if (needed > MOST_BYTES) {
            return false;
        }
        if (needed > bytes.length) {
            grow(first + count, (int) needed);
        }
        for (int row = 0; row < count; ) {
            int from = texts.start(row);
            int until = from;
            for (; row < count && (texts.start(row) == until || texts.isNull(row)); row++) {
                spans[first + row] =
                        texts.isNull(row) ? Utf8Vector.NULL : Utf8Vector.span(used + until - from, texts.length(row));
                until += texts.length(row);
            }
            System.arraycopy(texts.bytes(), from, bytes, used, until - from);
            used += until - from;
        }
        return true;
    }

    boolean trySet(int row, String text) {
        byte[] encoded = text.length() > Utf8Vector.MOST_TEXT_BYTES ? null : text.getBytes(StandardCharsets.UTF_8);
        return encoded != null && trySet(row, encoded, Utf8Vector.span(0, encoded.length));
    }

    /** To what all rows will take if they are like those so far, though a few rows are not trusted to tell of very many. */
    private void grow(int rows, int needed) {
        long expected = (long) needed * spans.length / rows;
        long wanted = Math.min(expected + (expected - needed) / 8, 32L * needed);
        bytes = Arrays.copyOf(bytes, Math.clamp(wanted, needed + needed / 8, MOST_BYTES + MOST_BYTES / 4));
    }

    Utf8Vector build() {
        return new Utf8Vector(bytes.length > used + used / 3 ? Arrays.copyOf(bytes, used) : bytes, spans);
    }
}
