package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Where an {@link Edge}'s rows come from. */
public sealed interface Input {
    /** By {@link Port#side}, and then any referrers. */
    List<StoreId> stores();

    default StoreId storeAt(int side) {
        return stores().get(side);
    }

    /** The store for each of whose rows it gives just one, if there is such a store. */
    default Optional<StoreId> root() {
        return Optional.empty();
    }

    default List<Lookup> lookups() {
        return List.of();
    }

    /** The stores that say which rows there are. */
    default List<StoreId> storesOfRows() {
        return root().map(List::of).orElseGet(this::stores);
    }

    record Unit() implements Input {
        @Override
        public List<StoreId> stores() {
            return List.of();
        }
    }

    /**
     * Each row of a table, groups, an index or a stack, with what some lookups find for it. The first lookup is side 1. An inner, semi or
     * anti join tests a side's {@linkplain Port#presence presence} in the edge's filter.
     */
    record Lookups(StoreId rows, List<Lookup> lookups) implements Input {
        @Override
        public List<StoreId> stores() {
            var stores = new ArrayList<>(List.of(rows));
            lookups.forEach(lookup -> stores.add(lookup.store()));
            lookups.forEach(lookup -> lookup.referrers().ifPresent(stores::add));
            return stores;
        }

        @Override
        public StoreId storeAt(int side) {
            return side == Port.LEFT ? rows : lookups.get(side - 1).store();
        }

        @Override
        public Optional<StoreId> root() {
            return Optional.of(rows);
        }
    }

    record Scan(StoreId store) implements Input {
        @Override
        public Optional<StoreId> root() {
            return Optional.of(store);
        }

        @Override
        public List<StoreId> stores() {
            return List.of(store);
        }
    }

    /** Each value that one minimum or maximum holds, in that accumulator's port. Only a transition has these. */
    record FedValues(StoreId store, int accumulator) implements Input {
        @Override
        public List<StoreId> stores() {
            return List.of(store);
        }
    }

    /** An inner join's condition is TRUE: all that it would say is in the edge's filter. */
    record Join(JoinKind kind, int keyWidth, StoreId left, StoreId right, Expression condition) implements Input {
        @Override
        public List<StoreId> stores() {
            return List.of(left, right);
        }

        public Join as(JoinKind other, Expression otherCondition) {
            return new Join(other, keyWidth, left, right, otherCondition);
        }

        public Join reading(int side, StoreId store) {
            return new Join(
                    kind, keyWidth, side == Port.LEFT ? store : left, side == Port.LEFT ? right : store, condition);
        }

        /** With its sides exchanged. */
        public Join mirrored() {
            return new Join(kind, keyWidth, /* left= */ right, /* right= */ left, Port.mirror(condition));
        }
    }

    default Input map(UnaryOperator<StoreId> stores, UnaryOperator<Expression> expressions) {
        return switch (this) {
            case Unit unit -> unit;
            case Scan scan -> new Scan(stores.apply(scan.store));
            case Lookups tree ->
                new Lookups(
                        stores.apply(tree.rows),
                        tree.lookups.stream()
                                .map(lookup -> lookup.map(stores, expressions))
                                .toList());
            case FedValues values -> new FedValues(stores.apply(values.store), values.accumulator);
            case Join join ->
                new Join(
                        join.kind,
                        join.keyWidth,
                        stores.apply(join.left),
                        stores.apply(join.right),
                        expressions.apply(join.condition));
        };
    }
}
