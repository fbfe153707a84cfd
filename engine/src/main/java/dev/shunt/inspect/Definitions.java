package dev.shunt.inspect;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Facts about a view's query. */
public final class Definitions {
    private Definitions() {}

    /** The relation and all within it, from left to right. */
    public static Stream<Relation> parts(Relation relation) {
        return Stream.concat(Stream.of(relation), relation.inputs().stream().flatMap(Definitions::parts));
    }

    public static List<String> inputs(Relation query) {
        return parts(query)
                .filter(Relation.Scan.class::isInstance)
                .map(scan -> ((Relation.Scan) scan).name())
                .distinct()
                .toList();
    }

    /** The query with the snapshot's time in place of {@code now()} and the like. */
    public static Relation atTimeOf(Snapshot snapshot, Relation query) {
        if (!ClockTables.isNeededBy(query)) {
            return query;
        }
        Expression time = ShardRead.timeIn(ClockTables.LATEST, snapshot);
        return query.rewrite(value -> Clock.at(time, value));
    }

    /** The columns of its result on which a filter sinks down to some input. A total is not among them. */
    public static List<Expression.Column> filterableColumns(Relation query) {
        return IntStream.range(0, query.types().size())
                .mapToObj(index -> new Expression.Column(index, query.types().get(index)))
                .filter(column -> Sampling.reachesAnInput(query, column))
                .toList();
    }

    /** For each order that numbers rows or cuts them off, a query that has a row if that order leaves a choice. */
    public static Stream<Relation> ties(Relation query) {
        return parts(query).flatMap(part -> switch (part) {
            case Relation.Rank rank
            when rank.kind() == RankKind.ROW_NUMBER ->
                Stream.of(repeated(rank.input(), Lists.concatenate(rank.partition(), SortKey.values(rank.order()))));
            case Relation.Window window
            when window.calls().stream().anyMatch(WindowCall::dependsOnTies) ->
                Stream.of(repeated(
                        window.input(), Lists.concatenate(window.partition(), SortKey.values(window.order()))));
            case Relation.Window window ->
                window.calls().stream()
                        .filter(call -> call.kind().isForFirstRow() && !Facts.equalMeansSame(call.argument()))
                        .map(call -> equalButUnlike(window.input(), window.partition(), call.argument()));
            case Relation.Sort sort
            when sort.limit().isPresent() || sort.offset() > 0 ->
                Stream.of(repeated(sort.input(), SortKey.values(sort.order())));
            default -> Stream.empty();
        });
    }

    /** Whether it may show any one of some values that are equal but look different, as {@code max} does of 1.0 and 1.00. */
    public static boolean choosesAmongEqualValues(Relation query) {
        return !parts(query).flatMap(Definitions::chosenValues).allMatch(Facts::equalMeansSame);
    }

    /**
     * For each value that it picks among equal ones, a query that has a row if some of those look different. A view that makes text or
     * JSON of its pick, or adds it to a date, then has more than one right answer.
     */
    static Stream<Relation> choicesAmongEqualValues(Relation query) {
        return parts(query).flatMap(part -> switch (part) {
            case Relation.Aggregate groups ->
                Stream.concat(
                        choices(groups.input(), groups.keys(), groups.keys().stream()),
                        groups.calls().stream()
                                .filter(Definitions::picks)
                                .flatMap(call -> choices(
                                        new Relation.Filter(groups.input(), call.filter()),
                                        groups.keys(),
                                        Stream.of(call.argument()))));
            case Relation.Window window ->
                choices(
                        window.input(),
                        window.partition(),
                        window.calls().stream()
                                .filter(call ->
                                        call.kind() == WindowCall.Kind.MIN || call.kind() == WindowCall.Kind.MAX)
                                .map(WindowCall::argument));
            case Relation.SetOperation set
            when set.operator() != SetOperator.UNION || !set.all() ->
                choices(
                        new Relation.SetOperation(SetOperator.UNION, true, set.left(), set.right()),
                        Expressions.identity(set.types()),
                        chosenValues(set));
            default -> Stream.empty();
        });
    }

    private static Stream<Relation> choices(Relation rows, List<Expression> group, Stream<Expression> values) {
        return values.filter(value -> !Facts.equalMeansSame(value)).map(value -> equalButUnlike(rows, group, value));
    }

    private static boolean picks(AggregateCall call) {
        return call.distinct() || call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX;
    }

    private static Stream<Expression> chosenValues(Relation part) {
        return switch (part) {
            case Relation.Aggregate groups ->
                Stream.concat(
                        groups.keys().stream(),
                        groups.calls().stream().filter(Definitions::picks).map(AggregateCall::argument));
            case Relation.Window window -> WindowCall.arguments(window.calls()).stream();
            case Relation.SetOperation set
            when set.operator() != SetOperator.UNION || !set.all() -> Expressions.identity(set.types()).stream();
            default -> Stream.empty();
        };
    }

    /** A percentile or a mode may be either of 0 and -0. The order of the input need not show that, as another window may have sorted it. */
    private static Relation equalButUnlike(Relation rows, List<Expression> group, Expression value) {
        List<Expression> equal = Lists.concatenate(group, List.of(value));
        var looks = new Relation.Aggregate(
                rows, Lists.concatenate(equal, List.of(Expressions.appearance(value))), List.of());
        return repeated(looks, Expressions.identity(looks.types()).subList(0, equal.size()));
    }

    private static Relation repeated(Relation rows, List<Expression> key) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Expression.ONE, false, Expression.TRUE, Type.BIGINT);
        return new Relation.Filter(
                new Relation.Aggregate(rows, key, List.of(count)),
                Calls.of(Function.GREATER, new Expression.Column(key.size(), Type.BIGINT), Expression.ONE));
    }
}
