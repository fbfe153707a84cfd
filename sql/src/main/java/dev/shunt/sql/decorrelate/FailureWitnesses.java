package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.AggregateCall.Kind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Lets a subquery's aggregate fail where its value is used, and not where it is computed, so that it needs no guard. Each group
 * keeps one of the values on which the argument fails, and whatever reads the result evaluates the argument for that again.
 * It serves a view of the time that cannot have {@link CarriedFailures}, as none can below feature level 5.
 */
final class FailureWitnesses {
    private FailureWitnesses() {}

    /** The calls' results. {@code attach} computes aggregates over a relation. */
    static List<Expression> of(
            Relation relation,
            List<AggregateCall> calls,
            BiFunction<Relation, List<AggregateCall>, List<Expression>> attach) {
        if (relation instanceof Relation.Project(Relation input, List<Expression> columns)) {
            List<AggregateCall> below = calls.stream()
                    .map(call -> call.rewrite(value -> Expressions.substitute(value, columns)))
                    .toList();
            if (below.stream().anyMatch(call -> culpritOf(call, input).isPresent())) {
                return of(input, below, attach);
            }
        }
        var computed = new ArrayList<>(calls);
        for (int index = 0; index < calls.size(); index++) {
            AggregateCall call = calls.get(index);
            Optional<Column> culprit = culpritOf(call, relation);
            if (culprit.isPresent()) {
                Expression safe = Expressions.unlessItFails(call.argument());
                computed.set(index, new AggregateCall(call.kind(), safe, call.distinct(), call.filter(), call.type()));
                computed.addAll(countAndWitness(call, culprit.get()));
            }
        }
        List<Expression> results = attach.apply(relation, List.copyOf(computed));
        var values = new ArrayList<>(results.subList(0, calls.size()));
        for (int index = 0, next = calls.size(); index < calls.size(); index++) {
            if (culpritOf(calls.get(index), relation).isPresent()) {
                Expression argument = calls.get(index).argument();
                values.set(
                        index, unlessAnyFailed(values.get(index), argument, results.get(next), results.get(next + 1)));
                next += 2;
            }
        }
        return values;
    }

    /** The one column on which it depends whether the argument fails. Of several, the least values could be of different rows. */
    private static Optional<Column> culpritOf(AggregateCall call, Relation input) {
        List<Expression> read = Relations.leaves(call.argument())
                .filter(leaf -> !(leaf instanceof Constant))
                .distinct()
                .toList();
        return read.size() == 1
                        && read.getFirst() instanceof Column column
                        && (column.type().kind().textual()
                                || column.type().kind().integral())
                        && Facts.canFail(call.argument())
                        && !Clock.isIn(call.argument())
                        && !Relations.canFailOver(input, column)
                ? Optional.of(column)
                : Optional.empty();
    }

    /** The count is needed as the witness may be NULL. */
    private static List<AggregateCall> countAndWitness(AggregateCall call, Column culprit) {
        Expression succeeds = TypedCalls.isNull(new Call(Function.FAILURE_OF, List.of(call.argument()), Type.TEXT));
        Expression fails = Expressions.and(List.of(call.filter(), Expressions.not(succeeds)));
        return List.of(
                new AggregateCall(Kind.COUNT, Expression.ONE, false, fails, Type.BIGINT),
                new AggregateCall(Kind.MIN, culprit, false, fails, culprit.type()));
    }

    private static Expression unlessAnyFailed(
            Expression value, Expression argument, Expression count, Expression witness) {
        Expression again = Expressions.replaceLeaves(argument, leaf -> leaf instanceof Column ? witness : leaf);
        Expression someFailed = TypedCalls.test(Function.GREATER, count, new Constant(0L, Type.BIGINT));
        // The test only has to evaluate it. The planner would answer one such as IS NULL by itself, where it can.
        Expression hash = new Call(Function.HASH, List.of(again), Type.BIGINT);
        Expression failing =
                TypedCalls.onlyIf(TypedCalls.test(Function.EQUAL, hash, new Constant(0L, Type.BIGINT)), value);
        return new Call(Function.CASE, List.of(someFailed, failing, value), value.type());
    }
}
