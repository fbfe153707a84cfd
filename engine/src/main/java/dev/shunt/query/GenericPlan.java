package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.BindParameters;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A plan of a query over one table or view that holds for any values of its parameters. It is an ordinary plan for some values, in which
 * they proved to reach nothing but the flows' filters. Which keys and shards to read is found from those filters each time.
 *
 * @param arguments the parts of the query that follow from its parameters alone. The filters have a parameter for each
 * @param fixedColumns of each flow, if the order in which the shards give their rows rests on that
 * @param rest what is done with the opener's rows, for which its scan stands
 */
record GenericPlan(
        List<Expression> arguments,
        List<Flow> flows,
        Optional<List<Integer>> fixedColumns,
        Function<ShardRead, RowCursor> opener,
        Relation rest) {
    /** Empty unless it finds its rows by a key or an index. A scan costs far more than its plan, and other values may spare it. */
    static Optional<GenericPlan> of(
            Relation query, List<Object> parameters, Snapshot snapshot, MemoryAllowance memory) {
        var arguments = new ArrayList<Expression>();
        Relation asked = query.rewrite(value -> overArguments(value, arguments));
        Optional<List<Object>> values = valuesOf(arguments, parameters);
        if (values.isEmpty() || !comparesOnly(asked)) {
            return Optional.empty();
        }
        Relation whole = QueryRunner.rewritten(asked, List.of());
        var indexes = new IndexChoice(snapshot, true);
        Relation leaf = whole;
        Optional<ShardPart> found;
        while ((found = ShardPart.of(leaf.rewrite(value -> Expressions.bindParameters(value, values.get())), indexes))
                .isEmpty()) {
            leaf = leaf.inputs().getFirst();
        }
        ShardPart part = found.get();
        ShardRead read = part.fragment().read();
        Relation selection = part.split().isPresent() ? leaf.inputs().getFirst() : leaf;
        if (hasParameter(above(selection, whole))
                || !(read.fixedColumns() > 0 || read.isBounded() || part.usesKeyOrder())) {
            return Optional.empty();
        }
        Relation rest = above(leaf, whole);
        return indexes.fragmentFrom(part.fragment().name(), selection)
                .filter(general -> general.steps().equals(part.fragment().steps())
                        && bind(general.read().flows(), values.get()).equals(read.flows()))
                .map(general -> new GenericPlan(
                        arguments,
                        general.read().flows(),
                        Optional.of(read.fixedColumnsByFlow())
                                .filter(_ -> part.split().isPresent()),
                        part.opener(memory, Optional.empty()),
                        rest));
    }

    /** Empty if these values need a plan of their own. */
    Optional<RowCursor> run(List<Object> parameters, Snapshot snapshot, MemoryAllowance memory) {
        return valuesOf(arguments, parameters)
                .map(values -> ShardRead.ofFlows(bind(flows, values), snapshot))
                .filter(read -> fixedColumns.isEmpty() || fixedColumns.get().equals(read.fixedColumnsByFlow()))
                .map(read -> OperatorBuilder.over(opener.apply(read), rest, memory, Optional.empty()));
    }

    private static List<Flow> bind(List<Flow> flows, List<Object> values) {
        return flows.stream()
                .map(flow -> new Flow(
                        flow.source(),
                        Expressions.bindParameters(flow.filter(), values),
                        flow.columns(),
                        flow.copies()))
                .toList();
    }

    /** Empty if one fails, which it may do only where it is reached. */
    private static Optional<List<Object>> valuesOf(List<Expression> arguments, List<Object> parameters) {
        var values = new ArrayList<Object>(arguments.size());
        for (Expression argument : arguments) {
            if (!(BindParameters.bind(argument, parameters) instanceof Expression.Constant constant)) {
                return Optional.empty();
            }
            values.add(constant.value());
        }
        return Optional.of(values);
    }

    private static Expression overArguments(Expression value, List<Expression> arguments) {
        if (!hasParameter(value)) {
            return value;
        }
        if (value instanceof Expression.Call call && !Expressions.columns(call).isEmpty()) {
            return new Expression.Call(
                    call.function(),
                    Expressions.each(call.arguments(), part -> overArguments(part, arguments)),
                    call.type());
        }
        arguments.add(value);
        return new Expression.Parameter(arguments.size() - 1, value.type());
    }

    /** Whether any other call can fail may depend on the value, as with a divisor or a pattern. */
    private static boolean comparesOnly(Relation relation) {
        return relation.expressions().stream().allMatch(GenericPlan::comparesOnly)
                && relation.inputs().stream().allMatch(GenericPlan::comparesOnly);
    }

    private static boolean comparesOnly(Expression value) {
        if (!(value instanceof Expression.Call call)) {
            return !(value instanceof Expression.Parameter);
        }
        boolean compares = call.function().comparison() || call.function() == dev.shunt.expression.Function.IN;
        return call.arguments().stream()
                .allMatch(part -> (compares && part instanceof Expression.Parameter) || comparesOnly(part));
    }

    private static boolean hasParameter(Relation relation) {
        return relation.expressions().stream().anyMatch(GenericPlan::hasParameter)
                || relation.inputs().stream().anyMatch(GenericPlan::hasParameter);
    }

    private static boolean hasParameter(Expression value) {
        return value instanceof Expression.Parameter
                || (value instanceof Expression.Call call
                        && call.arguments().stream().anyMatch(GenericPlan::hasParameter));
    }

    /** The whole, with a scan in the place of one of its parts. */
    @SuppressWarnings("ReferenceEquality")
    private static Relation above(Relation part, Relation whole) {
        return whole == part
                ? new Relation.Scan("", part.types())
                : whole.with(List.of(above(part, whole.inputs().getFirst())), same -> same);
    }
}
