package dev.shunt.planner.reuse;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.layout.Provenance;
import dev.shunt.planner.layout.Provenance.Origin;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Follows the columns of a circuit's edges up to the tables. The circuit may grow, but no part may get other edges. */
final class ColumnTracer {
    private record Stored(StoreId store, int column) {}

    private final Circuit circuit;
    private final Map<Stored, Provenance> known = new HashMap<>();

    /** Each column of some new edges is compared with each of several old ones. */
    private final IdentityHashMap<List<Edge>, Provenance[]> knownOfEdges = new IdentityHashMap<>();

    ColumnTracer(Circuit circuit) {
        this.circuit = circuit;
    }

    /** Of what the edges give in one position. */
    Provenance of(List<Edge> edges, int column) {
        if (edges.isEmpty()) {
            return Provenance.NONE;
        }
        Provenance[] columns = knownOfEdges.computeIfAbsent(
                edges, _ -> new Provenance[edges.getFirst().columns().size()]);
        if (columns[column] == null) {
            columns[column] = trace(edges, column);
        }
        return columns[column];
    }

    private Provenance trace(List<Edge> edges, int column) {
        var each = new ArrayList<Provenance>(edges.size());
        for (Edge edge : edges) {
            each.add(of(edge, edge.columns().get(column)));
        }
        return each.size() == 1 ? each.getFirst() : Provenance.union(each);
    }

    Provenance of(Edge edge, Expression value) {
        return switch (value) {
            case Expression.Constant constant -> Provenance.ofConstant(constant.value());
            case Expression.Parameter _ -> Provenance.NONE;
            case Expression.Column column -> {
                Port port = Port.at(column.index());
                yield of(edge.storeAt(port), port.column());
            }
            case Expression.Call call
            when call.function() == Function.ELEMENT
                    && call.argument(0) instanceof Expression.Column results
                    && Port.at(results.index()).column() == Port.EXTRA
                    && circuit.store(edge.storeAt(Port.at(results.index()))) instanceof Store.Ranking ranking
                    && call.argument(1) instanceof Expression.Constant(Long position, var _) ->
                of(ranking, ranking.window().orElseThrow().calls().get(position.intValue() - 1));
            case Expression.Call call ->
                Provenance.union(Provenance.valuesAmong(call.function(), call.arguments()).stream()
                        .map(argument -> of(edge, argument))
                        .toList());
        };
    }

    private Provenance of(Store.Ranking window, WindowCall call) {
        return Provenance.union(Expressions.columns(call.argument()).stream()
                        .mapToObj(column -> of(window.id(), column))
                        .toList())
                .and(new Origin.Computed(call.kind()));
    }

    /** {@code column} is as in a {@link Port}. */
    Provenance of(StoreId id, int column) {
        var stored = new Stored(id, column);
        Provenance found = known.get(stored);
        if (found == null) {
            found = trace(circuit.store(id), column);
            known.put(stored, found);
        }
        return found;
    }

    private Provenance trace(Store store, int column) {
        if (column == Port.EXTRA) {
            return store instanceof Store.Ranking ranking
                    ? Provenance.of(new Origin.Computed(ranking.kind()))
                    : Provenance.NONE;
        }
        Part part = Part.holding(store, column);
        return switch (store) {
            case Store.Table table -> Provenance.of(new Origin.Column(table.id(), column));
            case Store.Groups groups
            when column >= groups.keyWidth() ->
                of(circuit.edgesInto(part), groups.keyWidth())
                        .and(new Origin.Computed(groups.accumulators()
                                .get(Part.of(groups).indexOf(part))
                                .kind()));
            case Store.Ranking ranking
            when ranking.callAt(column).isPresent() ->
                of(ranking, ranking.callAt(column).get().function());
            case Store.Derived _ -> of(circuit.edgesInto(part), column);
        };
    }
}
