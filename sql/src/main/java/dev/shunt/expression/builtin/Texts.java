package dev.shunt.expression.builtin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Functions of text. Positions count code points from one, and as in the C locale only ASCII letters have case. */
public final class Texts {

    /** Well below PostgreSQL's gigabyte, so that one row cannot exhaust a node's heap. */
    private static final int LONGEST_RESULT = 16 << 20;

    /** A search for less, or in a smaller set, ends within a second in the longest text. */
    public static final int LONG_SEARCH = 64;

    private Texts() {}

    public static long length(String text) {
        return text.codePointCount(0, text.length());
    }

    public static String concatenate(String first, String second) {
        requireLength((long) first.length() + second.length());
        return first.concat(second);
    }

    public static String upper(String text) {
        return shiftLetters(text, 'a', 'A');
    }

    public static String lower(String text) {
        return shiftLetters(text, 'A', 'a');
    }

    public static String capitalize(String text) {
        char[] characters = lower(text).toCharArray();
        boolean inWord = false;
        for (int i = 0; i < characters.length; i++) {
            boolean wordCharacter = characters[i] <= 'z' && Character.isLetterOrDigit(characters[i]);
            if (wordCharacter && !inWord) {
                characters[i] = Character.toUpperCase(characters[i]);
            }
            inWord = wordCharacter;
        }
        return new String(characters);
    }

    public static String substring(String text, long start, long count) {
        if (count < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return text.substring(offset(text, start - 1), offset(text, start - 1 + count));
    }

    /** A negative count leaves that many out at the other end. */
    public static String left(String text, long count) {
        return text.substring(0, offset(text, count < 0 ? length(text) + count : count));
    }

    public static String right(String text, long count) {
        return text.substring(offset(text, count < 0 ? -count : length(text) - count));
    }

    public static long position(String text, String sought) {
        int index = indexOf(text, sought, 0);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
    }

    public static String replace(String text, String sought, String replacement) {
        if (sought.isEmpty()) {
            return text;
        }
        long growth = 0;
        for (int at = indexOf(text, sought, 0); at >= 0; at = indexOf(text, sought, at + sought.length())) {
            growth += replacement.length() - sought.length();
        }
        requireLength(growth);
        var out = new StringBuilder();
        int copied = 0;
        for (int at = indexOf(text, sought, 0); at >= 0; at = indexOf(text, sought, copied)) {
            out.append(text, copied, at).append(replacement);
            copied = at + sought.length();
        }
        return copied == 0 ? text : out.append(text, copied, text.length()).toString();
    }

    public static String padStart(String text, long width, String filler) {
        return padding(width - length(text), filler) + text.substring(0, offset(text, width));
    }

    public static String padEnd(String text, long width, String filler) {
        return text.substring(0, offset(text, width)) + padding(width - length(text), filler);
    }

    public static String trim(String text, String unwanted) {
        return trimEnd(trimStart(text, unwanted), unwanted);
    }

    public static String trimStart(String text, String unwanted) {
        int start = 0;
        while (start < text.length() && indexOf(unwanted, text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    public static String trimEnd(String text, String unwanted) {
        int end = text.length();
        while (end > 0 && indexOf(unwanted, text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    /** A negative number counts from the end. */
    public static String splitPart(String text, String delimiter, long number) {
        if (number == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
        }
        long index = number > 0 ? number - 1 : partCount(text, delimiter) + number;
        int start = 0;
        for (long skipped = 0; skipped < index && start >= 0; skipped++) {
            int at = nextDelimiter(text, delimiter, start);
            start = at < 0 ? -1 : at + delimiter.length();
        }
        if (index < 0 || start < 0) {
            return "";
        }
        int end = nextDelimiter(text, delimiter, start);
        return text.substring(start, end < 0 ? text.length() : end);
    }

    private static long partCount(String text, String delimiter) {
        long count = 1;
        for (int at = nextDelimiter(text, delimiter, 0);
                at >= 0;
                at = indexOf(text, delimiter, at + delimiter.length())) {
            count++;
        }
        return count;
    }

    private static int nextDelimiter(String text, String delimiter, int from) {
        return delimiter.isEmpty() ? -1 : indexOf(text, delimiter, from);
    }

    public static String repeat(String text, long times) {
        requireLength(text.length() * times);
        return text.repeat((int) Math.max(times, 0));
    }

    public static String translate(String text, String from, String to) {
        int[] replacements = to.codePoints().toArray();
        var out = new StringBuilder();
        text.codePoints().forEach(character -> {
            int index = indexOf(from, character);
            if (index < 0) {
                out.appendCodePoint(character);
            } else if (from.codePointCount(0, index) < replacements.length) {
                out.appendCodePoint(replacements[from.codePointCount(0, index)]);
            }
        });
        return out.toString();
    }

    public static String md5(String text) {
        return HexFormat.of().formatHex(newMd5().digest(text.getBytes(StandardCharsets.UTF_8)));
    }

    public static MessageDigest newMd5() {
        try {
            return MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException(missing);
        }
    }

    public static String character(long code) {
        if (code < 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "character number must be positive");
        }
        if (code == 0 || code > Character.MAX_CODE_POINT || Character.getType((int) code) == Character.SURROGATE) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "requested character not valid for encoding: " + code);
        }
        return Character.toString((int) code);
    }

    /** The library's search cannot be cancelled, and at worst takes the product of the two lengths. */
    private static int indexOf(String text, String sought, int from) {
        if (sought.length() < LONG_SEARCH) {
            return text.indexOf(sought, from);
        }
        for (int at = text.indexOf(sought.charAt(0), from); at >= 0; at = text.indexOf(sought.charAt(0), at + 1)) {
            Supervision.check();
            if (text.startsWith(sought, at)) {
                return at;
            }
        }
        return -1;
    }

    /** Callers search once for each character of another text. */
    private static int indexOf(String set, int codePoint) {
        if (set.length() >= LONG_SEARCH) {
            Supervision.check();
        }
        return set.indexOf(codePoint);
    }

    private static String padding(long width, String filler) {
        return width <= 0 || filler.isEmpty() ? "" : left(repeat(filler, Math.ceilDiv(width, length(filler))), width);
    }

    /** The index after so many code points, kept within the text. */
    private static int offset(String text, long codePoints) {
        int length = (int) length(text);
        int within = Math.clamp(codePoints, 0, length);
        return length == text.length() ? within : text.offsetByCodePoints(0, within);
    }

    private static String shiftLetters(String text, char fromFirst, char toFirst) {
        char[] characters = text.toCharArray();
        for (int i = 0; i < characters.length; i++) {
            int letter = characters[i] - fromFirst;
            if (letter >= 0 && letter <= 'z' - 'a') {
                characters[i] = (char) (toFirst + letter);
            }
        }
        return new String(characters);
    }

    public static void requireLength(long length) {
        requireWithinLimit(length);
        Supervision.reserveText(length);
    }

    /** For a text that is still growing. It reserves no memory. */
    static void requireWithinLimit(long length) {
        if (length > LONGEST_RESULT) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "requested length too large");
        }
    }
}
