package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The new stores that have the rows of a live store or of a fork, and more columns after those. They let a reader of the narrower store be
 * compared with a reader of the wider, and so be kept or patched.
 *
 * <p>Safety: the two have the same rows once all fills have finished, which is all that a patch's corrections need. But the wider one
 * starts empty, so an edge that must give its rows from the start goes on reading the narrower.
 */
final class WiderStores {
    /** A stack's calls follow the fed columns, and so lie further on by as many as were added. */
    private record Narrower(StoreId store, int width, int added) {}

    private final Map<StoreId, Narrower> byWider = new HashMap<>();

    void add(StoreId wider, StoreId narrower, int width, int added) {
        byWider.put(wider, new Narrower(narrower, width, added));
    }

    Optional<StoreId> narrowerOf(StoreId store) {
        return Optional.ofNullable(byWider.get(store)).map(Narrower::store);
    }

    StoreId orNarrower(StoreId store) {
        return narrowerOf(store).orElse(store);
    }

    boolean anyIn(Input input) {
        return !byWider.isEmpty() && !Collections.disjoint(byWider.keySet(), input.stores());
    }

    /** For an edge that has been put onto wider stores, and still names the columns of the narrower ones. */
    Edge renumbered(Edge edge) {
        return anyIn(edge.input()) ? shifted(edge, 1) : edge;
    }

    /** Takes such an edge back, once it has been renumbered. */
    Edge overNarrower(Edge edge) {
        return anyIn(edge.input()) ? shifted(edge, -1).map(this::orNarrower, each -> each) : edge;
    }

    private Edge shifted(Edge edge, int direction) {
        return edge.map(
                id -> id,
                expression -> Port.move(expression, port -> {
                    Narrower narrower = byWider.get(edge.storeAt(port));
                    return narrower == null || port.column() < narrower.width
                            ? port
                            : new Port(port.side(), port.column() + direction * narrower.added);
                }));
    }
}
