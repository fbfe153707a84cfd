package dev.shunt.session;

import dev.shunt.algebra.Relation;
import dev.shunt.codec.Feature;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.topology.Format;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shards may compute any formula over stored rows, so during an upgrade those cannot have a function that the older release lacks. */
final class NewFunctions {
    /** With the feature level that each needs. */
    private static final Map<Function, Integer> LEVELS = Stream.of(Function.values())
            .collect(Collectors.toMap(
                    function -> function,
                    function ->
                            Feature.newerThan(0, function).map(Feature::level).orElse(0)));

    private NewFunctions() {}

    /** @param stored has no system tables, which this node reads by itself */
    static void refuse(Relation query, Catalog stored, int level) {
        if (level < Format.featureLevel()) {
            var _ = check(query, stored, level);
        }
    }

    /** Gives whether it reads stored rows. */
    private static boolean check(Relation relation, Catalog stored, int level) {
        boolean readsStored =
                relation instanceof Relation.Scan scan && stored.relations().containsKey(scan.name());
        for (Relation input : relation.inputs()) {
            readsStored |= check(input, stored, level);
        }
        if (readsStored && relation.expressions().stream().anyMatch(formula -> isNewer(formula, level))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    ("the statement uses a function that is new in this release, and the cluster is at feature level %d."
                                    + " Start all nodes with the new release, and end any hold with shunt upgrade --finish")
                            .formatted(level));
        }
        return readsStored;
    }

    private static boolean isNewer(Expression formula, int level) {
        return formula instanceof Expression.Call call
                && (LEVELS.get(call.function()) > level
                        || call.arguments().stream().anyMatch(argument -> isNewer(argument, level)));
    }
}
