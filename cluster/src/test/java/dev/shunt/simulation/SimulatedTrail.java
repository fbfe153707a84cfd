package dev.shunt.simulation;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import java.util.ArrayList;
import java.util.List;

/** One node's trail, over all its runs. The simulation has one thread. */
final class SimulatedTrail implements Trail {
    private final List<Death> deaths = new ArrayList<>();
    private List<StoreId> interruptedIn = List.of();
    private List<StoreId> marked = List.of();

    @Override
    public void mark(List<StoreId> stores, boolean inBackfill) {
        marked = stores;
    }

    @Override
    public List<Death> deaths() {
        return List.copyOf(deaths);
    }

    @Override
    public void interrupt(List<StoreId> stores) {
        interruptedIn = stores;
    }

    @Override
    public List<StoreId> interruptedIn() {
        return interruptedIn;
    }

    boolean isComputing() {
        return !marked.isEmpty();
    }

    void runOutOfMemory(long atMillis) {
        deaths.add(new Death(atMillis, marked, List.of()));
    }
}
