package dev.shunt.planner.wiring;

import dev.shunt.algebra.RankKind;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows the keys of tables and groups down through indexes, to tell where no two rows agree on some columns. */
public record Uniqueness(Circuit circuit) {
    /** Whether no left row has two rows to choose from. */
    public boolean findsOne(Input.Join join) {
        return holdsForKey(join.right(), join.keyWidth());
    }

    /** Whether no two rows agree on so many leading columns of the store's key. */
    public boolean holdsForKey(StoreId store, int width) {
        return holds(store, keyOf(store, width));
    }

    /** Whether no two rows agree on these columns. */
    public boolean holds(StoreId id, Set<Integer> columns) {
        return switch (circuit.store(id)) {
            case Store.Table table -> columns.containsAll(table.keyColumns());
            case Store.Groups groups -> columns.containsAll(groups.keyColumns());
            case Store.Index _, Store.Output _ -> {
                List<Edge> edges = circuit.edgesInto(Part.whole(id));
                yield edges.size() == 1 && holds(edges.getFirst(), columns);
            }
            case Store.Ranking _, Store.Check _ -> false;
        };
    }

    private boolean holds(Edge edge, Set<Integer> columns) {
        if (!edge.copies().equals(Expression.ONE)) {
            return false;
        }
        Set<Integer> left = passed(edge, columns, Port.LEFT);
        return switch (edge.input()) {
            case Input.Unit _ -> true;
            case Input.Scan scan -> holds(scan.store(), left) || passesFirstOfEach(edge, scan.store(), left);
            case Input.Lookups lookups -> holds(lookups.rows(), left);
            case Input.FedValues _ -> false;
            case Input.Join join ->
                switch (join.kind()) {
                    case SEMI, ANTI -> holds(join.left(), left);
                    case LEFT -> findsOne(join) && holds(join.left(), left);
                    case INNER -> {
                        Set<Integer> right = passed(edge, columns, Port.RIGHT);
                        yield holdsFromLeft(join, left, right) || holdsFromLeft(join.mirrored(), right, left);
                    }
                    case FULL -> givesKeyOfEither(edge, join, columns);
                };
        };
    }

    private boolean passesFirstOfEach(Edge scan, StoreId store, Set<Integer> columns) {
        return circuit.store(store) instanceof Store.Ranking ranking
                && ranking.kind() == RankKind.ROW_NUMBER
                && ranking.window().isEmpty()
                && RankLimits.lastRank(scan) <= 1
                && columns.containsAll(ranking.keyColumns());
    }

    /** A full join of two stores by their whole keys, and by nothing else, has one row for each key. */
    private boolean givesKeyOfEither(Edge edge, Input.Join join, Set<Integer> positions) {
        Set<Set<Port>> either = positions.stream()
                .map(edge.columns()::get)
                .filter(column -> column instanceof Expression.Call call
                        && call.function() == Function.COALESCE
                        && call.arguments().stream().allMatch(Expression.Column.class::isInstance))
                .map(column -> Set.copyOf(Port.within(column)))
                .collect(Collectors.toSet());
        return join.condition().equals(Expression.TRUE)
                && findsOne(join)
                && findsOne(join.mirrored())
                && IntStream.range(0, join.keyWidth())
                        .allMatch(i -> either.contains(Set.of(
                                new Port(
                                        Port.LEFT,
                                        circuit.store(join.left()).keyColumns().get(i)),
                                new Port(
                                        Port.RIGHT,
                                        circuit.store(join.right()).keyColumns().get(i)))));
    }

    /** In an inner join, a key column of one side stands for that of the other. */
    private boolean holdsFromLeft(Input.Join join, Set<Integer> left, Set<Integer> right) {
        var known = new HashSet<>(left);
        IntStream.range(0, join.keyWidth())
                .filter(i ->
                        right.contains(circuit.store(join.right()).keyColumns().get(i)))
                .forEach(i -> known.add(circuit.store(join.left()).keyColumns().get(i)));
        return findsOne(join) && holds(join.left(), known);
    }

    /** The columns of one side that the edge gives unchanged in the given positions. */
    private static Set<Integer> passed(Edge edge, Set<Integer> positions, int side) {
        return positions.stream()
                .map(edge.columns()::get)
                .filter(Expression.Column.class::isInstance)
                .map(column -> Port.at(((Expression.Column) column).index()))
                .filter(port -> port.side() == side)
                .map(Port::column)
                .collect(Collectors.toSet());
    }

    private Set<Integer> keyOf(StoreId store, int width) {
        return Set.copyOf(circuit.store(store).keyColumns().subList(0, width));
    }
}
