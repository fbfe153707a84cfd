package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Short texts that seldom repeat, as they were stored or sent. They are sorted, compared and packed again without a string being made.
 * {@link #get} makes one at every call.
 *
 * @param spans for each row, where its text starts in the high half and its length in the low one, or {@link #NULL}
 */
@SuppressWarnings("ArrayRecordComponent") // Vectors are never compared.
public record Utf8Vector(byte[] bytes, long[] spans) implements Vector {
    /** Rows that share a value each get a copy when they are gathered, so longer texts are held as strings. */
    static final int MOST_TEXT_BYTES = 1024;

    /** So few distinct texts are worth decoding, as expressions then run once for each. */
    static final int FEW_VALUES = 16;

    static final long NULL = Long.MIN_VALUE;

    /** Each text once, and for each of some rows its place among them. */
    record Distinct(Utf8Vector texts, int[] codes) {
        int count() {
            return texts.spans.length;
        }
    }

    static long span(int start, int length) {
        return (long) start << Integer.SIZE | length;
    }

    int start(int row) {
        return (int) (spans[row] >>> Integer.SIZE) & Integer.MAX_VALUE;
    }

    /** In bytes. It is 0 for NULL. */
    public int length(int row) {
        return (int) spans[row];
    }

    /** Of the first so many rows. */
    long totalLength(int size) {
        long total = 0;
        for (int row = 0; row < size; row++) {
            total += length(row);
        }
        return total;
    }

    @Override
    public String get(int row) {
        return isNull(row) ? null : new String(bytes, start(row), length(row), StandardCharsets.UTF_8);
    }

    @Override
    public boolean isNull(int row) {
        return spans[row] == NULL;
    }

    @Override
    public boolean isTrue(int row) {
        return false;
    }

    @Override
    public void writeKey(int row, ByteWriter out) {
        if (isNull(row)) {
            KeyCodec.write(out, null);
        } else {
            KeyCodec.writeUtf8(out, bytes, start(row), length(row));
        }
    }

    @Override
    public void write(int row, ByteWriter out) {
        if (isNull(row)) {
            RowCodec.write(out, null);
        } else {
            RowCodec.writeUtf8(out, bytes, start(row), length(row));
        }
    }

    @Override
    public Utf8Vector select(int[] rows, int count) {
        var selected = new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = spans[rows[index]];
        }
        return new Utf8Vector(bytes, selected);
    }

    /** NULL equals NULL. */
    public boolean isEqual(int row, Utf8Vector other, int otherRow) {
        return length(row) == other.length(otherRow) && compare(bytes, spans[row], other, otherRow) == 0;
    }

    /** In {@link KeyOrder}. */
    static int compare(byte[] bytes, long span, Utf8Vector right, int row) {
        if (span == NULL || right.isNull(row)) {
            return Boolean.compare(span == NULL, right.isNull(row));
        }
        int from = (int) (span >>> Integer.SIZE);
        int start = right.start(row);
        return Arrays.compareUnsigned(bytes, from, from + (int) span, right.bytes, start, start + right.length(row));
    }

    /** Whether the first rows suggest that many are equal. */
    boolean repeats(int size) {
        return distinctInSample(size) < Math.min(size, Dictionary.SAMPLED_ROWS) - 2;
    }

    int distinctInSample(int size) {
        return distinct(0, Math.min(size, Dictionary.SAMPLED_ROWS)).count();
    }

    Distinct distinct(int from, int until) {
        int[] codes = hashes(from, until);
        var table = new int[4 * Integer.highestOneBit(codes.length)];
        var firsts = new int[codes.length];
        int count = 0;
        for (int row = from; row < until; row++) {
            int slot = codes[row - from] & (table.length - 1);
            while (table[slot] != 0 && !isEqual(row, this, firsts[table[slot] - 1])) {
                slot = (slot + 1) & (table.length - 1);
            }
            if (table[slot] == 0) {
                firsts[count++] = row;
                table[slot] = count;
            }
            codes[row - from] = table[slot] - 1;
        }
        return new Distinct(select(firsts, count), codes);
    }

    private int[] hashes(int from, int until) {
        var hashes = new int[until - from];
        var crc = new CRC32C();
        for (int row = from; row < until; row++) {
            crc.reset();
            crc.update(bytes, start(row), length(row));
            hashes[row - from] = Integer.reverseBytes((int) crc.getValue() * Dictionary.GOLDEN_RATIO);
        }
        return hashes;
    }

    /** With a string for each row. */
    Coded decode(int size) {
        var texts = new Object[size];
        for (int row = 0; row < size; row++) {
            texts[row] = get(row);
        }
        return new Coded(texts, Vectors.ascending(size));
    }

    /** With a string for each distinct text. */
    Coded decodeDistinct(int size) {
        Distinct distinct = distinct(0, size);
        return new Coded(distinct.texts.decode(distinct.count()).dictionary(), distinct.codes);
    }
}
