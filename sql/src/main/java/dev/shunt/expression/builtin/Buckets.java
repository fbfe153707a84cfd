package dev.shunt.expression.builtin;

import dev.shunt.value.Numerics;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Values;
import java.math.BigDecimal;

/** {@code width_bucket}: which of so many equal parts of a range holds a value. Outside it, 0 or one more than there are. */
public final class Buckets {
    private Buckets() {}

    public static long of(BigDecimal value, BigDecimal first, BigDecimal last, long count) {
        int direction = last.compareTo(first);
        require(count > 0 && direction != 0);
        if (direction * value.compareTo(first) < 0 || direction * value.compareTo(last) >= 0) {
            return direction * value.compareTo(first) < 0 ? 0 : Values.fit(count + 1, Kind.INT);
        }
        return Numerics.wholeQuotient(value.subtract(first).multiply(BigDecimal.valueOf(count)), last.subtract(first))
                        .longValue()
                + 1;
    }

    public static long of(double value, double first, double last, long count) {
        require(count > 0 && first != last && Double.isFinite(first) && Double.isFinite(last) && !Double.isNaN(value));
        if (first < last ? value < first : value > first) {
            return 0;
        }
        boolean beyond = first < last ? value >= last : value <= last;
        return beyond
                ? Values.fit(count + 1, Kind.INT)
                : (long) ((double) count * (value - first) / (last - first) + 1);
    }

    private static void require(boolean valid) {
        if (!valid) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
                    "width_bucket needs a positive count, and two finite bounds that differ");
        }
    }
}
