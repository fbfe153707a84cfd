package dev.shunt.value.vector;

import dev.shunt.value.LongForm;
import java.nio.charset.StandardCharsets;

/**
 * Searches the texts of a {@link Utf8Vector} without making a string for each. All its bytes are one string of Latin-1, in which the JVM
 * searches many at a time. No character's bytes occur within another's, so that finds what a search for the characters would.
 */
public final class Utf8Search {
    /** Is given the string, and where one text lies in it. */
    public interface Measure {
        long of(String bytes, int from, int until);
    }

    private final Utf8Vector texts;
    private final String bytes;
    private final int size;

    public Utf8Search(Utf8Vector all, int size) {
        texts = all.bytes().length > 4 * all.totalLength(size) && Vectors.trimmed(all, size) instanceof Utf8Vector own
                ? own
                : all;
        bytes = new String(texts.bytes(), StandardCharsets.ISO_8859_1);
        this.size = size;
    }

    /** A text as it would lie in that string. */
    public static String spelled(String text) {
        return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    }

    /** How many characters lie between two places. */
    public static int characters(String bytes, int from, int until) {
        int count = 0;
        for (int at = from; at < until; at++) {
            count += startsCharacter(bytes.charAt(at)) ? 1 : 0;
        }
        return count;
    }

    /** The place that is so many characters on, or else {@code until}. */
    public static int skip(String bytes, int from, int until, long characters) {
        if (characters >= until - from) {
            return until;
        }
        int at = from;
        for (long left = characters; at < until && (left > 0 || !startsCharacter(bytes.charAt(at))); at++) {
            left -= startsCharacter(bytes.charAt(at)) ? 1 : 0;
        }
        return at;
    }

    private static boolean startsCharacter(char each) {
        return (each & 0xC0) != 0x80;
    }

    /** What a measure gives to {@link #parts}. */
    public static long part(int from, int until) {
        return Utf8Vector.span(from, until - from);
    }

    /** NULL for NULL. */
    public Vector.Longs measured(LongForm form, Measure measure) {
        var nulls = new boolean[size];
        boolean anyNull = false;
        for (int row = 0; row < size; row++) {
            nulls[row] = texts.isNull(row);
            anyNull |= nulls[row];
        }
        return new Vector.Longs(form, apply(measure), anyNull ? nulls : null);
    }

    /** A {@link #part} of each text, which shares its bytes. */
    public Utf8Vector parts(Measure measure) {
        long[] spans = apply(measure);
        for (int row = 0; row < size; row++) {
            spans[row] = texts.isNull(row) ? Utf8Vector.NULL : spans[row];
        }
        return new Utf8Vector(texts.bytes(), spans);
    }

    /** Both arguments are {@link #spelled}. Null if a result is too long for such a vector. */
    public Utf8Vector replaced(String sought, String replacement) {
        byte[] inserted = replacement.getBytes(StandardCharsets.ISO_8859_1);
        var results = new Utf8Results(size);
        for (int row = 0; row < size; row++) {
            int from = texts.start(row);
            int until = from + texts.length(row);
            for (int at = bytes.indexOf(sought, from, until); at >= 0; at = bytes.indexOf(sought, from, until)) {
                results.append(texts.bytes(), from, at - from);
                results.append(inserted, 0, inserted.length);
                from = at + sought.length();
            }
            results.append(texts.bytes(), from, until - from);
            if (texts.isNull(row)) {
                results.endRowAsNull();
            } else {
                results.endRow();
            }
        }
        return results.build();
    }

    /** Rows that share their bytes, as those from a dictionary do, are mostly measured once. */
    private long[] apply(Measure measure) {
        long[] spans = texts.spans();
        var results = new long[size];
        var recent = new int[1 << Byte.SIZE];
        for (int row = 0; row < size; row++) {
            int start = texts.start(row);
            int slot = start * Dictionary.GOLDEN_RATIO >>> (Integer.SIZE - Byte.SIZE);
            if (row > 0 && spans[recent[slot]] == spans[row]) {
                results[row] = results[recent[slot]];
            } else if (!texts.isNull(row)) {
                results[row] = measure.of(bytes, start, start + texts.length(row));
                recent[slot] = row;
            }
        }
        return results;
    }
}
