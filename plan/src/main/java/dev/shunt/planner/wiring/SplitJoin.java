package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * An edge over a join, with the conjuncts on one side alone moved before the join where that gives the same rows.
 *
 * @param pairing what decides the joined rows, which several edges may have in common
 * @param above the edge with the rest of its filter
 */
record SplitJoin(Pairing pairing, Edge above) {
    record Pairing(Input.Join join, Expression leftFilter, Expression rightFilter, boolean fill) {}

    static SplitJoin of(Input.Join join, Edge edge) {
        boolean inner = join.kind() == JoinKind.INNER;
        var filter = new ArrayList<>(Expressions.conjuncts(edge.filter()));
        var condition = inner ? filter : new ArrayList<>(Expressions.conjuncts(join.condition()));
        Expression leftFilter = join.kind() == JoinKind.FULL ? Expression.TRUE : take(filter, Port.LEFT);
        Expression rightFilter = join.kind() == JoinKind.FULL ? Expression.TRUE : take(condition, Port.RIGHT);
        var rest = new Input.Join(join.kind(), join.keyWidth(), join.left(), join.right(), Expressions.and(condition));
        return new SplitJoin(
                new Pairing(rest, leftFilter, rightFilter, edge.fill()),
                edge.withInput(rest).withFilter(inner ? Expression.TRUE : Expressions.and(filter)));
    }

    /** Removes the conjuncts that read only the stored columns of one side, and gives them. */
    static Expression take(List<Expression> conjuncts, int side) {
        List<Expression> taken = conjuncts.stream()
                .filter(conjunct -> Port.within(conjunct).stream()
                        .allMatch(port -> port.side() == side && port.column() != Port.EXTRA))
                .toList();
        conjuncts.removeAll(taken);
        return Expressions.and(taken);
    }
}
