package dev.shunt.query;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.algebra.Relation;
import dev.shunt.database.ShardWork;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An aggregate or a LIMIT over a {@link Fragment}, cut into what each shard does and what is left for the gateway.
 *
 * @param finish over a scan that stands for the results of all shards
 * @param guess if present, it is tried first
 */
record SplitQuery(Fragment fragment, ShardWork work, Relation finish, Optional<FairShare> guess) {
    /** Each shard would hold so many rows to sort them, and together they would hardly be fewer than all. */
    private static final long MOST_SORTED_ROWS = 10_000;

    private static final Set<Kind> SPLITTABLE =
            Set.of(Kind.COUNT, Kind.SUM, Kind.AVG, Kind.MIN, Kind.MAX, Kind.BOOL_AND, Kind.BOOL_OR);

    static Optional<SplitQuery> of(Relation relation, IndexChoice indexes) {
        return switch (relation) {
            case Relation.Aggregate aggregate
            when aggregate.calls().stream().allMatch(SplitQuery::canSplit) ->
                indexes.fragmentOf(aggregate.input(), List.of()).map(input -> of(aggregate, input));
            case Relation.Sort sort
            when sort.limit().isPresent() ->
                indexes.fragmentOf(sort.input(), sort.order()).flatMap(input -> of(sort, input, indexes.usesKeys()));
            case Relation _ -> Optional.empty();
        };
    }

    /** The first rows of all are among the first rows of each shard. */
    private static Optional<SplitQuery> of(Relation.Sort sort, Fragment input, boolean usesKeys) {
        long end = OperatorBuilder.endOf(sort);
        ScanOrder.Served served =
                input.serving(sort.order()).filter(_ -> usesKeys).orElse(new ScanOrder.Served(ShardWork.Order.ANY, 0));
        if (served.keys() < sort.order().size() && end > MOST_SORTED_ROWS) {
            return Optional.empty();
        }
        var first = new Relation.Sort(input.steps(), sort.order(), 0, OptionalLong.of(end));
        var finish = new Relation.Sort(
                new Relation.Scan(input.name(), first.types()), sort.order(), sort.offset(), sort.limit());
        return Optional.of(new SplitQuery(
                input,
                new ShardWork(first, served.direction(), served.keys()),
                finish,
                served.keys() == 0 || end > MOST_SORTED_ROWS ? Optional.empty() : FairShare.of(input, served, finish)));
    }

    /** A sum of floats is rounded only once, at the end, so it cannot be put together from parts. */
    private static boolean canSplit(AggregateCall call) {
        boolean sums = call.kind() == Kind.SUM || call.kind() == Kind.AVG;
        boolean exact = call.type().kind().integral() || call.type().kind() == Type.Kind.NUMERIC;
        return SPLITTABLE.contains(call.kind()) && !call.distinct() && (exact || !sums);
    }

    private static SplitQuery of(Relation.Aggregate aggregate, Fragment input) {
        int keyWidth = aggregate.keys().size();
        List<Expression> keys = Expressions.identity(aggregate.types().subList(0, keyWidth));
        var parts = new ArrayList<AggregateCall>();
        var results = new ArrayList<>(keys);
        for (AggregateCall call : aggregate.calls()) {
            Expression first = new Expression.Column(keyWidth + parts.size(), call.type());
            if (call.kind() == Kind.AVG) {
                parts.add(new AggregateCall(Kind.SUM, call.argument(), false, call.filter(), call.type()));
                results.add(
                        Calls.of(Function.DIVIDE, first, new Expression.Column(keyWidth + parts.size(), Type.BIGINT)));
                parts.add(new AggregateCall(Kind.COUNT, call.argument(), false, call.filter(), Type.BIGINT));
            } else {
                // No shard is asked for a key that cannot exist.
                results.add(
                        call.kind() == Kind.COUNT
                                ? Calls.of(Function.COALESCE, first, new Expression.Constant(0L, Type.BIGINT))
                                : first);
                parts.add(call);
            }
        }
        var partial = new Relation.Aggregate(input.steps(), aggregate.keys(), List.copyOf(parts));
        List<AggregateCall> totals = IntStream.range(0, parts.size())
                .mapToObj(index -> total(parts.get(index), keyWidth + index))
                .toList();
        var merged = new Relation.Aggregate(new Relation.Scan(input.name(), partial.types()), keys, totals);
        return new SplitQuery(
                input,
                new ShardWork(partial, ShardWork.Order.ANY, 0),
                new Relation.Project(merged, List.copyOf(results)),
                Optional.empty());
    }

    private static AggregateCall total(AggregateCall part, int column) {
        Kind kind = part.kind() == Kind.COUNT ? Kind.SUM : part.kind();
        return new AggregateCall(kind, new Expression.Column(column, part.type()), false, Expression.TRUE, part.type());
    }
}
