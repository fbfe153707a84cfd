package dev.shunt.expression;

import dev.shunt.value.Gregorian;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * A <em>span</em> is one BIGINT that covers a range of numbers or times. Joins on ranges sort both sides by it. See journal/range-joins.md.
 *
 * <p>Each value has a <em>point</em>, and a greater value never has a lesser one. A span is the point of the range's start, under the number
 * of bits in the range's length, which is its <em>class</em>. It reaches as far as the longest range of its class would: less than twice too far.
 * So within one class, the spans that meet a given one are neighbours. They are stored, so none of this may change.
 */
public final class Spans {
    private static final int POINT_BITS = 57;
    private static final long LAST_POINT = (1L << POINT_BITS) - 1;

    /** Beyond this in either direction, 256 integers or microseconds share a point. */
    private static final long EXACT = 1L << (POINT_BITS - 2);

    /** How many points lie between two whole NUMERICs or doubles. */
    private static final double FRACTIONS = 1 << 20;

    private Spans() {}

    /** Ranges of kinds for which this is equal have points on one scale. Empty for a kind that has none. */
    public static Optional<Type.Kind> scaleOf(Type.Kind kind) {
        if (kind == Type.Kind.DATE || kind == Type.Kind.TIMESTAMP || kind == Type.Kind.TIMESTAMPTZ) {
            return Optional.of(Type.Kind.TIMESTAMP);
        }
        return kind == Type.Kind.NUMERIC || kind == Type.Kind.DOUBLE
                ? Optional.of(Type.Kind.DOUBLE)
                : Optional.of(Type.Kind.BIGINT).filter(_ -> kind.integral());
    }

    public static int classOf(long span) {
        return (int) (span >>> POINT_BITS);
    }

    /** The first point that it covers. */
    public static long start(long span) {
        return span & LAST_POINT;
    }

    /** The last. */
    public static long end(long span) {
        return Math.min(LAST_POINT, start(span) + reach(classOf(span)));
    }

    public static boolean meet(long one, long other) {
        return start(one) <= end(other) && start(other) <= end(one);
    }

    /** The least span of a class that reaches a point. */
    public static long firstReaching(int spanClass, long point) {
        return of(spanClass, Math.max(0, point - reach(spanClass)));
    }

    /** That of a class which starts at a point. */
    public static long of(int spanClass, long point) {
        return (long) spanClass << POINT_BITS | point;
    }

    private static long reach(int spanClass) {
        return (1L << spanClass) - 1;
    }

    /** A range that ends before it starts is taken for its start alone. */
    private static long between(long start, long end) {
        return of(Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, end - start)), start);
    }

    static Expression typed(Typing typing, List<Expression> arguments) {
        return new Expression.Call(Function.SPAN, typing.known(arguments), Type.BIGINT);
    }

    /** The arguments are a start and an end, where NULL is no bound. */
    static Object evaluate(Object[] bounds) {
        return between(bounds[0] == null ? 0 : pointOf(bounds[0]), bounds[1] == null ? LAST_POINT : pointOf(bounds[1]));
    }

    private static long pointOf(Object value) {
        return switch (value) {
            case BigDecimal numeric -> pointOfReal(numeric.doubleValue());
            case Double real -> pointOfReal(real);
            default -> {
                LongForm form = LongForm.of(value);
                yield pointOf(form, form.toLong(value));
            }
        };
    }

    /** NaN is the greatest double. */
    private static long pointOfReal(double real) {
        return Double.isNaN(real) ? LAST_POINT : pointOfLong((long) Math.floor(real * FRACTIONS));
    }

    private static long pointOf(LongForm form, long bits) {
        long mostDays = Long.MAX_VALUE / Gregorian.MICROS_PER_DAY;
        return pointOfLong(
                form == LongForm.DATE ? Math.clamp(bits, -mostDays, mostDays) * Gregorian.MICROS_PER_DAY : bits);
    }

    private static long pointOfLong(long value) {
        long exact = Math.clamp(value, -EXACT, EXACT);
        return 2 * EXACT + exact + ((value - exact) >> 8);
    }

    static Kernel kernel(KernelOperands o) {
        if (scaleOf(o.kind(0)).equals(Optional.of(Type.Kind.DOUBLE))) {
            return null;
        }
        return o.binary((first, second, size) -> {
            if (!(Vectors.longsOf(first) instanceof Vector.Longs starts
                    && Vectors.longsOf(second) instanceof Vector.Longs ends)) {
                return null;
            }
            var spans = new long[size];
            for (int row = 0; row < size; row++) {
                spans[row] = between(
                        starts.isNull(row) ? 0 : pointOf(starts.form(), starts.values()[row]),
                        ends.isNull(row) ? LAST_POINT : pointOf(ends.form(), ends.values()[row]));
            }
            return new Vector.Longs(LongForm.INTEGER, spans, null);
        });
    }

    static Kernel meetKernel(KernelOperands o) {
        return o.binary((first, second, size) -> {
            if (!(Vectors.longsOf(first) instanceof Vector.Longs one
                    && Vectors.longsOf(second) instanceof Vector.Longs other)) {
                return null;
            }
            var truths = new long[size];
            boolean[] nulls = one.nulls() == null && other.nulls() == null ? null : new boolean[size];
            for (int row = 0; row < size; row++) {
                truths[row] = meet(one.values()[row], other.values()[row]) ? 1 : 0;
                if (nulls != null) {
                    nulls[row] = one.isNull(row) || other.isNull(row);
                }
            }
            return new Vector.Longs(LongForm.BOOLEAN, truths, nulls);
        });
    }
}
