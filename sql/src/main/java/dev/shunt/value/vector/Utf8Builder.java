package dev.shunt.value.vector;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The part of a {@link VectorBuilder} that collects a {@link Utf8Vector}. A row is NULL until it is set. */
final class Utf8Builder {
    /** Much larger arrays find no room in a heap that is fragmented. */
    private static final int MOST_BYTES = 64 << 20;

    final long[] spans;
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
        long length = texts.totalLength(count);
        if (texts.bytes().length <= length + length / 8) {
            return tryTake(first + count, texts.bytes(), 0, texts.bytes().length, texts.spans(), spans, first);
        }
        long needed = used + length;
        if (!tryReserve(first + count, needed)) {
            return false;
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

    /** Copies the bytes between two places at once, and moves these spans along. Then {@code rows} rows have theirs. */
    boolean tryTake(int rows, byte[] source, int from, int until, long[] own) {
        return tryTake(rows, source, from, until, own, own, 0);
    }

    private boolean tryTake(int rows, byte[] source, int from, int until, long[] own, long[] into, int first) {
        if (!tryReserve(rows, (long) used + until - from)) {
            return false;
        }
        System.arraycopy(source, from, bytes, used, until - from);
        long moved = (long) (used - from) << Integer.SIZE;
        for (int row = 0; row < own.length; row++) {
            into[first + row] = own[row] + (moved & ~(own[row] >> (Long.SIZE - 1)));
        }
        used += until - from;
        return true;
    }

    /** The same, but each text gets the bytes of the span {@code prefix} before it. */
    boolean tryJoin(int rows, byte[] source, long prefix, long[] own) {
        int shared = (int) prefix;
        long needed = used;
        for (long span : own) {
            needed += span == Utf8Vector.NULL ? 0 : shared + (int) span;
        }
        if (!tryReserve(rows, needed)) {
            return false;
        }
        for (int index = 0; index < own.length; index++) {
            if (own[index] != Utf8Vector.NULL) {
                int length = (int) own[index];
                System.arraycopy(source, (int) (prefix >>> Integer.SIZE), bytes, used, shared);
                System.arraycopy(source, (int) (own[index] >>> Integer.SIZE), bytes, used + shared, length);
                own[index] = Utf8Vector.span(used, shared + length);
                used += shared + length;
            }
        }
        return true;
    }

    /** Sets rows from one on to some strings, each of which is encoded once. If it fails, the rows are still NULL. */
    boolean trySetAll(int first, Vector.Coded texts, int from, int until) {
        var rowOfCode = new int[texts.dictionary().length];
        for (int index = from, row = first; index < until; index++, row++) {
            int code = texts.codes()[index];
            if (rowOfCode[code] != 0) {
                spans[row] = spans[rowOfCode[code] - 1];
            } else if (texts.isNull(index) || (texts.get(index) instanceof String text && trySet(row, text))) {
                rowOfCode[code] = row + 1;
            } else {
                Arrays.fill(spans, first, row, Utf8Vector.NULL);
                return false;
            }
        }
        return true;
    }

    private boolean tryReserve(int rows, long needed) {
        if (needed <= MOST_BYTES && needed > bytes.length) {
            grow(rows, (int) needed);
        }
        return needed <= MOST_BYTES;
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
