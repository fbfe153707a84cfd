package dev.shunt.value.vector;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;

/** Writes the texts of a {@link Utf8Vector} one after another, each from several pieces, without making strings. */
public final class Utf8Results {
    private static final int MOST_DIGITS = 19;
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

    private final long[] spans;
    private byte[] bytes;
    private int used;
    private int rows;
    private int start;
    private boolean isTooLong;

    public Utf8Results(int size) {
        spans = new long[size];
        bytes = new byte[16 * size];
    }

    /** The same values as bytes. Null if one is not a short text. */
    public static Utf8Vector bytesOf(Vector values, int size) {
        if (values instanceof Vector.Coded coded) {
            var texts = new Utf8Builder(size);
            return texts.trySetAll(0, coded, 0, size) ? texts.build() : null;
        }
        return values instanceof Utf8Vector texts ? texts : null;
    }

    /** NULL adds nothing. */
    public void append(Utf8Vector texts, int row) {
        append(texts.bytes(), texts.start(row), texts.length(row));
    }

    void append(byte[] text, int from, int length) {
        reserve(length);
        System.arraycopy(text, from, bytes, used, length);
        used += length;
    }

    public void append(long number) {
        reserve(MOST_DIGITS + 1);
        if (number < 0) {
            bytes[used++] = '-';
        }
        // Negative, as the least long has no opposite.
        long rest = number < 0 ? number : -number;
        int digits = 1;
        for (long bound = -10; digits < MOST_DIGITS && rest <= bound; bound *= 10) {
            digits++;
        }
        used += digits;
        for (int at = used - 1; at >= used - digits; at--, rest /= 10) {
            bytes[at] = (byte) ('0' - rest % 10);
        }
    }

    /** In hexadecimal digits. */
    public void appendDigest(MessageDigest digest, Utf8Vector texts, int row) {
        digest.update(texts.bytes(), texts.start(row), texts.length(row));
        byte[] hash = digest.digest();
        reserve(2 * hash.length);
        for (byte each : hash) {
            bytes[used++] = HEX_DIGITS[(each >> 4) & 0xF];
            bytes[used++] = HEX_DIGITS[each & 0xF];
        }
    }

    /** Ends a row with all that was appended since the last one. */
    public void endRow() {
        isTooLong |= used - start > Utf8Vector.MOST_TEXT_BYTES;
        used = isTooLong ? start : used;
        spans[rows++] = Utf8Vector.span(start, used - start);
        start = used;
    }

    /** The last row's text once more. */
    public void repeatRow() {
        spans[rows] = spans[rows - 1];
        rows++;
    }

    public void endRowAsNull() {
        used = start;
        spans[rows++] = Utf8Vector.NULL;
    }

    /** Null if a text is too long for such a vector. */
    public Utf8Vector build() {
        return isTooLong ? null : new Utf8Vector(Arrays.copyOf(bytes, used), spans);
    }

    private void reserve(int more) {
        if (more > bytes.length - used) {
            bytes = Arrays.copyOf(bytes, 2 * (used + more));
        }
    }
}
