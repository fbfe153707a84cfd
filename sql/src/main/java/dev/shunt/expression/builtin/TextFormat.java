package dev.shunt.expression.builtin;

import dev.shunt.value.Quoting;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One call of {@code format}, whose conversions are {@code %[position$][-][width]} and one of s, I and L. */
public final class TextFormat {
    private static final Pattern CONVERSION = Pattern.compile(
            "%(?:%|(?:(?<position>\\d++)\\$)?(?<left>-*+)(?:(?<width>\\d++)|(?<star>\\*)(?:(?<widthAt>\\d++)\\$)?)?(?<type>[sIL]))");

    private final Object[] arguments;
    private int next = 1;

    private TextFormat(Object[] arguments) {
        this.arguments = arguments;
    }

    /** The first argument is the format. */
    public static String of(Object[] arguments) {
        return arguments[0] == null ? null : new TextFormat(arguments).fill((String) arguments[0]);
    }

    private String fill(String format) {
        var out = new StringBuilder();
        Matcher conversion = CONVERSION.matcher(format);
        int done = 0;
        for (int at = format.indexOf('%'); at >= 0; at = format.indexOf('%', done)) {
            if (!conversion.region(at, format.length()).lookingAt()) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "unrecognized format() specifier: use %s, %I or %L, and %% for a single %");
            }
            out.append(format, done, at).append(conversion.group("type") == null ? "%" : convert(conversion));
            Texts.requireWithinLimit(out.length());
            done = conversion.end();
        }
        return out.append(format, done, format.length()).toString();
    }

    private String convert(Matcher conversion) {
        long width = conversion.group("width") == null ? 0 : number(conversion.group("width"));
        if (conversion.group("star") != null) {
            Object given = take(conversion.group("widthAt"));
            width = given == null ? 0 : number(ValueText.format(given));
        }
        Object value = take(conversion.group("position"));
        String text = switch (conversion.group("type")) {
            case "I" -> {
                if (value == null) {
                    throw new SqlException(
                            SqlState.NULL_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
                }
                yield Quoting.name(ValueText.format(value));
            }
            case "L" -> value == null ? "NULL" : Quoting.literal(ValueText.format(value));
            default -> value == null ? "" : ValueText.format(value);
        };
        long missing = Math.max(0, Math.abs(width) - Texts.length(text));
        Texts.requireLength(missing + text.length());
        String padding = " ".repeat((int) missing);
        return width < 0 || !conversion.group("left").isEmpty() ? text + padding : padding + text;
    }

    /** Without a position, the argument after the last that was taken. */
    private Object take(String position) {
        long index = position == null ? next : number(position);
        if (index == 0 || index >= arguments.length) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    index == 0 ? "the arguments of format() are numbered from 1" : "too few arguments for format()");
        }
        next = (int) index + 1;
        return arguments[(int) index];
    }

    private static long number(String text) {
        return (Long) ValueText.parse(text, Type.INT);
    }
}
