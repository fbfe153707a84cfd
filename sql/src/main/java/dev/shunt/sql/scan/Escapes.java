package dev.shunt.sql.scan;

import dev.shunt.sql.syntax.SourceError;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backslash sequences of an E'...' string. */
final class Escapes {
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\([0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)", Pattern.DOTALL);

    private Escapes() {}

    static String decode(String raw, int offset) {
        return ESCAPE.matcher(raw).replaceAll(match -> Matcher.quoteReplacement(meaning(match.group(1), offset)));
    }

    private static String meaning(String escape, int offset) {
        return switch (escape.charAt(0)) {
            case 'b' -> "\b";
            case 'f' -> "\f";
            case 'n' -> "\n";
            case 'r' -> "\r";
            case 't' -> "\t";
            case '0', '1', '2', '3', '4', '5', '6', '7' -> ascii(Integer.parseInt(escape, 8), offset);
            case 'x' -> escape.length() == 1 ? escape : ascii(Integer.parseInt(escape.substring(1), 16), offset);
            case 'u', 'U' -> unicode(escape.substring(1), offset);
            default -> escape;
        };
    }

    private static String ascii(int code, int offset) {
        if (code == 0 || code > 127) {
            throw SourceError.unsupported(offset, "a byte escape outside 1 to 127");
        }
        return Character.toString(code);
    }

    private static String unicode(String digits, int offset) {
        long code = digits.isEmpty() ? 0 : Long.parseLong(digits, 16);
        if (code == 0 || code > Character.MAX_CODE_POINT) {
            throw SourceError.syntax(offset, "invalid Unicode escape");
        }
        return Character.toString((int) code);
    }
}
