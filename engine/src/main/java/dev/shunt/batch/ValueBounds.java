package dev.shunt.batch;

import dev.shunt.value.LongForm;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Limits on the values of some columns, all of which the rows that a reader wants obey. NULL obeys none. They only let a scan pass over
 * rows, so the reader must still filter what it gets.
 */
public record ValueBounds(List<Limit> limits) {
    public static final ValueBounds NONE = new ValueBounds(List.of());

    /**
     * {@code column < value} if it is an upper one, and {@code column > value} if not.
     *
     * @param value has a {@link LongForm}
     */
    public record Limit(int column, boolean upper, Object value, boolean inclusive) {
        public Limit {
            if (LongForm.of(value) == null) {
                throw new IllegalArgumentException("No long stands for " + value);
            }
        }

        /** The longs of a form that may obey it. They are all, if its value is of another kind. */
        public Span in(LongForm form) {
            LongForm own = LongForm.of(value);
            if (own == form) {
                return from(form.toLong(value), inclusive);
            }
            if (!isDecimal(own) || !isDecimal(form)) {
                return Span.ALL;
            }
            BigDecimal exact =
                    BigDecimal.valueOf(own.toLong(value), own.scale()).movePointRight(form.scale());
            BigDecimal inward = exact.setScale(0, upper ? RoundingMode.FLOOR : RoundingMode.CEILING);
            return inward.unscaledValue().bitLength() < Long.SIZE
                    ? from(inward.longValue(), inclusive || inward.compareTo(exact) != 0)
                    : Span.ALL;
        }

        private Span from(long edge, boolean included) {
            if (upper) {
                return new Span(Long.MIN_VALUE, included || edge == Long.MIN_VALUE ? edge : edge - 1);
            }
            return new Span(included || edge == Long.MAX_VALUE ? edge : edge + 1, Long.MAX_VALUE);
        }

        private static boolean isDecimal(LongForm form) {
            return form == LongForm.INTEGER || form.kind() == LongForm.Kind.NUMERIC;
        }

        /** Whether every value that obeys it obeys another. */
        private boolean implies(Limit other) {
            if (column != other.column || upper != other.upper || value.getClass() != other.value.getClass()) {
                return false;
            }
            int order = upper ? Values.compare(value, other.value) : Values.compare(other.value, value);
            return order < 0 || (order == 0 && (other.inclusive || !inclusive));
        }
    }

    /** The longs from one through another. */
    public record Span(long least, long greatest) {
        public static final Span ALL = new Span(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public boolean isEmpty() {
        return limits.isEmpty();
    }

    /** Those that hold for the rows that either reader wants. */
    public ValueBounds or(ValueBounds other) {
        var shared = new ArrayList<Limit>();
        limits.stream().filter(other::implies).forEach(shared::add);
        other.limits.stream()
                .filter(limit -> implies(limit) && !shared.contains(limit))
                .forEach(shared::add);
        return new ValueBounds(List.copyOf(shared));
    }

    private boolean implies(Limit limit) {
        return limits.stream().anyMatch(own -> own.implies(limit));
    }

    /** Those on some columns, which get other numbers. */
    public ValueBounds on(IntPredicate columns, IntUnaryOperator renumbering) {
        return isEmpty()
                ? this
                : new ValueBounds(limits.stream()
                        .filter(limit -> columns.test(limit.column))
                        .map(limit -> new Limit(
                                renumbering.applyAsInt(limit.column), limit.upper, limit.value, limit.inclusive))
                        .toList());
    }

    /** The first of so many rows that may obey them all, or else {@code size}. There must be a vector for each limit. */
    public int firstWithin(Vector[] ofLimit, int size) {
        var outside = new boolean[size];
        for (int index = 0; index < ofLimit.length; index++) {
            Vector.Longs longs = Vectors.longsOf(ofLimit[index]);
            Span span = longs == null ? null : limits.get(index).in(longs.form());
            for (int row = 0; row < size; row++) {
                outside[row] |= ofLimit[index].isNull(row)
                        || (span != null && (longs.values()[row] < span.least || longs.values()[row] > span.greatest));
            }
        }
        int first = 0;
        while (first < size && outside[first]) {
            first++;
        }
        return first;
    }
}
