package dev.shunt.value;

import java.math.BigDecimal;

/** The order of values, and the limits that a type puts on them. */
public final class Values {
    private Values() {}

    /** Compares two values of one class, neither NULL. Text is in the C collation, and NaN is the greatest double. */
    public static int compare(Object left, Object right) {
        if (left instanceof Long integer) {
            return Long.compare(integer, (Long) right);
        } else if (left instanceof String text) {
            return compareText(text, (String) right);
        } else if (left instanceof BigDecimal numeric) {
            return numeric.compareTo((BigDecimal) right);
        } else if (left instanceof Date date) {
            return Integer.compare(date.days(), ((Date) right).days());
        } else if (left instanceof Timestamp timestamp) {
            return Long.compare(timestamp.micros(), ((Timestamp) right).micros());
        } else if (left instanceof Boolean truth) {
            return Boolean.compare(truth, (Boolean) right);
        } else if (left instanceof Double real) {
            // Adding zero turns -0 into 0.
            return Double.compare(real + 0.0, (Double) right + 0.0);
        }
        return left instanceof Datum datum
                ? datum.compareWith((Datum) right)
                : compareIntervals((Interval) left, (Interval) right);
    }

    /** Of two equal values, such as 1.0 and 1.00, the one to show, whichever came first. Both may be NULL. */
    public static Object shownOf(Object first, Object second) {
        return first == null || first.equals(second) || ValueText.format(first).compareTo(ValueText.format(second)) <= 0
                ? first
                : second;
    }

    /** Fails if an integer type cannot hold the value. */
    public static long fit(long value, Type.Kind kind) {
        if ((kind == Type.Kind.INT && value != (int) value) || (kind == Type.Kind.SMALLINT && value != (short) value)) {
            throw outOfRange(kind);
        }
        return value;
    }

    /** As in an assignment, only spaces may be cut off. */
    public static String fit(String text, Type type) {
        String kept = truncate(text, type);
        for (int i = kept.length(); i < text.length(); i++) {
            if (text.charAt(i) != ' ') {
                throw new SqlException(SqlState.STRING_TOO_LONG, "value too long for type " + type.sqlName());
            }
        }
        return kept;
    }

    /** As in an explicit cast, anything may be cut off. */
    public static String truncate(String text, Type type) {
        int limit = type.precision();
        if (limit == Type.UNCONSTRAINED || text.length() <= limit || text.codePointCount(0, text.length()) <= limit) {
            return text;
        }
        return text.substring(0, text.offsetByCodePoints(0, limit));
    }

    public static SqlException outOfRange(Type.Kind kind) {
        return new SqlException(SqlState.NUMERIC_OUT_OF_RANGE, Type.of(kind).sqlName() + " out of range");
    }

    private static int compareText(String left, String right) {
        int shared = Math.min(left.length(), right.length());
        for (int i = 0; i < shared; i++) {
            if (left.charAt(i) != right.charAt(i)) {
                // UTF-8 sorts by code point, and UTF-16 does not.
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    private static int compareIntervals(Interval left, Interval right) {
        int byDays = Long.compare(left.wholeDays(), right.wholeDays());
        return byDays != 0 ? byDays : Long.compare(left.microsOfDay(), right.microsOfDay());
    }
}
