package dev.shunt.value;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A number such as {@code 1e-16000} takes a few bytes until it is printed, and an array or a JSONB can hold a million. */
public final class LongNumbers {
    private static final int ORDINARY_DIGITS = 64;
    private static final int MOST_PRINTED_DIGITS = 16 << 20;

    private LongNumbers() {}

    /** Call it before printing the value. Rows are printed for clients outside any supervision, so there is a fixed limit too. */
    public static void reserveToPrint(Object value) {
        long digits = digitsIn(value);
        if (digits > MOST_PRINTED_DIGITS) {
            throw Supervision.refusal(new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "the long numbers of one value may have " + MOST_PRINTED_DIGITS + " digits once written out"));
        }
        Supervision.reserveText(digits);
    }

    /** Call it before writing out the zeros that the number's exponent stands for. */
    static void reserveToExpand(BigDecimal number) {
        if (number.scale() < -ORDINARY_DIGITS) {
            Supervision.reserve(-(long) number.scale());
        }
    }

    /** One frame for each level, as in printing. */
    private static long digitsIn(Object value) {
        if (value instanceof BigDecimal number) {
            int digits = Math.max(number.precision(), number.scale());
            return digits > ORDINARY_DIGITS ? digits : 0;
        }
        long digits = 0;
        for (Object part : partsOf(value)) {
            digits += digitsIn(part);
        }
        return digits;
    }

    private static Collection<?> partsOf(Object value) {
        return switch (value) {
            case ArrayValue array -> array.elements();
            case Jsonb json -> Collections.singleton(json.node());
            case List<?> nodes -> nodes;
            case Map<?, ?> members -> members.values();
            case null, default -> List.of();
        };
    }
}
