package dev.shunt.value.vector;

import java.util.Arrays;

/** Numbers the distinct texts among some rows. Its table grows with them, so that it stays in the cache while they are few. */
final class DistinctTexts {
    /** So many texts are fetched together, and stay in the nearest cache while they are hashed and compared. */
    private static final int ROWS_AT_ONCE = 128;

    private final Utf8Vector texts;
    private final int firstRow;
    private final int[] codes;

    /** For some bits of where a text starts, the last place that had those. */
    private final int[] recent;

    private int[] table;
    private long[] spans;
    private int[] hashes;
    private int count;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int prefetched;

    DistinctTexts(Utf8Vector texts, int from, int until) {
        this.texts = texts;
        firstRow = from;
        codes = new int[until - from];
        recent = new int[Math.min(1 << 12, 2 * Integer.highestOneBit(codes.length | 1))];
        table = new int[Math.min(1 << 12, 4 * Integer.highestOneBit(codes.length | 1))];
        spans = new long[table.length / 2];
        hashes = new int[spans.length];
    }

    Vectors.Distinct find() {
        for (int from = 0; from < codes.length; from += ROWS_AT_ONCE) {
            int until = Math.min(codes.length, from + ROWS_AT_ONCE);
            if (codes.length > ROWS_AT_ONCE) {
                prefetched += texts.prefetch(firstRow + from, firstRow + until);
            }
            hash(from, until);
            for (int place = from; place < until; place++) {
                codes[place] =
                        codes[place] < 0 ? codes[~codes[place]] : codeOf(texts.spans()[firstRow + place], codes[place]);
            }
        }
        return new Vectors.Distinct(new Utf8Vector(texts.bytes(), Arrays.copyOf(spans, count)), count, codes);
    }

    /** A row that shares its bytes with an earlier one gets, in place of a hash, the complement of that one's place. */
    private void hash(int from, int until) {
        long[] all = texts.spans();
        for (int place = from; place < until; place++) {
            int row = firstRow + place;
            int slot = (texts.start(row) * Dictionary.GOLDEN_RATIO >>> Short.SIZE) & (recent.length - 1);
            boolean shares = place > 0 && all[firstRow + recent[slot]] == all[row];
            codes[place] = shares ? ~recent[slot] : texts.hash(row) & Integer.MAX_VALUE;
            recent[slot] = place;
        }
    }

    private int codeOf(long span, int hash) {
        int slot = hash & (table.length - 1);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            int code = table[slot] - 1;
            if (hashes[code] == hash && texts.areEqual(span, texts, spans[code])) {
                return code;
            }
        }
        hashes[count] = hash;
        spans[count++] = span;
        table[slot] = count;
        if (count == spans.length) {
            grow();
        }
        return count - 1;
    }

    private void grow() {
        spans = Arrays.copyOf(spans, 4 * count);
        hashes = Arrays.copyOf(hashes, 4 * count);
        table = new int[2 * hashes.length];
        for (int code = 0; code < count; code++) {
            int slot = hashes[code] & (table.length - 1);
            while (table[slot] != 0) {
                slot = (slot + 1) & (table.length - 1);
            }
            table[slot] = code + 1;
        }
    }
}
