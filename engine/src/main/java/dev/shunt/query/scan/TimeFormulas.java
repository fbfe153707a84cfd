package dev.shunt.query.scan;

import dev.shunt.algebra.JoinKind;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Lists;
import dev.shunt.value.RevealingException;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The formulas over the time in one flow of a view that can fail. A flow gives NULL for a failure, and no check can hold the
 * rows that fail, as those change with the time. So each read looks for them first.
 */
final class TimeFormulas {
    private static final Expression NO_FAILURE = new Expression.Constant(null, Type.TEXT);

    private final String view;
    private final Expression time;

    /** Each gives the failures of one part of the flow, as texts from FAILURE_OF. */
    private final List<Flow> searches = new ArrayList<>();

    private TimeFormulas(String view, Expression time) {
        this.view = view;
        this.time = time;
    }

    static TimeFormulas of(String view, Flow flow, Expression time) {
        var formulas = new TimeFormulas(view, time);
        if (flow.source() instanceof Source.Joined join) {
            for (Source.Side side : List.of(join.left(), join.right())) {
                formulas.search(new Source.Stored(side.store()), side.filter(), side.columns());
            }
            var pairs = new Source.Joined(JoinKind.INNER, join.keyWidth(), join.left(), join.right(), Expression.TRUE);
            formulas.search(pairs, join.condition(), List.of());
        }
        if (flow.source() instanceof Source.LookedUp lookedUp) {
            formulas.search(lookedUp);
        }
        formulas.search(flow.source(), flow.filter(), flow.columns());
        return formulas;
    }

    /** Throws the first failure among the rows under a prefix of the flow's key. */
    void requireNoFailure(Snapshot snapshot, List<Object> keyPrefix) {
        firstFailure(snapshot, keyPrefix).ifPresent(failure -> {
            throw failure;
        });
    }

    Optional<SqlException> firstFailure(Snapshot snapshot, List<Object> keyPrefix) {
        for (Flow search : searches) {
            try (RowCursor failures = snapshot.scan(search, keyPrefix)) {
                Object[] failure = failures.next();
                if (failure != null) {
                    String[] stateAndMessage = ((String) failure[0]).split(":", 2);
                    return Optional.of(new RevealingException(
                            SqlState.valueOf(stateAndMessage[0]),
                            "%s in view \"%s\", in a formula that uses the time".formatted(stateAndMessage[1], view),
                            "view \"%s\" fails in a formula that uses the time".formatted(view)));
                }
            }
        }
        return Optional.empty();
    }

    private void search(Source.LookedUp source) {
        source.sides().forEach(side -> search(new Source.Stored(side.store()), side.filter(), side.columns()));
        var unfiltered = new Source.LookedUp(source.rows(), source.lookups(), Expression.TRUE);
        search(
                unfiltered,
                Expression.TRUE,
                source.lookups().stream()
                        .flatMap(lookup -> lookup.key().stream())
                        .toList());
        search(unfiltered, source.filter(), List.of());
    }

    private void search(Source source, Expression filter, List<Expression> columns) {
        Map<Boolean, List<Expression>> byTime =
                Expressions.conjuncts(filter).stream().collect(Collectors.partitioningBy(Clock::isIn));
        Expression timed = Expressions.and(byTime.get(true));
        var failures = new ArrayList<Expression>();
        if (canFail(timed)) {
            failures.add(failureOf(timed));
        }
        columns.stream()
                .filter(this::canFail)
                .forEach(column -> failures.add(
                        new Expression.Call(Function.CASE, List.of(timed, failureOf(column), NO_FAILURE), Type.TEXT)));
        if (!failures.isEmpty()) {
            Expression first = new Expression.Call(Function.COALESCE, List.copyOf(failures), Type.TEXT);
            Expression fails = Expressions.not(Calls.of(Function.IS_NULL, first));
            Expression wanted = Expressions.and(Lists.concatenate(byTime.get(false), List.of(fails)));
            searches.add(
                    new Flow(source, wanted, List.of(first), Expression.ONE).rewrite(value -> Clock.at(time, value)));
        }
    }

    private boolean canFail(Expression expression) {
        return Clock.isIn(expression) && Facts.canFail(Clock.at(time, expression));
    }

    private static Expression failureOf(Expression expression) {
        return new Expression.Call(Function.FAILURE_OF, List.of(expression), Type.TEXT);
    }
}
