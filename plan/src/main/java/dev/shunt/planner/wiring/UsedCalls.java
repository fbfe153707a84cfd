package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowStack;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the calls of each {@link WindowStack} that something reads. The others only cost the upkeep of their pages, and are dropped. */
public final class UsedCalls {
    private final Circuit circuit;
    private final Map<StoreId, BitSet> columns = new HashMap<>();

    public UsedCalls(Circuit circuit) {
        this.circuit = circuit;
    }

    /** Those that some readers need, or the inputs of some parts. */
    public static UsedCalls by(Collection<List<Edge>> readers, Collection<Part> parts, Circuit circuit) {
        var calls = new UsedCalls(circuit);
        readers.forEach(calls::admit);
        parts.forEach(part -> calls.admit(circuit.edgesInto(part)));
        return calls;
    }

    public void admit(List<Edge> readers) {
        for (Edge edge : readers) {
            edge.input()
                    .root()
                    .filter(store -> stackOf(store).isPresent())
                    .ifPresent(store -> edge.reads().stream()
                            .map(read -> Port.at(read.index()))
                            .filter(port -> port.side() == Port.LEFT)
                            .forEach(port -> columnsOf(store).set(port.column())));
        }
    }

    public void admitAllOf(StoreId store) {
        stackOf(store)
                .ifPresent(
                        stack -> stack.calls().forEach(call -> columnsOf(store).set(call.column())));
    }

    /** Whether it has every call that the others have. */
    public boolean includes(UsedCalls others) {
        return others.columns.keySet().stream()
                .allMatch(store ->
                        used(store).calls().containsAll(others.used(store).calls()));
    }

    public void dropTheRest() {
        for (Store store : List.copyOf(circuit.stores())) {
            if (store instanceof Store.Ranking ranking && ranking.stack().isPresent()) {
                circuit.put(ranking.withStack(used(store.id())));
            }
        }
    }

    private WindowStack used(StoreId store) {
        return stackOf(store).orElseThrow().giving(columnsOf(store));
    }

    private BitSet columnsOf(StoreId store) {
        return columns.computeIfAbsent(store, _ -> new BitSet());
    }

    private Optional<WindowStack> stackOf(StoreId store) {
        return circuit.store(store) instanceof Store.Ranking ranking ? ranking.stack() : Optional.empty();
    }
}
