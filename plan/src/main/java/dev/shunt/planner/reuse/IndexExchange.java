package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Restates a join with an index as a join with another index of the very same rows. One of the two is usually the other
 * with more columns, which some other view needs.
 *
 * <p>Safety: their labels say that they hold the same rows under the same key, and which column of one is which of the
 * other. An edge that reads only columns which both have gives the same from either.
 */
final class IndexExchange {
    private IndexExchange() {}

    /** Exchanges the first side that differs from the model's and can be exchanged for it. */
    static Optional<Restatement> towards(Input.Join model, Edge edge, Input.Join join, ReuseState reuse) {
        return Stream.of(Port.LEFT, Port.RIGHT)
                .flatMap(side -> over(reuse.original(model.stores().get(side)), side, edge, join, reuse).stream())
                .findFirst()
                .map(restated -> Restatement.of(List.of(restated)));
    }

    private static Optional<Edge> over(StoreId target, int side, Edge edge, Input.Join join, ReuseState reuse) {
        StoreId index = join.stores().get(side);
        Label from = reuse.labels().get(index);
        Label to = reuse.labels().get(target);
        if (reuse.original(index).equals(target)
                || from == null
                || to == null
                || from.indexed().isEmpty()
                || !from.indexed().equals(to.indexed())) {
            return Optional.empty();
        }
        var positions = new HashMap<>(Map.of(Port.EXTRA, Port.EXTRA));
        from.columns()
                .forEach(column -> to.find(column.id()).ifPresent(found -> positions.put(column.number(), found)));
        boolean hasColumns = edge.reads().stream()
                .map(read -> Port.at(read.index()))
                .allMatch(port -> port.side() != side || positions.containsKey(port.column()));
        UnaryOperator<Port> move = port -> port.side() == side ? new Port(side, positions.get(port.column())) : port;
        return hasColumns
                ? Optional.of(edge.withInput(join.reading(side, target)).map(id -> id, each -> Port.move(each, move)))
                : Optional.empty();
    }
}
