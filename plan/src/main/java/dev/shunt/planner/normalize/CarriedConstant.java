package dev.shunt.planner.normalize;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import java.util.Optional;

/**
 * A constant that has come through outer joins, and so is itself or NULL. Groups then need only know which of the two it
 * is, and keep their state when the constant changes.
 *
 * @param isPresent TRUE for the rows that have it, and NULL for the others
 */
record CarriedConstant(Term.Literal value, Term isPresent) {
    static Optional<CarriedConstant> of(Term term) {
        Term value = term;
        while (value instanceof Term.Call choice
                && choice.function() == Function.CASE
                && choice.arguments().size() == 3
                && Terms.isNull(choice.argument(2))
                && Terms.leaves(choice.argument(0)).stream().allMatch(CarriedConstant::saysWhetherMatched)) {
            value = choice.argument(1);
        }
        return value instanceof Term.Literal literal && !Terms.isNull(literal) && !literal.equals(Terms.TRUE)
                ? Optional.of(
                        new CarriedConstant(literal, TermLogic.normalize(Terms.when(Terms.present(term), Terms.TRUE))))
                : Optional.empty();
    }

    private static boolean saysWhetherMatched(Term term) {
        return term.equals(Terms.TRUE)
                || (term instanceof Term.Leaf leaf
                        && leaf.attribute() instanceof Attribute.Passed passed
                        && saysWhetherMatched(passed.term()));
    }
}
