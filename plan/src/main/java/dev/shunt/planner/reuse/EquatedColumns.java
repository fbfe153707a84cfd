package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.Provenance;
import dev.shunt.planner.layout.Provenance.Origin;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.Part;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The base columns that the live joins equate, such as {@code orders.shop} and {@code shops.id}. A store above such a join holds
 * either, and an edit may change which. Their provenances then have nothing in common, though the values are the same.
 */
final class EquatedColumns {
    /** Any origin in common says more. */
    static final double WORTH = 0.01;

    private final Circuit circuit;
    private final ColumnTracer tracer;
    private final Map<Provenance, Provenance> joined = new HashMap<>();

    /** Leads from a column towards the one that stands for all that it equals. Null until it is needed. */
    private Map<Origin, Origin> parents;

    EquatedColumns(Circuit circuit, ColumnTracer tracer) {
        this.circuit = circuit;
        this.tracer = tracer;
    }

    /** As {@link Provenance#similarity}, but a little above 0 for columns that are only joined to each other. */
    double similarity(Provenance one, Provenance other) {
        double own = one.similarity(other);
        return own > 0 ? own : WORTH * joined(one).similarity(joined(other));
    }

    /** Follows all live joins, unless that has been done. */
    void prepare() {
        if (parents == null) {
            parents = new HashMap<>();
            var seen = new HashSet<Input>();
            circuit.stores().stream()
                    .flatMap(store -> Part.of(store).stream())
                    .flatMap(part -> circuit.edgesInto(part).stream())
                    .filter(edge -> seen.add(edge.input()))
                    .forEach(this::follow);
        }
    }

    private Provenance joined(Provenance values) {
        prepare();
        return joined.computeIfAbsent(
                values,
                _ -> new Provenance(values.origins().stream().map(this::rootOf).collect(Collectors.toSet())));
    }

    private void follow(Edge edge) {
        if (edge.input() instanceof Input.Join join) {
            for (int part = 0; part < join.keyWidth(); part++) {
                equate(keyOf(join.left(), part), keyOf(join.right(), part));
            }
        }
        for (Lookup lookup : edge.input().lookups()) {
            for (int part = 0; part < lookup.key().size(); part++) {
                equate(tracer.of(edge, lookup.key().get(part)), keyOf(lookup.store(), part));
            }
        }
    }

    private Provenance keyOf(StoreId id, int part) {
        Store store = circuit.store(id);
        return tracer.of(id, store.keyColumns().get(part));
    }

    private void equate(Provenance one, Provenance other) {
        List<Origin> roots = Stream.concat(one.origins().stream(), other.origins().stream())
                .filter(Origin.Column.class::isInstance)
                .map(this::rootOf)
                .distinct()
                .toList();
        roots.stream().skip(1).forEach(root -> parents.put(root, roots.getFirst()));
    }

    private Origin rootOf(Origin origin) {
        Origin root = origin;
        while (parents.containsKey(root)) {
            root = parents.get(root);
        }
        return root;
    }
}
