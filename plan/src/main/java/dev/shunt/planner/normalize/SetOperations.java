package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;

/** Set operations other than UNION ALL group the rows of both sides, and count those of each. */
final class SetOperations {
    private SetOperations() {}

    static NormalRelation of(
            Relation.SetOperation operation, NormalRelation left, NormalRelation right, SharedGroups stored) {
        if (operation.operator() == SetOperator.UNION) {
            if (operation.all()) {
                return Unions.of(List.of(left, right), operation.types());
            }
            NormalRelation both = Unions.of(List.of(withRepeats(left), withRepeats(right)), operation.types());
            return Aggregation.of(both.rows(), stored.simplest(both.rows(), both.columns()), List.of());
        }
        if (operation.operator() == SetOperator.INTERSECT
                && Unions.order(operation.types().size()).compare(left, right) > 0) {
            return of(operation, right, left, stored);
        }
        int width = operation.types().size();
        NormalRelation both = Unions.of(
                List.of(marked(left, Terms.TRUE), marked(right, Terms.FALSE)),
                Lists.concatenate(operation.types(), List.of(Type.BOOLEAN)));
        Term isLeft = both.columns().getLast();
        NormalRelation counted = Aggregation.of(
                both.rows(),
                stored.simplest(both.rows(), both.columns().subList(0, width)),
                List.of(count(isLeft), count(Terms.test(Function.NOT, isLeft))));
        Term inLeft = counted.columns().get(width);
        Term inRight = counted.columns().get(width + 1);
        Term copies = operation.operator() == SetOperator.INTERSECT
                ? Terms.call(Function.LEAST, Type.BIGINT, inLeft, inRight)
                : Terms.call(Function.SUBTRACT, Type.BIGINT, inLeft, inRight);
        Term shown = operation.operator() == SetOperator.EXCEPT && !operation.all()
                ? Terms.test(Function.EQUAL, inRight, Terms.ZERO)
                : Terms.test(Function.LESS, Terms.ZERO, copies);
        NormalRelation kept = counted.with(Lists.concatenate(counted.columns().subList(0, width), List.of(copies)))
                .where(shown);
        NormalRelation rows = kept.with(kept.columns().subList(0, width));
        return operation.all() ? Unions.repeated(rows, kept.columns().getLast()) : rows;
    }

    /** A UNION within a UNION need not remove repeats. So a chain of them is one, to which a branch can be added. */
    private static NormalRelation withRepeats(NormalRelation block) {
        return block.rows().soleAtom().orElse(null) instanceof Atom.Group group
                        && group.input().soleAtom().orElse(null) instanceof Atom.Union union
                        && union.branches().size() <= GraphNormalizer.MOST_BRANCHES
                        && !group.global()
                        && !block.rows().isFiltered()
                        && Terms.leaves(block.columns()).stream()
                                .allMatch(leaf ->
                                        leaf.attribute() instanceof Attribute.Passed && TermLogic.equalMeansSame(leaf))
                ? new NormalRelation(
                        group.input(),
                        block.columns().stream().map(NormalGrouping::beneath).toList())
                : block;
    }

    private static NormalRelation marked(NormalRelation block, Term mark) {
        return block.with(Lists.concatenate(block.columns(), List.of(mark)));
    }

    private static Aggregation.Call count(Term filter) {
        return new Aggregation.Call(AggregateCall.Kind.COUNT, Terms.when(filter, Terms.ONE), false, Type.BIGINT);
    }
}
