package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A total of some rows, as a plainer total of some groups. A test on the keys passes or fails each group whole, so the
 * groups need no accumulator for it.
 *
 * @param filter conjuncts over the groups
 */
public record Pivot(List<Term> filter, Cell cell) {
    static Pivot none(Cell cell) {
        return new Pivot(List.of(), cell);
    }

    static Pivot of(Cell cell, Atom.Group group) {
        return of(cell, conjunct -> overKeys(conjunct, group));
    }

    /** {@code overKeys} restates a conjunct over the groups, if their keys decide it. */
    public static Pivot of(Cell cell, java.util.function.Function<Term, Optional<Term>> overKeys) {
        if (!cell.isTotal()
                || !cell.levels().isEmpty()
                || !(cell.argument() instanceof Term.Call choice)
                || choice.function() != Function.CASE
                || choice.arguments().size() != 3
                || !Terms.isNull(choice.argument(2))) {
            return none(cell);
        }
        var onKeys = new ArrayList<Term>();
        var onRows = new ArrayList<Term>();
        for (Term conjunct : Terms.conjuncts(choice.argument(0))) {
            overKeys.apply(conjunct).ifPresentOrElse(onKeys::add, () -> onRows.add(conjunct));
        }
        Term value = Terms.when(Terms.and(onRows), choice.argument(1));
        return onKeys.isEmpty() ? none(cell) : new Pivot(onKeys, new Cell(cell.kind(), value, List.of(), cell.route()));
    }

    private static Optional<Term> overKeys(Term conjunct, Atom.Group group) {
        return group.restate(conjunct)
                .filter(restated -> Terms.leaves(restated).stream()
                        .allMatch(leaf -> group.keys().contains(((Attribute.Passed) leaf.attribute()).term())));
    }
}
