package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Home;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;

/**
 * Values by which the rows of a store refer to rows on other shards. Its demand and referrers cover <em>all</em> rows of the
 * store. So every view and every version can share them, and a patch's old edge still finds what it looked up for the rows
 * that the new filter drops.
 *
 * @param key over a scan of the store
 */
public record ForeignKey(StoreId host, List<Expression> key) {
    /** The same for a column that has been widened, as that holds the same values. A key may ask whether its host has a row, which a scan always has. */
    public ForeignKey {
        key = key.stream()
                .map(part -> withWidestType(Port.settle(part, Port.LEFT, true)))
                .toList();
    }

    /** A formula stays as it is, as its value may depend on the types of its arguments. */
    static Expression withWidestType(Expression value) {
        return value instanceof Expression.Column(int index, Type type)
                ? new Expression.Column(index, Type.of(type.kind().family()))
                : value;
    }

    /** A key with a NULL in it asks for nothing, and so is kept on no shard. */
    public static Expression isWhole(List<Expression> key) {
        return Expressions.and(key.stream()
                .map(part -> Expressions.not(new Expression.Call(Function.IS_NULL, List.of(part), Type.BOOLEAN)))
                .toList());
    }

    public ForeignKey of(StoreId other) {
        return new ForeignKey(other, key);
    }

    /** Counts the rows of each key and home. */
    public Edge intoDemand(Circuit circuit) {
        return scan(Lists.concatenate(key, List.of(Home.of(spreadBy(circuit)), Expression.ONE)));
    }

    public Edge intoReferrers(Circuit circuit) {
        List<Expression> prefix = spreadBy(circuit);
        return scan(Lists.concatenate(List.of(Home.of(prefix)), Lists.concatenate(key, prefix)));
    }

    private Edge scan(List<Expression> columns) {
        return new Edge(new Input.Scan(host), isWhole(key), columns, Expression.ONE);
    }

    private List<Expression> spreadBy(Circuit circuit) {
        Store store = circuit.store(host);
        List<? extends Expression> row = store instanceof Store.Table table
                ? table.missingValues()
                : circuit.edgesInto(Part.first(store)).getFirst().columns();
        return store.keyColumns().stream()
                .limit(store.partitionWidth())
                .map(column -> withWidestType(
                        new Port(Port.LEFT, column).read(row.get(column).type())))
                .toList();
    }
}
