package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An index of (home, key) that gives each shard the keys to which its rows refer, and whose row fails a condition. It takes the place of a
 * {@link Copy} of the columns that only this condition reads. When an edit drops a few orders, it has just those, so it is quick to build
 * and to load, and a patch can start from it.
 */
public record Exclusions(StoreId id, Condition condition) {
    /** An older planner would take it for a copy of all rows. */
    public static final int FEATURE_LEVEL = 6;

    /**
     * A test of one row of a table, which a key leads to through other tables or none.
     *
     * @param path as in a {@link Copy.Column}
     * @param conjuncts over a scan of the last on the path
     */
    public record Condition(ForeignKey foreignKey, List<Lookup> path, List<Expression> conjuncts) {
        public Copy.Family family() {
            return new Copy.Family(foreignKey, path.getFirst().store(), List.of());
        }

        public Condition of(ForeignKey other) {
            return new Condition(other, path, conjuncts);
        }

        public List<Copy.Column> columns() {
            var reads = new ArrayList<Expression.Column>();
            conjuncts.forEach(conjunct -> Port.collect(conjunct, reads));
            return reads.stream()
                    .map(read -> new Copy.Column(path, ForeignKey.withWidestType(read)))
                    .toList();
        }

        List<Expression> on(int side) {
            return Expressions.each(conjuncts, conjunct -> Port.onSide(conjunct, side));
        }

        /** Adds the lookups that it reads, of which the first has the given key. */
        Expression addTo(LookupTree tree, List<Expression> key) {
            return Expressions.and(on(columns().getFirst().addTo(tree, key).side()));
        }

        /** What {@code test} says of one side, if it reads only stored columns of that, and only tables lead there from {@code top}. */
        static Optional<Condition> of(Expression test, ForeignKey key, List<Lookup> lookups, int top, Circuit circuit) {
            var reads = new ArrayList<Expression.Column>();
            Port.collect(test, reads);
            List<Lookup> path = Copy.Column.at(lookups, top, reads.getFirst()).path();
            return path.stream().allMatch(step -> circuit.store(step.store()) instanceof Store.Table)
                    ? Optional.of(new Condition(key, path, Expressions.conjuncts(Port.onSide(test, Port.LEFT))))
                    : Optional.empty();
        }
    }

    /** For the input of a store that is read through referrers. That of a copy tests only that its key finds a row. */
    public static boolean areFedBy(Flow flow) {
        return flow.source() instanceof Source.LookedUp source
                && Stream.concat(
                                source.sides().stream().map(Source.Side::filter),
                                Stream.of(source.filter(), flow.filter()))
                        .anyMatch(Expression.Call.class::isInstance);
    }

    /** What feeds it. */
    public Edge edgeFrom(StoreId demand) {
        Edge all = new Copy(id, condition.family(), List.of()).edgeFrom(demand);
        var tree = new LookupTree(demand);
        tree.add(all.input().lookups().getFirst());
        Expression fails = Truth.fails(
                condition.addTo(tree, all.input().lookups().getFirst().key()));
        return LookupTree.trimmed(
                all.withInput(tree.input()).withFilter(Expressions.and(List.of(all.filter(), fails))));
    }

    static Expression hasNoRow(int side) {
        return new Expression.Call(Function.IS_NULL, List.of(Port.presence(side)), Type.BOOLEAN);
    }
}
