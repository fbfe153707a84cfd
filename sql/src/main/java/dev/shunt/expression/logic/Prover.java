package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.function.IntPredicate;

/**
 * Proves relations between filters, which keep a row only if they are TRUE for it. False means "not proven".
 *
 * <p>Safety: the question becomes a two-valued {@link Formula} that any row refuting the claim would satisfy, and the
 * claim is proven only if the {@link Search} for such an assignment ends empty. What is not understood becomes a free
 * variable, which can only add assignments.
 */
public final class Prover {
    private Prover() {}

    public static boolean implies(Expression premise, Expression conclusion) {
        return implies(premise, conclusion, _ -> false);
    }

    /** Every row that passes the premise passes the conclusion. */
    public static boolean implies(Expression premise, Expression conclusion, IntPredicate columnNeverNull) {
        Expression given = Normalizer.simplify(premise);
        var open = new ArrayList<>(Expressions.conjuncts(Normalizer.simplify(conclusion)));
        open.removeAll(Expressions.conjuncts(given));
        return open.stream().allMatch(goal -> impossible(given, goal, false, columnNeverNull));
    }

    public static boolean equivalent(Expression first, Expression second) {
        return equivalent(first, second, _ -> false);
    }

    /** The same rows pass both. As values they may still differ, one being NULL where the other is FALSE. */
    public static boolean equivalent(Expression first, Expression second, IntPredicate columnNeverNull) {
        return implies(first, second, columnNeverNull) && implies(second, first, columnNeverNull);
    }

    public static boolean disjoint(Expression first, Expression second) {
        return disjoint(first, second, _ -> false);
    }

    /** No row passes both. */
    public static boolean disjoint(Expression first, Expression second, IntPredicate columnNeverNull) {
        return impossible(Normalizer.simplify(first), Normalizer.simplify(second), true, columnNeverNull);
    }

    private static boolean impossible(
            Expression passed, Expression other, boolean passesOther, IntPredicate neverNull) {
        var effort = new Effort();
        var translation = new Translation(neverNull, effort);
        try {
            Formula second = translation.is(other, true);
            Formula witness = Formula.all(passesOther ? second : second.negate(), translation.is(passed, true));
            return !new Search(effort).satisfiable(witness);
        } catch (Effort.Exhausted gaveUp) {
            return false;
        }
    }
}
