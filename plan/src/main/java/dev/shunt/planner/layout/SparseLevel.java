package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.Optional;

/**
 * The groups behind a {@code DISTINCT} with a {@code FILTER}, without the rows that it turns away. Those would be sorted only to give each
 * group one more row, for NULL.
 *
 * <p>Safety: the rows that go are all of the groups whose value is NULL, and those add nothing to the accumulator.
 */
final class SparseLevel {
    private SparseLevel() {}

    /** Empty for a join, whose layout could change with its filter. {@code argument} is what an accumulator takes from the level's rows. */
    static Optional<Atom.Group> of(Atom.Group level, Term argument) {
        Rows input = level.input();
        if (JoinOrder.isJoin(input)) {
            return Optional.empty();
        }
        return level.keys().stream()
                .filter(key -> isFiltered(key)
                        && TermLogic.implies(
                                Terms.present(argument),
                                Terms.present(Instance.of(level).leaf(new Attribute.Passed(key)))))
                .findFirst()
                .map(key -> Atom.Group.of(
                        input.where(
                                Lists.concatenate(input.conditions(), Terms.conjuncts(((Term.Call) key).argument(0)))),
                        level.keys(),
                        false,
                        Optional.empty()));
    }

    private static boolean isFiltered(Term key) {
        return key instanceof Term.Call call
                && call.function() == Function.CASE
                && call.arguments().size() == 3
                && Terms.isNull(call.argument(2))
                && !Terms.usesClock(call);
    }
}
