package dev.shunt.planner.layout;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.Spans;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Gregorian;
import dev.shunt.value.Interval;
import dev.shunt.value.Type;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * For a join on a range, the {@link Spans} by which its two indexes are sorted after the key. Such a join has a value of each side
 * that must not exceed one of the other. {@code t BETWEEN since AND until} is that, with {@code t} for both values of its side.
 *
 * <p>Safety: a side's span starts at its lesser value, and reaches its greater. So the spans of rows that match do meet, and the join may
 * test that besides its own condition.
 *
 * @param left over that side's own rows
 */
record JoinSpans(Term left, Term right) {
    /** So many are sure to fit a long as microseconds. */
    private static final long MOST_DAYS = 1_000_000;

    private static final Set<Type.Kind> MOMENTS =
            EnumSet.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);

    /** {@code low} is at most {@code high}, unless one of them is NULL. Each side's row also passes a condition of its own. */
    private record Bound(Term low, Term high, Term ofLow, Term ofHigh) {
        boolean isOpen() {
            return !ofHigh.equals(Terms.present(high)) || !ofLow.equals(Terms.present(low));
        }

        Optional<Type.Kind> scale() {
            return Spans.scaleOf(low.type().kind());
        }

        boolean leadsFrom(Operand lower, Operand higher) {
            return lower.covers(low) && higher.covers(high);
        }
    }

    private record Range(Bound fromLeft, Bound fromRight) {
        boolean hasAPoint() {
            return fromLeft.low.equals(fromRight.high) || fromRight.low.equals(fromLeft.high);
        }

        /** As that of a row's validity is, which is likely to be shorter than any other. */
        boolean isOpen() {
            return fromLeft.isOpen() || fromRight.isOpen();
        }
    }

    static Optional<JoinSpans> of(List<Term> conjuncts, Operand left, Operand right) {
        List<Bound> bounds = conjuncts.stream()
                .flatMap(conjunct -> boundOf(conjunct).stream())
                .toList();
        return bounds.stream()
                .filter(first -> first.leadsFrom(left, right))
                .flatMap(first -> bounds.stream()
                        .filter(second ->
                                second.leadsFrom(right, left) && second.scale().equals(first.scale()))
                        .map(second -> new Range(first, second)))
                .max(Comparator.comparing(Range::hasAPoint).thenComparing(Range::isOpen))
                .or(() -> bounds.stream()
                        .flatMap(bound -> ofCheck(bound, left, right).stream())
                        .findFirst())
                .map(range -> new JoinSpans(
                        left.restate().apply(span(range.fromLeft, range.fromRight)),
                        right.restate().apply(span(range.fromRight, range.fromLeft))));
    }

    /**
     * A bound that can fail is watched by a join of the failing rows, which has only the other bound. With no end to their range, the
     * opposite side is stored as the view's own join has it, and needs no second index.
     */
    private static Optional<Range> ofCheck(Bound bound, Operand left, Operand right) {
        boolean fromLeft = bound.leadsFrom(left, right);
        if (!fromLeft && !bound.leadsFrom(right, left)) {
            return Optional.empty();
        }
        Term none = Terms.literal(null, bound.low.type());
        Optional<Bound> opposite = Optional.empty();
        if (FailingSides.isOne((fromLeft ? left : right).rows())) {
            opposite = Optional.of(new Bound(bound.high, none, bound.ofHigh, Terms.TRUE));
        } else if (FailingSides.isOne((fromLeft ? right : left).rows())) {
            opposite = Optional.of(new Bound(none, bound.low, Terms.TRUE, bound.ofLow));
        }
        return opposite.map(other -> fromLeft ? new Range(bound, other) : new Range(other, bound));
    }

    /** Whether a join could seek by it. */
    static boolean isBound(Term conjunct) {
        return boundOf(conjunct).isPresent();
    }

    Term of(int side) {
        return side == Port.LEFT ? left : right;
    }

    /** NULL where the row can match nothing, which would otherwise cover all points. */
    private static Term span(Bound starting, Bound ending) {
        return Terms.when(
                Terms.and(List.of(starting.ofLow, ending.ofHigh)),
                Terms.call(Function.SPAN, Type.BIGINT, starting.low, ending.high));
    }

    private static Optional<Bound> boundOf(Term conjunct) {
        List<Term> options = conjunct instanceof Term.Call call && call.function() == Function.OR
                ? call.arguments()
                : List.of(conjunct);
        for (Term option : options) {
            if (option instanceof Term.Call test
                    && isLess(test)
                    && test.arguments().stream().allMatch(JoinSpans::canBeStored)
                    && TypeFacts.family(test.argument(0).type())
                            == TypeFacts.family(test.argument(1).type())
                    && options.stream()
                            .allMatch(other -> other.equals(test) || saysOneIsNull(other, test.arguments()))) {
                Term low = test.argument(0);
                Term high = test.argument(1);
                return Optional.of(
                        options.size() > 1
                                ? new Bound(low, high, Terms.TRUE, Terms.TRUE)
                                : new Bound(low, high, Terms.present(low), Terms.present(high)));
            }
        }
        return conjunct instanceof Term.Call test && isLess(test) ? ofDifference(test) : Optional.empty();
    }

    private static boolean isLess(Term.Call test) {
        return test.function() == Function.LESS || test.function() == Function.LESS_OR_EQUAL;
    }

    /** {@code later - earlier < gap} bounds the later by {@code earlier + gap}. A sum that overflows is NULL, and so no bound. */
    private static Optional<Bound> ofDifference(Term.Call test) {
        boolean isAtMost = test.argument(1) instanceof Term.Literal;
        if (!(test.argument(isAtMost ? 0 : 1) instanceof Term.Call difference
                && difference.function() == Function.SUBTRACT
                && MOMENTS.contains(difference.argument(0).type().kind())
                && difference.argument(0).type().kind()
                        == difference.argument(1).type().kind()
                && canBeStored(difference.argument(0))
                && canBeStored(difference.argument(1))
                && test.argument(isAtMost ? 1 : 0) instanceof Term.Literal gap)) {
            return Optional.empty();
        }
        Term later = difference.argument(0);
        Term earlier = difference.argument(1);
        return elapsed(gap.constant())
                .map(length -> Terms.from(
                        Calls.of(Function.ADD, new Expression.Column(0, earlier.type()), length), List.of(earlier)))
                .map(limit -> isAtMost
                        ? new Bound(later, limit, Terms.present(later), Terms.present(earlier))
                        : new Bound(limit, later, Terms.present(earlier), Terms.present(later)));
    }

    /** Intervals are compared with months of 30 days and days of 24 hours, but are not added so. */
    private static Optional<Expression> elapsed(Expression.Constant gap) {
        return switch (gap.value()) {
            case Interval length
            when Math.abs(length.wholeDays()) < MOST_DAYS ->
                Optional.of(new Expression.Constant(
                        new Interval(0, 0, length.wholeDays() * Gregorian.MICROS_PER_DAY + length.microsOfDay()),
                        Type.INTERVAL));
            case Long days
            when -MOST_DAYS < days && days < MOST_DAYS -> Optional.of(new Expression.Constant(days, Type.INT));
            case null, default -> Optional.empty();
        };
    }

    private static boolean canBeStored(Term value) {
        return Spans.scaleOf(value.type().kind()).isPresent()
                && !Terms.leaves(value).isEmpty()
                && !Terms.usesClock(value);
    }

    private static boolean saysOneIsNull(Term test, List<Term> values) {
        return test instanceof Term.Call call
                && call.function() == Function.IS_NULL
                && values.stream().anyMatch(value -> isNullIf(call.argument(0), value));
    }

    private static boolean isNullIf(Term missing, Term value) {
        return value.equals(missing)
                || (value instanceof Term.Call call
                        && call.function().propagatesNull()
                        && call.arguments().stream().anyMatch(argument -> isNullIf(missing, argument)));
    }
}
