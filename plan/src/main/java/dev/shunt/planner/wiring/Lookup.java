package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds at most one row of a store, by its whole key. A key that holds a NULL finds none.
 *
 * <p>Layouts and reuse rules look up any store, wherever its rows lie, and so have no referrers. Only in a circuit that is
 * lowered, or was just lifted, has a {@link Copy} taken the place of each store that lies elsewhere.
 *
 * @param key reads one earlier side, its host. Unless that is the root, the key is NULL where the host has no row
 */
public record Lookup(StoreId store, List<Expression> key, Optional<StoreId> referrers) {
    public Lookup(StoreId store, List<Expression> key) {
        this(store, key, Optional.empty());
    }

    public int host() {
        for (Expression part : key) {
            int first = Expressions.firstColumn(part);
            if (first >= 0) {
                return Port.at(first).side();
            }
        }
        return Port.LEFT;
    }

    /** Whether the key is as it must be. */
    public boolean hasHost() {
        int host = host();
        return key.stream().flatMap(part -> Port.within(part).stream()).allMatch(port -> port.side() == host)
                && (host == Port.LEFT || key.stream().anyMatch(Port::isNullWithoutRow));
    }

    public Lookup hostedOn(int side) {
        return map(id -> id, part -> Port.onSide(part, side));
    }

    public Lookup map(UnaryOperator<StoreId> stores, UnaryOperator<Expression> expressions) {
        return new Lookup(stores.apply(store), Expressions.each(key, expressions), referrers.map(stores));
    }

    /** It finds the same rows. One that was read back from a copy has this form. */
    public Lookup withWidestKey() {
        return map(id -> id, ForeignKey::withWidestType);
    }

    /** Whether the row that it finds is on the shard of its host's row. */
    public boolean liesBeside(Store host, Store target) {
        return host.partitionWidth() == target.partitionWidth()
                && IntStream.range(0, host.partitionWidth())
                        .allMatch(i -> unrounded(key.get(i)) instanceof Expression.Column column
                                && Port.at(column.index()).column()
                                        == host.keyColumns().get(i));
    }

    /** An equal value. A group's numeric key is read through a rounding that only gives it back its zeros. */
    public static Expression unrounded(Expression key) {
        return key instanceof Expression.Call call
                        && call.function() == Function.ROUND
                        && call.arguments().getLast() instanceof Expression.Constant(Long scale, Type _)
                        && scale >= 0
                        && call.argument(0).type().scale() == scale
                ? call.argument(0)
                : key;
    }
}
