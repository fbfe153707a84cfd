package dev.shunt.planner.layout;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.Spans;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.normalize.Risks;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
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
    /** These fail only if an argument does. */
    private static final Set<Function> TESTS = EnumSet.of(
            Function.AND, Function.OR, Function.NOT, Function.IS_NULL, Function.LESS, Function.LESS_OR_EQUAL);

    /** {@code low} is at most {@code high}, or if it {@code isOpen}, one of them may be NULL instead. */
    private record Bound(Term low, Term high, boolean isOpen) {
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
                .max(Comparator.comparing(Range::hasAPoint))
                .map(range -> new JoinSpans(
                        left.restate().apply(span(range.fromLeft, range.fromRight)),
                        right.restate().apply(span(range.fromRight, range.fromLeft))));
    }

    /** Whether a join could seek by it. */
    static boolean isBound(Term conjunct) {
        return boundOf(conjunct).isPresent();
    }

    /** A condition that holds wherever a FAILURE_OF is not NULL. If that is of tests whose operands can fail, it reads only those. */
    static Term neededFor(Term failure) {
        var culprits = new LinkedHashSet<Term>();
        if (failure instanceof Term.Call call && call.function() == Function.FAILURE_OF) {
            addCulprits(call.argument(0), culprits);
        }
        List<Term> tests = culprits.stream()
                .map(value -> Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, value)))
                .toList();
        return tests.isEmpty()
                ? Terms.present(failure)
                : tests.size() == 1 ? tests.getFirst() : Terms.call(Function.OR, Type.BOOLEAN, tests);
    }

    private static void addCulprits(Term value, Set<Term> culprits) {
        if (value instanceof Term.Call call && TESTS.contains(call.function())) {
            call.arguments().forEach(argument -> addCulprits(argument, culprits));
        } else if (Facts.canFail(Terms.toExpression(value, leaf -> new Expression.Column(0, leaf.type())))
                || Risks.canOutgrowLimit(value)) {
            culprits.add(value);
        }
    }

    Term of(int side) {
        return side == Port.LEFT ? left : right;
    }

    /** NULL where the row can match nothing, which would otherwise cover all points. */
    private static Term span(Bound starting, Bound ending) {
        return Terms.when(
                Terms.and(List.of(
                        starting.isOpen ? Terms.TRUE : Terms.present(starting.low),
                        ending.isOpen ? Terms.TRUE : Terms.present(ending.high))),
                Terms.call(Function.SPAN, Type.BIGINT, starting.low, ending.high));
    }

    private static Optional<Bound> boundOf(Term conjunct) {
        List<Term> options = conjunct instanceof Term.Call call && call.function() == Function.OR
                ? call.arguments()
                : List.of(conjunct);
        for (Term option : options) {
            if (option instanceof Term.Call test
                    && (test.function() == Function.LESS || test.function() == Function.LESS_OR_EQUAL)
                    && test.arguments().stream().allMatch(JoinSpans::canBeStored)
                    && TypeFacts.family(test.argument(0).type())
                            == TypeFacts.family(test.argument(1).type())
                    && options.stream()
                            .allMatch(other -> other.equals(test) || saysOneIsNull(other, test.arguments()))) {
                return Optional.of(new Bound(test.argument(0), test.argument(1), options.size() > 1));
            }
        }
        return Optional.empty();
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
