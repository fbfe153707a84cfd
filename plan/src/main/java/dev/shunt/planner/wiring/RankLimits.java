package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sets how many ranks each ranking shows. It keeps all of its rows anyway, and each reader filters by rank itself, so
 * the limit only saves work, and may change from one dataflow to the next.
 */
public final class RankLimits {
    private static final long ALL = Long.MAX_VALUE;

    private final Map<StoreId, Long> limits = new HashMap<>();

    /** Makes room for the ranks that these edges pass. */
    public void admit(List<Edge> readers) {
        for (Edge edge : readers) {
            if (edge.input() instanceof Input.Scan scan) {
                limits.merge(scan.store(), lastRank(edge), Math::max);
            }
        }
    }

    /** The greatest rank that a scan of a ranking can pass. */
    static long lastRank(Edge scan) {
        return Expressions.conjuncts(scan.filter()).stream()
                .mapToLong(RankLimits::bound)
                .min()
                .orElse(ALL);
    }

    /** Makes room for all that the store shows now. */
    public void admit(Store store) {
        if (store instanceof Store.Ranking ranking) {
            limits.merge(store.id(), ranking.limit().orElse(ALL), Math::max);
        }
    }

    public boolean agreeWith(RankLimits others, Predicate<StoreId> isRanking) {
        return Stream.concat(limits.keySet().stream(), others.limits.keySet().stream())
                .filter(isRanking)
                .allMatch(store -> Objects.equals(limits.get(store), others.limits.get(store)));
    }

    public void applyTo(Circuit circuit) {
        for (Store store : List.copyOf(circuit.stores())) {
            if (store instanceof Store.Ranking ranking) {
                // One that is only retained has no reader. Without its limit it would have to keep pages, at every
                // write.
                long limit = limits.getOrDefault(store.id(), ranking.limit().orElse(ALL));
                circuit.put(ranking.withLimit(limit == ALL ? OptionalLong.empty() : OptionalLong.of(limit)));
            }
        }
    }

    /** Terms are spelt with LESS and never with GREATER. */
    private static long bound(Expression conjunct) {
        if (!(conjunct instanceof Expression.Call call)
                || !List.of(Function.LESS, Function.LESS_OR_EQUAL, Function.EQUAL)
                        .contains(call.function())) {
            return ALL;
        }
        int rank = call.function() == Function.EQUAL && call.argument(0) instanceof Expression.Constant ? 1 : 0;
        return call.argument(rank) instanceof Expression.Column column
                        && Port.at(column.index()).column() == Port.EXTRA
                        && call.argument(1 - rank) instanceof Expression.Constant constant
                        && constant.value() instanceof Long bound
                ? Math.max(1, bound) - (call.function() == Function.LESS ? 1 : 0)
                : ALL;
    }
}
