package dev.shunt.planner.normalize;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Attribute.Measure;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.TotalLimits;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Decides which expressions need watching. It knows more than {@link Facts} does: a group has at least one row, and counts and sums of INTs are within their {@link TotalLimits}.
 */
public final class Risks {
    private static final Set<Type.Kind> PRINTED_BRIEFLY =
            EnumSet.of(Type.Kind.BOOLEAN, Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.UUID);
    private static final Set<Function> JOINING =
            EnumSet.of(Function.CAST, Function.COALESCE, Function.CONCATENATE, Function.CONCAT);
    // Their product is far below the limit of a text.
    private static final int LONGEST_SHORT_TEXT = 1_000;
    private static final int MOST_SHORT_PARTS = 1_000;

    private final Map<Term, Integer> numbers = new HashMap<>();

    private Risks() {}

    /** What the views above compute is not counted, since they are watched themselves. */
    static boolean canFail(Expression expression, Draft input) {
        if (usesRisky(expression, input.risky())) {
            return true;
        }
        if (!Facts.canFail(expression)) {
            return false;
        }
        var risks = new Risks();
        return Facts.canFail(Expressions.substitute(
                expression, input.columns().stream().map(risks::standIn).toList()));
    }

    static boolean canFail(Term term) {
        return Facts.canFail(Terms.toExpression(term, new Risks()::bounded));
    }

    /** Whether some part of it can be too long. That stops whatever computes it, and does not count as a failure. */
    public static boolean canOutgrowLimit(Term term) {
        return term instanceof Term.Call call
                && ((call.function().descriptor().canOutgrowLimit() && !isShort(call))
                        || call.arguments().stream().anyMatch(Risks::canOutgrowLimit));
    }

    /** Whether it is printed in a few characters for each of its parts, as a surrogate key of integers and times is. */
    private static boolean isShort(Term term) {
        Type.Kind kind = term.type().kind();
        if (kind.integral() || PRINTED_BRIEFLY.contains(kind)) {
            return true;
        }
        return switch (term) {
            case Term.Leaf _ -> false;
            case Term.Literal literal ->
                literal.constant().value() instanceof String text && text.length() <= LONGEST_SHORT_TEXT;
            case Term.Call call ->
                call.function() == Function.MD5
                        || (call.type().equals(Type.TEXT)
                                && call.size() <= MOST_SHORT_PARTS
                                && JOINING.contains(call.function())
                                && call.arguments().stream().allMatch(Risks::isShort));
        };
    }

    /** Whether all that can fail in it is taking text out of a JSON. */
    static boolean failsOnlyInJson(Term term) {
        return !canFail(withoutJson(term)) && canFail(term);
    }

    private static Term withoutJson(Term term) {
        if (!(term instanceof Term.Call call)) {
            return term;
        }
        List<Term> arguments = call.arguments().stream().map(Risks::withoutJson).toList();
        return call.function() == Function.JSON_CHILD_TEXT || call.function() == Function.JSON_PATH_TEXT
                ? Terms.call(Function.CONCAT, Type.TEXT, arguments)
                : Terms.call(call.function(), call.type(), arguments);
    }

    /** As {@link #canFail}, knowing nothing of the columns' values. */
    static boolean mayFail(Expression expression, List<Boolean> risky) {
        return usesRisky(expression, risky) || Facts.canFail(expression);
    }

    private static boolean usesRisky(Expression expression, List<Boolean> risky) {
        return Expressions.columns(expression).stream().anyMatch(risky::get);
    }

    /**
     * A term that fails for the same rows, without what cannot. So {@code ROUND(a / b, 2)} and {@code 100 * c / b} share a
     * check.
     */
    static Term culprit(Term term) {
        // Other functions may leave an argument unevaluated.
        if (!(term instanceof Term.Call call)
                || !call.function().propagatesNull()
                || call.arguments().stream().anyMatch(Terms::isNull)) {
            return term;
        }
        var risks = new Risks();
        List<Term> failing = call.arguments().stream()
                .filter(argument -> Facts.canFail(Terms.toExpression(argument, risks::bounded)))
                .toList();
        var ownStep = new Expression.Call(
                call.function(), call.arguments().stream().map(risks::standIn).toList(), call.type());
        if (failing.size() == 1 && !Facts.canFail(ownStep)) {
            return culprit(failing.getFirst());
        }
        // A NUMERIC quotient cannot overflow, but NULL may be divided by zero.
        boolean onlyDivisorMatters = failing.isEmpty()
                && call.function() == Function.DIVIDE
                && call.type().kind() == Type.Kind.NUMERIC
                && TermLogic.neverNull(call.argument(0));
        return onlyDivisorMatters
                ? Terms.call(
                        Function.DIVIDE, call.type(), Terms.literal(BigDecimal.ONE, Type.NUMERIC), call.argument(1))
                : term;
    }

    /** Whether the term is either NULL or at least 1. */
    static boolean isPositive(Term term) {
        if (term instanceof Term.Call call) {
            return call.function() == Function.CAST && call.type().equals(Type.NUMERIC) && isPositive(call.argument(0));
        }
        return term instanceof Term.Leaf leaf
                && switch (leaf.attribute()) {
                    case Attribute.Slot _, Attribute.Choice _, Attribute.WindowResult _ -> false;
                    case Attribute.Rank _ -> true;
                    case Attribute.Passed passed -> isPositive(passed.term());
                    case Measure measure ->
                        measure.kind() == Measure.Kind.COUNT
                                ? measure.argument().equals(Terms.TRUE)
                                        && leaf.instance().atom() instanceof Atom.Group group
                                        && !group.global()
                                : measure.kind() != Measure.Kind.TOTAL
                                        && measure.kind() != Measure.Kind.PERCENTILE
                                        && isPositive(measure.argument());
                };
    }

    private static OptionalInt digits(Term term) {
        if (!(term instanceof Term.Leaf leaf)) {
            return OptionalInt.empty();
        }
        return switch (leaf.attribute()) {
            case Attribute.Slot _, Attribute.Choice _, Attribute.WindowResult _ -> OptionalInt.empty();
            case Attribute.Rank _ ->
                TotalLimits.countsStoredRows(((Atom.Ranked) leaf.instance().atom()).input())
                        ? OptionalInt.of(TotalLimits.COUNT_DIGITS)
                        : OptionalInt.empty();
            case Attribute.Passed passed -> digits(passed.term());
            case Measure measure ->
                switch (measure.kind()) {
                    case COUNT, SUM, TOTAL -> TotalLimits.digits(measure);
                    case MIN, MAX, PERCENTILE -> digits(measure.argument());
                };
        };
    }

    /** An expression that cannot fail, and that takes at least the values that the term does. */
    private Expression standIn(Term term) {
        Expression whole = Terms.toExpression(term, this::bounded);
        return Facts.canFail(whole) ? column(term, term.type()) : whole;
    }

    private Expression bounded(Term.Leaf leaf) {
        Expression value = column(leaf, leaf.type());
        OptionalInt digits = digits(leaf);
        if (digits.isPresent()) {
            Expression small = column(leaf, new Type(Type.Kind.NUMERIC, digits.getAsInt(), 0));
            value = new Expression.Call(Function.CAST, List.of(small), leaf.type());
        }
        if (isPositive(leaf)) {
            Expression one = leaf.type().kind().integral()
                    ? Expression.ONE
                    : new Expression.Constant(BigDecimal.ONE, Type.NUMERIC);
            value = new Expression.Call(Function.GREATEST, List.of(value, one), leaf.type());
        }
        return value;
    }

    private Expression column(Term term, Type type) {
        numbers.putIfAbsent(term, numbers.size());
        return new Expression.Column(numbers.get(term), type);
    }
}
