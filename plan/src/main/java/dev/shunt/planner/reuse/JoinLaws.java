package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Half;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The ways to restate an edge over a join with a plainer join, or with none. */
final class JoinLaws {
    private JoinLaws() {}

    /**
     * The left side's rows, less those that the join drops. So a join that was added or removed is as a changed filter.
     *
     * <p>Safety: no left row may come out twice. A semi or anti join gives each at most once, and any other does if no
     * row has two to choose from. Columns that need the right side are lost.
     */
    static Optional<Restatement> withoutJoin(Edge edge, Input.Join join, ReuseState reuse) {
        boolean givesEachOnce =
                join.kind() != JoinKind.FULL && (!join.kind().keepsRightColumns() || reuse.findsOne(join));
        if (!givesEachOnce || Port.reads(edge.copies(), Port.RIGHT)) {
            return Optional.empty();
        }
        var own = new ArrayList<Expression>();
        var tested = new ArrayList<Expression>();
        Expressions.conjuncts(edge.filter()).forEach(each -> (Port.reads(each, Port.RIGHT) ? tested : own).add(each));
        List<Expression> columns = edge.columns().stream()
                .map(column -> Port.reads(column, Port.RIGHT) ? Restatement.LOST : column)
                .toList();
        var all = new Edge(new Input.Scan(join.left()), Expressions.and(own), columns, edge.copies());
        return Optional.of(new Restatement(List.of(all), dropped(all, join, Expressions.and(tested)), List.of()));
    }

    /** {@code tested} is the part of the filter that reads the right side. */
    private static List<Edge> dropped(Edge all, Input.Join join, Expression tested) {
        return switch (join.kind()) {
            case SEMI -> List.of(all.withInput(join.as(JoinKind.ANTI, join.condition())));
            case ANTI -> List.of(all.withInput(join.as(JoinKind.SEMI, join.condition())));
            case INNER -> List.of(all.withInput(join.as(JoinKind.ANTI, tested)));
            case LEFT ->
                tested.equals(Expression.TRUE)
                        ? List.of()
                        : List.of(all.withInput(join)
                                .withFilter(Expressions.and(List.of(all.filter(), Difference.fails(tested)))));
            case FULL -> throw new IllegalArgumentException("A full join does not only drop rows");
        };
    }

    /** A left join is the inner join, and the left rows that have no match. */
    static Restatement asInner(Edge edge, Input.Join join) {
        Edge alone = edge.map(id -> id, each -> Port.settle(each, Port.RIGHT, false))
                .withInput(join.as(JoinKind.ANTI, join.condition()));
        return new Restatement(
                List.of(Difference.outcome(edge, join.condition(), true).orElseThrow()), List.of(), List.of(alone));
    }

    static Restatement inHalves(Edge edge, Input.Join full) {
        return Restatement.of(Half.of(full, Expression.TRUE, Expression.TRUE).stream()
                .map(half -> edge.map(id -> id, half.restate()).withInput(half.join()))
                .toList());
    }

    /** An inner join with its sides exchanged. */
    static Edge mirrored(Edge edge, Input.Join join) {
        return edge.map(id -> id, Port::mirror).withInput(join.mirrored());
    }
}
