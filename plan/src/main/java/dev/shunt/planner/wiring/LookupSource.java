package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The one source for some edges that have the same lookups. It passes on what any of them reads, and tests the conjuncts that
 * all of them have, each as early as it can.
 */
final class LookupSource {
    private final Set<Expression> common;
    private final SourceRow row;
    private final Source source;

    LookupSource(List<Edge> edges, BiFunction<Expression, StoreId, Expression> toPositions) {
        Input input = edges.getFirst().input();
        common = new LinkedHashSet<>(Expressions.conjuncts(edges.getFirst().filter()));
        edges.forEach(edge -> common.retainAll(Expressions.conjuncts(edge.filter())));
        var rest = new ArrayList<>(common);
        var early = new ArrayList<Expression>();
        for (int side = 0; side <= input.lookups().size(); side++) {
            // Elsewhere a row that fails would count as missing, and what looked it up would stay.
            boolean required = side == Port.LEFT || common.contains(Port.presence(side));
            early.add(required ? SplitJoin.take(rest, side) : Expression.TRUE);
        }
        var reads = new ArrayList<Expression.Column>();
        rest.forEach(conjunct -> Port.collect(conjunct, reads));
        edges.forEach(edge -> reads.addAll(above(edge).reads()));
        var passed = new TreeMap<Integer, Type>();
        reads.forEach(read -> passed.putIfAbsent(read.index(), read.type()));
        row = new SourceRow(passed, toPositions);
        Source.Side rows = row.add(Port.LEFT, input.storeAt(Port.LEFT), early.getFirst());
        var lookups = new ArrayList<Source.Lookup>();
        for (Lookup lookup : input.lookups()) {
            int side = lookups.size() + 1;
            lookups.add(new Source.Lookup(
                    row.add(side, lookup.store(), early.get(side)),
                    lookup.key().stream().map(row::read).toList(),
                    lookup.referrers()));
        }
        source = new Source.LookedUp(rows, List.copyOf(lookups), row.read(Expressions.and(rest)));
    }

    /** For one of the edges, or one that reads no more than they do. */
    Flow flow(Edge edge) {
        Edge above = above(edge).over(edge.input(), row::read);
        return new Flow(source, above.filter(), above.columns(), above.copies());
    }

    private Edge above(Edge edge) {
        return edge.withFilter(Expressions.and(Expressions.conjuncts(edge.filter()).stream()
                .filter(conjunct -> !common.contains(conjunct))
                .toList()));
    }
}
