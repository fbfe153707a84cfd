package dev.shunt.value;

import java.math.BigDecimal;

/** A number such as {@code 1e-16000} takes a few bytes until it is printed, and an array or a JSONB can hold a million. */
public final class LongNumbers {
    static final int ORDINARY_DIGITS = 64;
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

    private static long digitsIn(Object value) {
        if (value instanceof ArrayValue array) {
            return array.elements().stream().mapToLong(LongNumbers::digitsIn).sum();
        }
        long[] sum = {0};
        (value instanceof Jsonb json ? json : new Jsonb(value)).walk(node -> {
            int digits = node instanceof BigDecimal number ? Math.max(number.precision(), number.scale()) : 0;
            sum[0] += digits > ORDINARY_DIGITS ? digits : 0;
        });
        return sum[0];
    }
}
