package dev.shunt.inspect;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Picks a share of a query's rows by a hash of some of their columns. Both sides of a comparison apply the same test to
 * their result, so a sample can miss a difference but never makes one up.
 */
final class Sampling {
    private static final long RANGE = 1L << 30;

    private Sampling() {}

    /**
     * It hashes the columns that come from the earliest input that any comes from, as that is usually the largest. The
     * test then sinks down to that input's shards. Empty if there is no such column, as a sample would then save nothing.
     */
    static Optional<Expression> predicate(Relation query, double share, long seed) {
        if (share >= 1) {
            return Optional.empty();
        }
        Map<Expression, Set<String>> reached = new LinkedHashMap<>();
        for (Expression column : Expressions.identity(query.types())) {
            reached.put(column, inputsReached(query, test(List.of(column), share, seed)));
        }
        return Definitions.inputs(query).stream()
                .map(input -> reached.keySet().stream()
                        .filter(column -> reached.get(column).contains(input))
                        .toList())
                .filter(columns -> !columns.isEmpty())
                .findFirst()
                .map(columns -> test(columns, share, seed));
    }

    static boolean reachesAnInput(Relation query, Expression column) {
        return !inputsReached(query, test(List.of(column), 0.5, 0)).isEmpty();
    }

    private static Expression test(List<Expression> columns, double share, long seed) {
        Expression hash = Calls.of(Function.HASH, Lists.concatenate(columns, List.of(number(seed))));
        return Calls.of(
                Function.LESS, Calls.of(Function.BIT_AND, hash, number(RANGE - 1)), number((long) (share * RANGE)));
    }

    private static Set<String> inputsReached(Relation query, Expression test) {
        return Definitions.parts(PushDownFilters.apply(new Relation.Filter(query, test)))
                .flatMap(part -> part instanceof Relation.Filter(Relation.Scan scan, Expression condition)
                                && hashesAColumn(condition)
                        ? Stream.of(scan.name())
                        : Stream.empty())
                .collect(Collectors.toSet());
    }

    private static boolean hashesAColumn(Expression expression) {
        return expression instanceof Expression.Call call
                && (call.function() == Function.HASH
                        ? !Expressions.columns(call).isEmpty()
                        : call.arguments().stream().anyMatch(Sampling::hashesAColumn));
    }

    private static Expression number(long value) {
        return new Expression.Constant(value, Type.BIGINT);
    }
}
