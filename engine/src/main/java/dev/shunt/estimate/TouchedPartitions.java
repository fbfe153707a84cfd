package dev.shunt.estimate;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The share of a window's rows that lie in the partitions which a patch can touch. Leaving out the 2% of rows that are crawlers' changes no
 * other visitor's results, where leaving out any 2% changes most. A small sample cannot tell the two apart, but the patch's filter does.
 */
final class TouchedPartitions {
    private TouchedPartitions() {}

    /** It is 1 if nothing is known. */
    static double share(Store.Ranking fork, List<StoreInput> inputs, Scope scope, ExpectedContents contents) {
        double most = 0;
        for (StoreInput input : inputs) {
            if (input.fill().isPresent()) {
                most = Math.max(most, sharePassed(input.flow(), fork.keyWidth(), contents));
            } else if (!Scope.storesOf(input.flow().source()).stream().allMatch(scope::isLive)) {
                return 1;
            }
        }
        return most;
    }

    /** By those of its conditions that are the same for all rows of a partition. */
    private static double sharePassed(Flow flow, int keyWidth, ExpectedContents contents) {
        var known = new HashSet<>(flow.columns().subList(0, keyWidth));
        var knownColumns = new HashSet<Integer>();
        Source source = flow.source();
        double all = contents.of(source).rows().size();
        if (source instanceof Source.LookedUp(Source.Side rows, List<Source.Lookup> lookups, Expression filter)) {
            int column = rows.columns().size();
            for (Source.Lookup lookup : lookups) {
                boolean isKnown = lookup.key().stream().allMatch(key -> follows(key, known, knownColumns));
                for (int end = column + lookup.side().columns().size(); column < end; column++) {
                    if (isKnown) {
                        knownColumns.add(column);
                    }
                }
            }
            source = new Source.LookedUp(rows, lookups, conjunctsThatFollow(filter, known, knownColumns));
            all = contents.of(rows.store()).where(rows.filter()).size();
        }
        double passed = contents.of(source)
                .rows()
                .where(conjunctsThatFollow(flow.filter(), known, knownColumns))
                .size();
        return all == 0 ? 1 : Math.min(1, passed / all);
    }

    private static Expression conjunctsThatFollow(Expression filter, Set<Expression> known, Set<Integer> columns) {
        return Expressions.and(Expressions.conjuncts(filter).stream()
                .filter(conjunct -> follows(conjunct, known, columns))
                .toList());
    }

    private static boolean follows(Expression value, Set<Expression> known, Set<Integer> columns) {
        return known.contains(value)
                || switch (value) {
                    case Expression.Column read -> columns.contains(read.index());
                    case Expression.Call call ->
                        call.arguments().stream().allMatch(argument -> follows(argument, known, columns));
                    case Expression.Constant _, Expression.Parameter _ -> true;
                };
    }
}
