package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Half;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The ways to restate an edge over a join with a plainer join, or with none. */
final class JoinLaws {
    /** Twice this must fit into a port, with a few copies for each. */
    private static final int MOST_LOOKUPS = 60;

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
        Edge all = ofLeftSide(edge);
        return Optional.of(new Restatement(List.of(all), dropped(all, join, testsOfOthers(edge)), List.of()));
    }

    /** The root's rows, less those that fail a test of what they look up. Columns that need a lookup are lost. */
    static Optional<Restatement> withoutLookups(Edge edge) {
        if (readsOthers(edge.copies())) {
            return Optional.empty();
        }
        Edge all = ofLeftSide(edge);
        return Optional.of(new Restatement(List.of(all), failing(all, edge.input(), testsOfOthers(edge)), List.of()));
    }

    /** An index holds just what it is fed, so its rows are the sum of its edges. What they look up must still have a host there, which no ranking can be. */
    static Optional<Restatement> withoutIndex(Edge edge, ReuseState reuse) {
        if (!(edge.input().root().map(reuse.circuit()::store).orElse(null) instanceof Store.Index index)
                || !edge.copies().equals(Expression.ONE)) {
            return Optional.empty();
        }
        List<Edge> inputs = reuse.circuit().edgesInto(Part.whole(index.id()));
        List<Edge> inlined = inputs.stream()
                .filter(input -> edge.input().lookups().isEmpty()
                        || input.input().stores().stream()
                                .map(reuse.circuit()::store)
                                .noneMatch(Store.Ranking.class::isInstance))
                .flatMap(input -> over(input, edge).stream())
                .toList();
        return inlined.size() == inputs.size() ? Optional.of(Restatement.of(inlined)) : Optional.empty();
    }

    private static Optional<Edge> over(Edge input, Edge edge) {
        var sides = new ArrayList<>(List.of(Port.LEFT));
        UnaryOperator<Expression> restate = each -> Expressions.replaceLeaves(each, leaf -> {
            if (!(leaf instanceof Expression.Column read)) {
                return leaf;
            }
            Port port = Port.at(read.index());
            return port.side() == Port.LEFT
                    ? input.columns().get(port.column())
                    : Port.onSide(read, sides.get(port.side()));
        });
        Input source = input.input();
        if (!edge.input().lookups().isEmpty()) {
            if (source.root().isEmpty()) {
                return Optional.empty();
            }
            var tree = new LookupTree(source.root().orElseThrow());
            source.lookups().forEach(tree::add);
            for (Lookup own : edge.input().lookups()) {
                Lookup lookup = own.map(id -> id, restate);
                if (!lookup.hasHost() || sides.getLast() > MOST_LOOKUPS) {
                    return Optional.empty();
                }
                sides.add(tree.add(lookup));
            }
            source = tree.input();
        }
        Edge over = edge.over(source, restate);
        return Optional.of(LookupTree.trimmed(new Edge(
                source, Expressions.and(List.of(input.filter(), over.filter())), over.columns(), input.copies())));
    }

    private static Edge ofLeftSide(Edge edge) {
        return new Edge(
                new Input.Scan(edge.input().storeAt(Port.LEFT)),
                Expressions.and(Expressions.conjuncts(edge.filter()).stream()
                        .filter(each -> !readsOthers(each))
                        .toList()),
                edge.columns().stream()
                        .map(column -> readsOthers(column) ? Restatement.LOST : column)
                        .toList(),
                edge.copies());
    }

    private static Expression testsOfOthers(Edge edge) {
        return Expressions.and(Expressions.conjuncts(edge.filter()).stream()
                .filter(JoinLaws::readsOthers)
                .toList());
    }

    private static boolean readsOthers(Expression expression) {
        return Port.within(expression).stream().anyMatch(port -> port.side() != Port.LEFT);
    }

    /** For an input that gives each left row once. */
    private static List<Edge> failing(Edge all, Input input, Expression tested) {
        return tested.equals(Expression.TRUE)
                ? List.of()
                : List.of(LookupTree.trimmed(all.withInput(input)
                        .withFilter(Expressions.and(List.of(all.filter(), Difference.fails(tested))))));
    }

    /** {@code tested} is the part of the filter that reads the right side. */
    private static List<Edge> dropped(Edge all, Input.Join join, Expression tested) {
        return switch (join.kind()) {
            case SEMI -> List.of(all.withInput(join.as(JoinKind.ANTI, join.condition())));
            case ANTI -> List.of(all.withInput(join.as(JoinKind.SEMI, join.condition())));
            case INNER -> List.of(all.withInput(join.as(JoinKind.ANTI, tested)));
            case LEFT -> failing(all, join, tested);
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
