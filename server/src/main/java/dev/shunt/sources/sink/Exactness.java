package dev.shunt.sources.sink;

import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Tells whether a value that was read as an assignment would read it still says all that its text did. */
final class Exactness {
    private static final int ALL = Integer.MAX_VALUE;
    private static final int MICROS = 6;
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final Pattern BELOW_MICROS = Pattern.compile("\\.\\d{6}0*[1-9]");
    private static final Pattern DAY = Pattern.compile("\\d{4}-\\d\\d-");

    private Exactness() {}

    /** Of the types that a column can have in turn, one with a greater number keeps what another rounds or trims. */
    static int resolution(Type type) {
        boolean free = type.precision() == Type.UNCONSTRAINED;
        return switch (type.kind().element()) {
            case DATE -> -1;
            case NUMERIC -> free ? ALL : type.scale();
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> free || type.precision() >= MICROS ? ALL : type.precision();
            case VARCHAR -> free ? ALL : type.precision();
            default -> ALL;
        };
    }

    static boolean canRound(Type type) {
        return resolution(type) != ALL;
    }

    /** As {@link #canRound}, but not for texts, which can have lost only spaces, and are often widened. */
    static boolean canLoseDigits(Type type) {
        return canRound(type) && !type.kind().element().textual();
    }

    /** Whether a type of a greater {@link #resolution} would have kept more. */
    static boolean isRounded(String text, Object value, Type type) {
        try {
            if (type.kind() == Type.Kind.DATE) {
                return text.length() > DATE_LENGTH
                        && !text.equals(ValueText.format(value))
                        && !ValueText.parse(text, Type.TIMESTAMP)
                                .equals(ValueText.parse(ValueText.format(value), Type.TIMESTAMP));
            }
            return canRound(type) && !isSame(value, ValueText.parseIntoUtc(text, type.unconstrained()));
        } catch (SqlException _) {
            return true;
        }
    }

    /** Whether the text of another value could be read as this one too. */
    static boolean isLossy(String text, Object value, Type type) {
        return isRounded(text, value, type)
                || switch (type.kind()) {
                    case SMALLINT, INT, BIGINT -> !value.toString().equals(text.stripTrailing());
                    case REAL, DOUBLE -> !isSameNumber(text, ValueText.format(value));
                    case TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                        BELOW_MICROS.matcher(text).find();
                    case TIME ->
                        BELOW_MICROS.matcher(text).find()
                                || DAY.matcher(text).lookingAt()
                                || !value.equals(ValueText.parse(text, type));
                    default -> false;
                };
    }

    /** Whether this is the one way in which the value is written. */
    static boolean isUsualSpelling(String text, Object value, Type type) {
        return switch (type.kind()) {
            case CHAR -> !text.endsWith(" ");
            case NUMERIC ->
                type.precision() == Type.UNCONSTRAINED
                        ? text.equals(((BigDecimal) value).stripTrailingZeros().toPlainString())
                        : text.equals(ValueText.format(value));
            default -> text.equals(ValueText.format(value));
        };
    }

    /** For a text that is padded to its column's width. A {@code CHAR(32)} has no room for a UUID's dashes in any row. */
    static boolean isUsualPaddedSpelling(String text, Object value, Type type) {
        return isUsualSpelling(text.stripTrailing(), value, type)
                || (type.kind() == Type.Kind.UUID
                        && text.equals(ValueText.format(value).replace("-", "")));
    }

    private static boolean isSameNumber(String one, String other) {
        try {
            return new BigDecimal(one.strip()).compareTo(new BigDecimal(other)) == 0;
        } catch (NumberFormatException _) {
            // NaN or an infinity.
            return one.equals(other);
        }
    }

    private static boolean isSame(Object one, Object other) {
        return one.equals(other) || Arrays.equals(KeyCodec.encode(List.of(one)), KeyCodec.encode(List.of(other)));
    }
}
