package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Wire;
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
record SideExchange(Workbench bench, Wire wire, Input.Join join, int side) {
    /** The index's rows are those of {@code scan} less those of {@code surplus}. */
    private record Superset(Wire scan, List<Wire> surplus) {}

    Optional<Restatement> to(StoreId target, Alignment alignment, String view) {
        if (!(bench.circuit().store(wire.input().stores().get(side)) instanceof Store.Index index)) {
            return Optional.empty();
        }
        return feedOf(index.id())
                .flatMap(feed -> superset(feed, target, alignment))
                .filter(superset -> isKeyedAlike(index, superset.scan))
                .flatMap(superset -> restate(index, superset, view));
    }

    private Optional<Wire> feedOf(StoreId store) {
        return bench.circuit().store(store) instanceof Store.Index
                ? Optional.of(bench.circuit().wiresInto(Part.whole(store)))
                        .filter(wires -> wires.size() == 1)
                        .map(List::getFirst)
                : Optional.empty();
    }

    /** The index is fed from the target, or from what the target is fed from. */
    private Optional<Superset> superset(Wire feed, StoreId target, Alignment alignment) {
        Wire scan = feed.withInput(new Input.Scan(target));
        Optional<Wire> targetFeed = feedOf(target);
        var models = new ArrayList<>(List.of(scan));
        targetFeed.ifPresent(models::add);
        return alignment
                .search(feed, models, _ -> true)
                .filter(found -> found.main().size() == 1 && found.added().isEmpty())
                .flatMap(found -> Difference.readSameStores(scan, found.main().getFirst(), bench)
                        ? Optional.of(new Superset(found.main().getFirst(), found.removed()))
                        : alongside(found, target, targetFeed.orElseThrow()))
                .filter(superset -> superset.scan.copies().equals(Expression.ONE));
    }

    private static Optional<Superset> alongside(Restatement found, StoreId target, Wire targetFeed) {
        Wire feed = found.main().getFirst();
        if (!feed.input().equals(targetFeed.input())
                || !feed.copies().equals(targetFeed.copies())
                || !Prover.implies(feed.filter(), targetFeed.filter())) {
            return Optional.empty();
        }
        var surplus = new ArrayList<>(found.removed());
        Difference.failing(targetFeed.filter(), feed.filter())
                .ifPresent(fails -> surplus.add(feed.withFilter(Expressions.and(List.of(targetFeed.filter(), fails)))));
        var columns = new ArrayList<Expression>();
        for (Expression column : feed.columns()) {
            int position = targetFeed.columns().indexOf(column);
            boolean held = position >= 0 && !Restatement.LOST.equals(column);
            columns.add(held ? new Port(Port.LEFT, position).read(column.type()) : Restatement.LOST);
        }
        return Optional.of(
                new Superset(new Wire(new Input.Scan(target), Expression.TRUE, columns, Expression.ONE), surplus));
    }

    private boolean isKeyedAlike(Store.Index index, Wire scan) {
        Store target = bench.circuit().store(scan.input().stores().getFirst());
        return target.partitionWidth() == index.partitionWidth()
                && target.keyColumns().size() >= join.keyWidth()
                && IntStream.range(0, join.keyWidth())
                        .allMatch(i -> scan.columns().get(i) instanceof Expression.Column column
                                && Port.at(column.index()).column()
                                        == target.keyColumns().get(i));
    }

    private Optional<Restatement> restate(Store.Index index, Superset superset, String view) {
        Wire scan = superset.scan;
        Input.Join exchanged = join.reading(side, scan.input().stores().getFirst());
        if (!isHeld(join.condition(), scan)
                || !isHeld(wire.copies(), scan)
                || (!isAdditive() && !superset.surplus.isEmpty() && !bench.findsOne(exchanged))) {
            return Optional.empty();
        }
        var held = new ArrayList<Expression>();
        var unheld = new ArrayList<Expression>();
        Expressions.conjuncts(wire.filter()).forEach(each -> (isHeld(each, scan) ? held : unheld).add(each));
        Wire loose = wire.withFilter(Expressions.and(held))
                .withColumns(wire.columns().stream()
                        .map(column -> isHeld(column, scan) ? column : Restatement.LOST)
                        .toList());
        var removed = new ArrayList<Wire>();
        var added = new ArrayList<Wire>();
        if (!unheld.isEmpty()) {
            removed.add(loose.withFilter(
                    Expressions.and(List.of(loose.filter(), Difference.fails(Expressions.and(unheld))))));
        }
        if (!superset.surplus.isEmpty()) {
            Wire few = loose.withInput(join.reading(side, bench.setAside(index, superset.surplus, view)));
            if (isAdditive()) {
                removed.add(few);
            } else {
                Difference.outcome(few, join.condition(), true).ifPresent(removed::add);
                Difference.outcome(few, join.condition(), false).ifPresent(added::add);
            }
        }
        return Optional.of(new Restatement(List.of(over(scan, loose.withInput(exchanged))), removed, added));
    }

    private Wire over(Wire scan, Wire loose) {
        Wire restated = loose.map(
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
    private boolean isHeld(Expression expression, Wire scan) {
        return Port.within(expression).stream()
                .filter(port -> port.side() == side && port.column() != Port.EXTRA)
                .map(port -> scan.columns().get(port.column()))
                .allMatch(column -> !Restatement.LOST.equals(column) && (isAdditive() || isNullWithoutRow(column)));
    }

    private static boolean isNullWithoutRow(Expression column) {
        if (!(column instanceof Expression.Call call)) {
            return column instanceof Expression.Column
                    || (column instanceof Expression.Constant constant && constant.value() == null);
        }
        return call.function() == Function.CASE
                ? call.arguments().size() == 3
                        && isNullWithoutRow(call.argument(1))
                        && isNullWithoutRow(call.argument(2))
                : call.function().propagatesNull()
                        && call.arguments().stream().anyMatch(SideExchange::isNullWithoutRow);
    }

    private Expression onSide(Expression overScan) {
        return side == Port.LEFT ? overScan : Port.mirror(overScan);
    }
}
