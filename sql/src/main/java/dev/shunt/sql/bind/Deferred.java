package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Map;

/** A value that needs an operator of its own. Its expressions are over the columns of its {@link SelectScope}. */
sealed interface Deferred {
    Type type();

    List<Expression> inputs();

    /** Whether it depends on the sequence of its rows, and names no order for them. */
    default boolean lacksOrder() {
        return switch (this) {
            case Gathered(List<SortKey> order, WindowCall call) -> order.isEmpty() && call.dependsOnTies();
            case Framed(var _, List<SortKey> order, WindowCall call) -> order.isEmpty() && call.dependsOnTies();
            case Rank(RankKind kind, var _, List<SortKey> order) -> order.isEmpty() && kind == RankKind.ROW_NUMBER;
            case Aggregate _, MissingKeys _, Numbered _, Total _, Nested _ -> false;
        };
    }

    record Aggregate(AggregateCall call) implements Deferred {
        @Override
        public Type type() {
            return call.type();
        }

        @Override
        public List<Expression> inputs() {
            return Relations.operands(call).toList();
        }
    }

    /** An aggregate's argument that is computed over the rows of its group in order. */
    record Gathered(List<SortKey> order, WindowCall call) implements Deferred {
        @Override
        public Type type() {
            return call.type();
        }

        @Override
        public List<Expression> inputs() {
            return Lists.concatenate(SortKey.values(order), List.of(call.argument()));
        }
    }

    /** {@code GROUPING(keys)}: a bit for each, which is set in the rows of the grouping sets that lack it. */
    record MissingKeys(List<Expression> inputs) implements Deferred {
        @Override
        public Type type() {
            return Type.INT;
        }
    }

    /** The number of the value that a set-returning function in the select list has reached, or NULL after its last. */
    record Numbered(Expression count) implements Deferred {
        @Override
        public Type type() {
            return Type.BIGINT;
        }

        @Override
        public List<Expression> inputs() {
            return List.of(count);
        }
    }

    sealed interface Windowed extends Deferred {}

    record Framed(List<Expression> partition, List<SortKey> order, WindowCall call) implements Windowed {
        @Override
        public Type type() {
            return call.type();
        }

        @Override
        public List<Expression> inputs() {
            return Lists.concatenate(Lists.concatenate(partition, SortKey.values(order)), List.of(call.argument()));
        }
    }

    record Rank(RankKind kind, List<Expression> partition, List<SortKey> order) implements Windowed {
        @Override
        public Type type() {
            return Type.BIGINT;
        }

        @Override
        public List<Expression> inputs() {
            return Lists.concatenate(partition, SortKey.values(order));
        }
    }

    record Total(AggregateCall call, List<Expression> partition) implements Windowed {
        @Override
        public Type type() {
            return call.type();
        }

        @Override
        public List<Expression> inputs() {
            return Lists.concatenate(partition, Relations.operands(call).toList());
        }
    }

    sealed interface Nested extends Deferred {
        Relation query();

        /** What each outer reference stands for. */
        Map<Parameter, Expression> meanings();

        @Override
        default List<Expression> inputs() {
            return List.copyOf(meanings().values());
        }

        @Override
        default Type type() {
            return this instanceof Scalar ? query().types().getFirst() : Type.BOOLEAN;
        }
    }

    record Scalar(Relation query, Map<Parameter, Expression> meanings) implements Nested {}

    record Exists(Relation query, Map<Parameter, Expression> meanings) implements Nested {}

    /** {@code test} is over the query's columns and outer references. */
    record Any(Relation query, Expression test, Map<Parameter, Expression> meanings) implements Nested {}
}
