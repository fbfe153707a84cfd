package dev.shunt.session.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** How PostgreSQL reads a client's characters. */
public final class Text {
    private static final char REPLACEMENT = '\uFFFD';

    private Text() {}

    /** Refuses malformed UTF-8, and the zero character, which no text value may hold. */
    public static String decode(byte[] bytes, int start, int end) {
        String text = new String(bytes, start, end - start, UTF_8);
        // The constructor is the fast way, but hides malformed input behind a character that is also legal.
        if (text.indexOf('\0') >= 0 || (text.indexOf(REPLACEMENT) >= 0 && !isWellFormed(bytes, start, end))) {
            throw new SqlException(SqlState.INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\"");
        }
        return text;
    }

    /** Decodes text with the backslash escapes that COPY and {@code E'...'} share. */
    public static String unescape(byte[] bytes, int start, int end) {
        var plain = new byte[end - start];
        int size = 0;
        int at = start;
        while (at < end) {
            int value = bytes[at++];
            if (value == '\\' && at < end) {
                boolean hexadecimal = bytes[at] == 'x' && at + 1 < end && Character.digit(bytes[at + 1], 16) >= 0;
                if (hexadecimal || Character.digit(bytes[at], 8) >= 0) {
                    int radix = hexadecimal ? 16 : 8;
                    int stop = Math.min(end, at + 3);
                    value = 0;
                    for (at += hexadecimal ? 1 : 0; at < stop && Character.digit(bytes[at], radix) >= 0; at++) {
                        value = value * radix + Character.digit(bytes[at], radix);
                    }
                } else {
                    value = escaped(bytes[at++]);
                }
            }
            plain[size++] = (byte) value;
        }
        return decode(plain, 0, size);
    }

    /** The value of what stands between the quotes of {@code E'...'}. */
    static String unescapeLiteral(String body) {
        var escapes = new StringBuilder();
        for (int i = 0; i < body.length(); i++) {
            char next = body.charAt(i);
            if (next != '\\' && next != '\'') {
                escapes.append(next);
            } else if (Character.toLowerCase(body.charAt(++i)) == 'u') {
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "Unicode escapes are not supported here");
            } else {
                escapes.append('\\').append(body.charAt(i));
            }
        }
        byte[] bytes = escapes.toString().getBytes(UTF_8);
        return unescape(bytes, 0, bytes.length);
    }

    /** Only ASCII letters are folded in a name without quotes. */
    static String foldCase(String word) {
        char[] letters = word.toCharArray();
        for (int i = 0; i < letters.length; i++) {
            if (letters[i] < 0x80) {
                letters[i] = Character.toLowerCase(letters[i]);
            }
        }
        return new String(letters);
    }

    private static int escaped(byte letter) {
        int known = "bfnrtv".indexOf(letter);
        return known < 0 ? letter : "\b\f\n\r\t\13".charAt(known);
    }

    private static boolean isWellFormed(byte[] bytes, int start, int end) {
        try {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, end - start));
            return true;
        } catch (CharacterCodingException _) {
            return false;
        }
    }
}
