package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** Where an {@link Edge}'s rows come from. */
public sealed interface Input {
    /** By {@link Port#side}. */
    List<StoreId> stores();

    record Unit() implements Input {
        @Override
        public List<StoreId> stores() {
            return List.of();
        }
    }

    record Scan(StoreId store) implements Input {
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
