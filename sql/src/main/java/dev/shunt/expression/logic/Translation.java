package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Formula.Atom;
import dev.shunt.expression.logic.Formula.Outcomes;
import dev.shunt.expression.logic.Formula.Variable;
import dev.shunt.value.Values;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * States three-valued facts about normalized expressions as two-valued formulas. Each formula is exact once its
 * variables have the values that a row gives them, which is what makes it safe to negate.
 */
record Translation(IntPredicate columnNeverNull, Effort effort) {
    private interface Property {
        Formula of(Expression value);
    }

    /** The condition has this truth value, and so is not NULL. */
    Formula is(Expression condition, boolean wanted) {
        effort.spend(1);
        if (condition instanceof Constant constant) {
            return Formula.of(Boolean.valueOf(wanted).equals(constant.value()));
        }
        if (!(condition instanceof Call call)) {
            return opaque(condition, wanted);
        }
        return switch (call.function()) {
            case AND -> each(wanted, call.arguments(), operand -> is(operand, wanted));
            case OR -> each(!wanted, call.arguments(), operand -> is(operand, wanted));
            case NOT -> is(call.argument(0), !wanted);
            case IS_NULL -> orOpposite(isNull(call.argument(0)), wanted);
            case NOT_DISTINCT ->
                orOpposite(
                        Formula.any(
                                each(true, call.arguments(), this::isNull),
                                compare(call.argument(0), Outcomes.EQUAL, call.argument(1))),
                        wanted);
            case IN ->
                each(
                        !wanted,
                        call.arguments().subList(1, call.arguments().size()),
                        item -> compare(call.argument(0), wanted ? Outcomes.EQUAL : Outcomes.EQUAL.complement(), item));
            case EQUAL -> compare(call, Outcomes.EQUAL, wanted);
            case NOT_EQUAL -> compare(call, Outcomes.EQUAL, !wanted);
            case LESS -> compare(call, Outcomes.LESS, wanted);
            case LESS_OR_EQUAL -> compare(call, Outcomes.GREATER, !wanted);
            case CASE, COALESCE -> ofChosen(call, chosen -> is(chosen, wanted));
            default -> opaque(call, wanted);
        };
    }

    private Formula opaque(Expression condition, boolean wanted) {
        return Formula.all(
                isNull(condition).negate(), orOpposite(Formula.positive(new Variable.ValueOf(condition)), wanted));
    }

    private Formula compare(Call comparison, Outcomes outcomes, boolean wanted) {
        return compare(comparison.argument(0), wanted ? outcomes : outcomes.complement(), comparison.argument(1));
    }

    /** Neither is NULL, and they compare with one of these outcomes. */
    private Formula compare(Expression left, Outcomes outcomes, Expression right) {
        effort.spend(1);
        if (ExpressionOrder.compare(left, right) > 0) {
            return compare(/* left= */ right, outcomes.mirror(), /* right= */ left);
        }
        if (Facts.isNull(left) || Facts.isNull(right)) {
            return Formula.FALSE;
        }
        if (left.equals(right)) {
            return Formula.all(isNull(left).negate(), Formula.of(outcomes.equal()));
        }
        if (right instanceof Constant bound) {
            return compareWithConstant(left, outcomes, bound);
        }
        return Formula.all(
                isNull(left).negate(),
                isNull(right).negate(),
                new Atom(new Variable.OrderOf(left, right), outcomes, 0L));
    }

    private Formula compareWithConstant(Expression term, Outcomes outcomes, Constant bound) {
        if (term instanceof Constant constant) {
            return Formula.of(outcomes.accept(Values.compare(constant.value(), bound.value())));
        }
        if (bound.value() instanceof Boolean truth) {
            return Formula.any(
                    outcomes.accept(Boolean.compare(true, truth)) ? is(term, true) : Formula.FALSE,
                    outcomes.accept(Boolean.compare(false, truth)) ? is(term, false) : Formula.FALSE);
        }
        if (term instanceof Call call && chooses(call)) {
            return ofChosen(call, chosen -> compare(chosen, outcomes, bound));
        }
        return Formula.all(isNull(term).negate(), new Atom(new Variable.ValueOf(term), outcomes, bound.value()));
    }

    private Formula isNull(Expression term) {
        effort.spend(1);
        if (Facts.isNull(term) || Facts.neverNull(term, columnNeverNull)) {
            return Formula.of(Facts.isNull(term));
        }
        Formula byItself = Formula.positive(new Variable.NullIn(term));
        if (!(term instanceof Call call)) {
            return byItself;
        }
        return switch (call.function()) {
            case AND, OR, IN -> Formula.any(is(call, true), is(call, false)).negate();
            case CASE, COALESCE -> ofChosen(call, this::isNull);
            case GREATEST, LEAST -> each(true, call.arguments(), this::isNull);
            case NULLIF ->
                Formula.any(isNull(call.argument(0)), compare(call.argument(0), Outcomes.EQUAL, call.argument(1)));
            default ->
                Formula.any(
                        call.function().propagatesNull() ? each(false, call.arguments(), this::isNull) : Formula.FALSE,
                        Facts.nullOnlyByArguments(call) ? Formula.FALSE : byItself);
        };
    }

    /** The argument that a CASE or COALESCE returns has the property. */
    private Formula ofChosen(Call call, Property property) {
        List<Expression> results = Facts.alternatives(call);
        Formula later = property.of(results.getLast());
        for (int i = results.size() - 2; i >= 0; i--) {
            Formula taken = call.function() == Function.CASE
                    ? is(call.argument(2 * i), true)
                    : isNull(results.get(i)).negate();
            // The guard is used twice, so nested choices double in size.
            effort.spend(Formula.atoms(taken).size());
            later = Formula.any(Formula.all(taken, property.of(results.get(i))), Formula.all(taken.negate(), later));
        }
        return later;
    }

    private static boolean chooses(Call call) {
        return call.function() == Function.CASE || call.function() == Function.COALESCE;
    }

    private static Formula each(boolean all, List<Expression> operands, Property property) {
        return Formula.join(all, operands.stream().map(property::of).toList());
    }

    private static Formula orOpposite(Formula formula, boolean asItIs) {
        return asItIs ? formula : formula.negate();
    }
}
