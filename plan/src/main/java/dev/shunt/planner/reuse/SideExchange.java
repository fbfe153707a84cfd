package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Restates a join with an index as a join with a store that has the index's rows and a few more. Those few are set
 * aside in an index of their own, which lasts until the swap.
 *
 * <p>Safety: the two stores must be keyed alike, so that they meet the same rows of the other side. A join gives, for
 * the sum of two sets of left rows, the sum of what it gives for each, and an inner join does so for right rows too. In
 * any other, a left row that matches one of the few has no match without them, provided that it has only one candidate.
 */
record SideExchange(ReuseState reuse, Edge edge, Input.Join join, int side) {
    /** The index's rows are those of {@code scan} less those of {@code surplus}. */
    private record Superset(Edge scan, List<Edge> surplus) {}

    Optional<Restatement> to(StoreId target, Alignment alignment, String view) {
        if (!(reuse.circuit().store(edge.input().stores().get(side)) instanceof Store.Index index)) {
            return Optional.empty();
        }
        return inputOf(index.id())
                .flatMap(input -> superset(input, target, alignment))
                .filter(superset -> isKeyedAlike(index, superset.scan))
                .flatMap(superset -> restate(index, superset, view));
    }

    private Optional<Edge> inputOf(StoreId store) {
        return reuse.circuit().store(store) instanceof Store.Index
                ? Optional.of(reuse.circuit().edgesInto(Part.whole(store)))
                        .filter(edges -> edges.size() == 1)
                        .map(List::getFirst)
                : Optional.empty();
    }

    /** The index is fed from the target, or from what the target is fed from. */
    private Optional<Superset> superset(Edge input, StoreId target, Alignment alignment) {
        Edge scan = input.withInput(new Input.Scan(target));
        Optional<Edge> targetInput = inputOf(target);
        var models = new ArrayList<>(List.of(scan));
        targetInput.ifPresent(models::add);
        return alignment
                .search(input, models, _ -> true)
                .filter(found -> found.main().size() == 1 && found.added().isEmpty())
                .flatMap(found -> Difference.readSameStores(scan, found.main().getFirst(), reuse)
                        ? JoinLaws.withoutLookups(found.main().getFirst())
                                .map(found::then)
                                .map(plain -> new Superset(plain.main().getFirst(), plain.removed()))
                        : alongside(found, target, targetInput.orElseThrow()))
                .filter(superset -> superset.scan.copies().equals(Expression.ONE));
    }

    private static Optional<Superset> alongside(Restatement found, StoreId target, Edge intoTarget) {
        List<Edge> both = List.of(found.main().getFirst(), intoTarget);
        if (intoTarget.input().root().isPresent()
                && intoTarget.input().root().equals(both.getFirst().input().root())) {
            both = LookupTree.united(both);
        }
        Edge input = both.getFirst();
        Edge targetInput = both.getLast();
        if (!input.input().equals(targetInput.input())
                || !input.copies().equals(targetInput.copies())
                || !Prover.implies(input.filter(), targetInput.filter())) {
            return Optional.empty();
        }
        var surplus = new ArrayList<>(found.removed());
        Difference.failing(targetInput.filter(), input.filter())
                .ifPresent(
                        fails -> surplus.add(input.withFilter(Expressions.and(List.of(targetInput.filter(), fails)))));
        var columns = new ArrayList<Expression>();
        for (Expression column : input.columns()) {
            int position = targetInput.columns().indexOf(column);
            boolean held = position >= 0 && !Restatement.LOST.equals(column);
            columns.add(held ? new Port(Port.LEFT, position).read(column.type()) : Restatement.LOST);
        }
        return Optional.of(
                new Superset(new Edge(new Input.Scan(target), Expression.TRUE, columns, Expression.ONE), surplus));
    }

    private boolean isKeyedAlike(Store.Index index, Edge scan) {
        Store target = reuse.circuit().store(scan.input().stores().getFirst());
        return target.partitionWidth() == index.partitionWidth()
                && target.keyColumns().size() >= join.keyWidth()
                && IntStream.range(0, join.keyWidth())
                        .allMatch(i -> scan.columns().get(i) instanceof Expression.Column column
                                && Port.at(column.index()).column()
                                        == target.keyColumns().get(i));
    }

    private Optional<Restatement> restate(Store.Index index, Superset superset, String view) {
        Edge scan = superset.scan;
        Input.Join exchanged = join.reading(side, scan.input().stores().getFirst());
        if (!isHeld(join.condition(), scan)
                || !isHeld(edge.copies(), scan)
                || (!isAdditive() && !superset.surplus.isEmpty() && !reuse.findsOne(exchanged))) {
            return Optional.empty();
        }
        var held = new ArrayList<Expression>();
        var unheld = new ArrayList<Expression>();
        Expressions.conjuncts(edge.filter()).forEach(each -> (isHeld(each, scan) ? held : unheld).add(each));
        Edge loose = edge.withFilter(Expressions.and(held))
                .withColumns(edge.columns().stream()
                        .map(column -> isHeld(column, scan) ? column : Restatement.LOST)
                        .toList());
        var removed = new ArrayList<Edge>();
        var added = new ArrayList<Edge>();
        if (!unheld.isEmpty()) {
            removed.add(loose.withFilter(
                    Expressions.and(List.of(loose.filter(), Difference.fails(Expressions.and(unheld))))));
        }
        if (!superset.surplus.isEmpty()) {
            Edge few = loose.withInput(join.reading(side, reuse.setAside(index, superset.surplus, view)));
            if (isAdditive()) {
                removed.add(few);
            } else {
                Difference.outcome(few, join.condition(), true).ifPresent(removed::add);
                Difference.outcome(few, join.condition(), false).ifPresent(added::add);
            }
        }
        return Optional.of(new Restatement(List.of(over(scan, loose.withInput(exchanged))), removed, added));
    }

    private Edge over(Edge scan, Edge loose) {
        Edge restated = loose.map(
                id -> id,
                each -> Port.substitute(
                        each,
                        side,
                        (port, type) -> port.column() == Port.EXTRA
                                ? port.read(type)
                                : onSide(scan.columns().get(port.column()))));
        if (isAdditive()) {
            return restated.withFilter(Expressions.and(List.of(onSide(scan.filter()), restated.filter())));
        }
        var outer = (Input.Join) restated.input();
        return restated.withInput(
                outer.as(outer.kind(), Expressions.and(List.of(onSide(scan.filter()), outer.condition()))));
    }

    private boolean isAdditive() {
        return side == Port.LEFT || join.kind() == JoinKind.INNER;
    }

    /** Whether the scan gives all that the expression reads of the index, and gives NULL where the index would. */
    private boolean isHeld(Expression expression, Edge scan) {
        return Port.within(expression).stream()
                .filter(port -> port.side() == side && port.column() != Port.EXTRA)
                .map(port -> scan.columns().get(port.column()))
                .allMatch(
                        column -> !Restatement.LOST.equals(column) && (isAdditive() || Port.isNullWithoutRow(column)));
    }

    private Expression onSide(Expression overScan) {
        return side == Port.LEFT ? overScan : Port.mirror(overScan);
    }
}
