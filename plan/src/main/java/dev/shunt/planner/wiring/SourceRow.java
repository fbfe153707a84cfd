package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The row of a source that has several sides, as it is put together. */
final class SourceRow {
    private final Map<Integer, Type> passed;
    private final BiFunction<Expression, StoreId, Expression> toPositions;
    private final Map<Integer, Integer> positions = new HashMap<>();

    /**
     * @param passed the ports that the row is to have, in order
     * @param toPositions restates an expression over ports as one over a store's rows
     */
    SourceRow(Map<Integer, Type> passed, BiFunction<Expression, StoreId, Expression> toPositions) {
        this.passed = passed;
        this.toPositions = toPositions;
    }

    /** Adds the ports of the next side. */
    Source.Side add(int side, StoreId store, Expression filter) {
        var columns = new ArrayList<Expression>();
        passed.forEach((index, type) -> {
            Port port = Port.at(index);
            if (port.side() == side) {
                positions.put(index, positions.size());
                columns.add(port.column() == Port.EXTRA ? Expression.TRUE : toPositions.apply(port.read(type), store));
            }
        });
        return new Source.Side(store, toPositions.apply(filter, store), List.copyOf(columns));
    }

    Expression read(Expression overPorts) {
        return Expressions.remap(overPorts, positions::get);
    }
}
