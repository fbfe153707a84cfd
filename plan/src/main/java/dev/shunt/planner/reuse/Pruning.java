package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Lowering;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.UsedCalls;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Frees the state of a version that nothing needs. The version's catalog stays valid. */
public final class Pruning {
    private final Circuit circuit;
    private final List<Label> labels;
    private final Set<Part> kept = new HashSet<>();
    private final int used;
    private final UsedCalls usedCalls;
    private final UsedCalls calls;

    public Pruning(Catalog catalog, Dataflow dataflow, List<Label> labels) {
        this.labels = labels;
        circuit = Lifting.lift(dataflow);
        add(readBy(catalog, circuit));
        used = kept.size();
        List<List<Edge>> readers = readersOf(catalog, circuit);
        usedCalls = UsedCalls.by(readers, kept, circuit);
        calls = UsedCalls.by(readers, List.of(), circuit);
    }

    /** Keeps what is still here of the state that another version reads. */
    public void keepStateOf(Catalog catalog, Dataflow dataflow) {
        Circuit other = Lifting.lift(dataflow);
        readersOf(catalog, other).forEach(calls::admit);
        add(other.upstreamOf(readBy(catalog, other)).stream()
                .filter(circuit::has)
                .toList());
    }

    /** Keeps all accumulators and window calls of these stores. */
    public void keep(Set<StoreId> stores) {
        stores.forEach(calls::admitAllOf);
        add(stores.stream()
                .filter(circuit::has)
                .flatMap(store -> Part.of(circuit.store(store)).stream())
                .toList());
    }

    public boolean keepsMoreThanIsUsed() {
        return kept.size() > used || !usedCalls.includes(calls);
    }

    public Dataflow dataflow() {
        kept.forEach(part -> calls.admit(circuit.edgesInto(part)));
        calls.dropTheRest();
        return Lowering.of(circuit, kept).dataflow();
    }

    public List<Label> labels() {
        return labels.stream()
                .flatMap(label -> label.within(kept, circuit.store(label.store())).stream())
                .toList();
    }

    /** The catalog reads accumulators by position, so one that comes before a kept one is kept too. */
    private void add(Collection<Part> roots) {
        Collection<Part> more = roots;
        while (kept.addAll(circuit.upstreamOf(more))) {
            more = kept.stream().flatMap(this::earlierInStore).distinct().toList();
        }
    }

    private Stream<Part> earlierInStore(Part part) {
        return Part.of(circuit.store(part.store())).stream().takeWhile(other -> !other.equals(part));
    }

    private static List<List<Edge>> readersOf(Catalog catalog, Circuit circuit) {
        return catalog.relations().values().stream()
                .map(readable -> Lifting.lift(readable.flows(), circuit))
                .toList();
    }

    private static Set<Part> readBy(Catalog catalog, Circuit circuit) {
        var parts = new HashSet<Part>();
        catalog.relations().values().forEach(readable -> parts.addAll(readBy(readable, circuit)));
        return parts;
    }

    static Set<Part> readBy(Catalog.Readable readable, Circuit circuit) {
        Set<Part> parts = circuit.readBy(Lifting.lift(readable.flows(), circuit));
        readable.checks().forEach(check -> parts.add(Part.whole(check)));
        return parts;
    }
}
