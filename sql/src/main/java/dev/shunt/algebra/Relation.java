package dev.shunt.algebra;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** A multiset of rows. Subqueries have been turned into joins, so an expression sees only its own input. */
public sealed interface Relation {
    List<Type> types();

    /** The relations that it reads directly. */
    default List<Relation> inputs() {
        return switch (this) {
            case Scan _, Values _ -> List.of();
            case Filter filter -> List.of(filter.input);
            case Project project -> List.of(project.input);
            case Aggregate aggregate -> List.of(aggregate.input);
            case Rank rank -> List.of(rank.input);
            case Window window -> List.of(window.input);
            case Expand expand -> List.of(expand.input);
            case Sort sort -> List.of(sort.input);
            case Join join -> List.of(join.left, join.right);
            case SetOperation set -> List.of(set.left, set.right);
        };
    }

    /** Those of this operator alone. */
    default List<Expression> expressions() {
        var found = new ArrayList<Expression>();
        with(inputs(), expression -> {
            found.add(expression);
            return expression;
        });
        return found;
    }

    /** The same operator over other inputs, with each of its own expressions changed. */
    default Relation with(List<Relation> inputs, UnaryOperator<Expression> change) {
        UnaryOperator<List<Expression>> each = list -> list.stream().map(change).toList();
        return switch (this) {
            case Scan scan -> scan;
            case Values values -> new Values(values.rows.stream().map(each).toList(), values.types);
            case Filter filter -> new Filter(inputs.getFirst(), change.apply(filter.condition));
            case Project project -> new Project(inputs.getFirst(), each.apply(project.columns));
            case Aggregate aggregate ->
                new Aggregate(
                        inputs.getFirst(),
                        each.apply(aggregate.keys),
                        aggregate.calls.stream()
                                .map(call -> call.rewrite(change))
                                .toList());
            case Rank rank ->
                new Rank(inputs.getFirst(), rank.kind, each.apply(rank.partition), SortKey.rewrite(rank.order, change));
            case Window window ->
                new Window(
                        inputs.getFirst(),
                        each.apply(window.partition),
                        SortKey.rewrite(window.order, change),
                        WindowCall.rewrite(window.calls, change));
            case Expand expand -> new Expand(inputs.getFirst(), change.apply(expand.count));
            case Sort sort -> new Sort(inputs.getFirst(), SortKey.rewrite(sort.order, change), sort.offset, sort.limit);
            case Join join -> new Join(join.kind, inputs.getFirst(), inputs.getLast(), change.apply(join.condition));
            case SetOperation set -> new SetOperation(set.operator, set.all, inputs.getFirst(), inputs.getLast());
        };
    }

    /** With every expression changed, here and below. */
    default Relation rewrite(UnaryOperator<Expression> change) {
        return with(inputs().stream().map(input -> input.rewrite(change)).toList(), change);
    }

    /** All columns of a table or view, in their declared order. */
    record Scan(String name, List<Type> types) implements Relation {}

    /** Rows of expressions that use no column. A SELECT without FROM reads one empty row. */
    record Values(List<List<Expression>> rows, List<Type> types) implements Relation {}

    record Filter(Relation input, Expression condition) implements Relation {
        @Override
        public List<Type> types() {
            return input.types();
        }
    }

    record Project(Relation input, List<Expression> columns) implements Relation {
        @Override
        public List<Type> types() {
            return columns.stream().map(Expression::type).toList();
        }
    }

    /** The condition sees the left columns, then the right. */
    record Join(JoinKind kind, Relation left, Relation right, Expression condition) implements Relation {
        /** Whether it adds the one row of an aggregate to the left rows that ask for it. If none does, that need not be computed. */
        public boolean isOnDemand() {
            return kind == JoinKind.LEFT
                    && right instanceof Aggregate total
                    && total.keys.isEmpty()
                    && Expressions.columns(condition).length() <= left.types().size();
        }

        @Override
        public List<Type> types() {
            return kind.keepsRightColumns() ? Lists.concatenate(left.types(), right.types()) : left.types();
        }
    }

    /** Gives the keys, then the calls. With no keys there is always one row. DISTINCT is keys and no calls. */
    record Aggregate(Relation input, List<Expression> keys, List<AggregateCall> calls) implements Relation {
        @Override
        public List<Type> types() {
            return Lists.concatenate(
                    keys.stream().map(Expression::type).toList(),
                    calls.stream().map(AggregateCall::type).toList());
        }
    }

    /** Gives the input's columns, then one BIGINT. */
    record Rank(Relation input, RankKind kind, List<Expression> partition, List<SortKey> order) implements Relation {
        @Override
        public List<Type> types() {
            return Lists.concatenate(input.types(), List.of(Type.BIGINT));
        }
    }

    /** Gives the input's columns, then the calls. */
    record Window(Relation input, List<Expression> partition, List<SortKey> order, List<WindowCall> calls)
            implements Relation {
        @Override
        public List<Type> types() {
            return Lists.concatenate(
                    input.types(), calls.stream().map(WindowCall::type).toList());
        }
    }

    /** Gives each of the input's rows {@code count} times, followed by a BIGINT that counts from 1. NULL is no times. */
    record Expand(Relation input, Expression count) implements Relation {
        @Override
        public List<Type> types() {
            return Lists.concatenate(input.types(), List.of(Type.BIGINT));
        }
    }

    /** Both sides have the same types. */
    record SetOperation(SetOperator operator, boolean all, Relation left, Relation right) implements Relation {
        @Override
        public List<Type> types() {
            return left.types();
        }
    }

    /** ORDER BY, OFFSET and LIMIT. The order survives only projections, up to the top of a query. */
    record Sort(Relation input, List<SortKey> order, long offset, OptionalLong limit) implements Relation {
        /** The same rows. In a view they are stored as they stand, so a change that leaves them as they were goes no further. */
        public static Sort fence(Relation input) {
            return new Sort(input, List.of(), 0, OptionalLong.of(Long.MAX_VALUE));
        }

        public boolean isFence() {
            return order.isEmpty() && offset == 0 && limit.equals(OptionalLong.of(Long.MAX_VALUE));
        }

        @Override
        public List<Type> types() {
            return input.types();
        }
    }
}
