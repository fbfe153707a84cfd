package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.query.scan.ScanOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses between a table or view and its indexes. It has no statistics, and goes by how much of each key a query uses.
 *
 * @param usesKeys false for a query that checks others, and so must share none of their short cuts. It reads no index, its
 *     filters narrow no scan, and it trusts no stored order
 */
record IndexChoice(Snapshot snapshot, boolean usesKeys) {
    private record Fit(int fixedColumns, boolean bounded, int sortedKeys, boolean partial) {
        static final Comparator<Fit> ORDER = Comparator.comparingInt(Fit::fixedColumns)
                .thenComparing(Fit::bounded)
                .thenComparingInt(Fit::sortedKeys)
                .thenComparing(Fit::partial);

        static Fit of(Fragment fragment, List<SortKey> order, boolean partial) {
            return new Fit(
                    fragment.read().fixedColumns(),
                    fragment.read().isBounded(),
                    fragment.serving(order).map(ScanOrder.Served::keys).orElse(0),
                    partial);
        }
    }

    /** Empty unless the relation is a {@link Fragment}. Only the first rows in {@code order} will be read of it, unless that is empty. */
    Optional<Fragment> fragmentOf(Relation relation, List<SortKey> order) {
        return Fragment.of(relation, snapshot, usesKeys)
                .map(plain -> !usesKeys || plain.read().isByKey() ? plain : best(plain, relation, order));
    }

    /** The fragment as it is read from this index, or from its own table or view. */
    Optional<Fragment> fragmentFrom(String name, Relation relation) {
        return Fragment.of(relation, snapshot, usesKeys)
                .flatMap(plain -> plain.name().equals(name)
                        ? Optional.of(plain)
                        : fromIndex(name, plain, FlatSelection.of(relation)));
    }

    private Optional<Fragment> fromIndex(String name, Fragment plain, FlatSelection selection) {
        Map<String, Catalog.Readable> relations = snapshot.catalog().relations();
        return selection
                .fromIndex(
                        name, relations.get(name), relations.get(plain.name()).fields())
                .flatMap(rewritten -> Fragment.of(rewritten, snapshot, usesKeys));
    }

    private Fragment best(Fragment plain, Relation relation, List<SortKey> order) {
        List<String> indexes = snapshot.indexesOf(plain.name());
        if (indexes.isEmpty()) {
            return plain;
        }
        Map<String, Catalog.Readable> relations = snapshot.catalog().relations();
        FlatSelection selection = FlatSelection.of(relation);
        Fragment best = plain;
        Fit bestFit = Fit.of(plain, order, false);
        for (String name : indexes) {
            Catalog.Readable index = relations.get(name);
            Optional<Fragment> candidate = fromIndex(name, plain, selection);
            if (candidate.isPresent()) {
                Fit fit = Fit.of(
                        candidate.get(),
                        order,
                        !index.index().orElseThrow().predicate().equals(Expression.TRUE));
                if (Fit.ORDER.compare(fit, bestFit) > 0) {
                    best = candidate.get();
                    bestFit = fit;
                }
            }
        }
        return best;
    }
}
