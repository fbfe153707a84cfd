package dev.shunt.dataflow;

import dev.shunt.algebra.JoinKind;
import dev.shunt.expression.Expression;
import java.util.List;
import java.util.stream.Stream;

/** Rows that each shard can list, and find the changes of, from its own state alone. */
public sealed interface Source {
    /** The stores that it reads. */
    default Stream<StoreId> stores() {
        return switch (this) {
            case Unit _ -> Stream.empty();
            case Stored stored -> Stream.of(stored.store);
            case FedValues values -> Stream.of(values.store);
            case Joined joined ->
                Stream.of(joined.left.store, joined.right.store).distinct();
        };
    }

    /** One row of no columns, which lives on shard 0 and never changes. */
    record Unit() implements Source {}

    record Stored(StoreId store) implements Source {}

    /**
     * All that a MINIMUM or MAXIMUM of live groups has been fed: the group's key, then the value. Coarser groups are
     * filled from it. It is only for inputs, and cannot be read.
     */
    record FedValues(StoreId store, int accumulator) implements Source {}

    /**
     * Pairs the rows whose first {@code keyWidth} key columns are equal, NULL matching NULL, and for which the
     * condition holds. Both stores have the same partition width, of at most {@code keyWidth}, so matching rows share a
     * shard. The condition and the result see the left side's columns, then the right side's.
     */
    record Joined(JoinKind kind, int keyWidth, Side left, Side right, Expression condition) implements Source {}

    /** A table, groups or an index, filtered and projected before the join. */
    record Side(StoreId store, Expression filter, List<Expression> columns) {}
}
