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

    /** Decodes text with COPY's backslash escapes. */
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
