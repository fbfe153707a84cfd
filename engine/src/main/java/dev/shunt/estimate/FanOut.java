package dev.shunt.estimate;

import dev.shunt.dataflow.StoreId;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one row that a migration writes as a change can set off in its epoch, down to the last store that it reaches. */
final class FanOut {
    private final WorkCount count;

    /** The steps that follow from each entry that is written to a store. */
    private final Map<StoreId, Double> stepsBelow = new HashMap<>();

    private final Map<Integer, Scan> scans = new LinkedHashMap<>();

    /**
     * A fill, and how many inputs it has.
     *
     * @param stepsPerChange what those take for each row of the source that a writer changes
     * @param stepsBelowAnEntry what follows from each entry that the fill writes
     */
    record Scan(
            int fill,
            ExpectedContents.Supply supply,
            StoreId target,
            int inputs,
            double stepsPerChange,
            double stepsBelowAnEntry) {
        /** How many times an entry must count, to cost no more than one that is fed and written once. */
        int surcharge() {
            return (int) Math.clamp(Math.round(1 + stepsBelowAnEntry / Steps.of(1, 1)), 1, 1e6);
        }

        /** What the engine takes from its allowance for the whole scan. */
        double charge() {
            return supply.entriesRead() * inputs;
        }

        /** What a change to the row with the most partners sets off on its shard, which reads them all, and shares the rest. */
        double stepsOfHottestRow(int shards) {
            return supply.partners() * (Steps.of(1, 0) + WorkCount.ROWS_OF_A_CHANGE * stepsPerChange / shards);
        }

        private Scan plus(Scan other) {
            return new Scan(
                    fill,
                    supply,
                    target,
                    inputs + other.inputs,
                    stepsPerChange + other.stepsPerChange,
                    Math.max(stepsBelowAnEntry, other.stepsBelowAnEntry));
        }
    }

    FanOut(WorkCount count) {
        this.count = count;
        count.edges().reversed().forEach(this::add);
    }

    Collection<Scan> scans() {
        return scans.values();
    }

    private void add(WorkCount.InputWork edge) {
        double below = stepsBelow.getOrDefault(edge.target(), 0.0);
        if (edge.input().fill().isPresent()) {
            int fill = edge.input().fill().getAsInt();
            // Paths that meet again are counted once each, but the entries set off no more than the whole fill does.
            below = Math.min(
                    below,
                    count.stepsSetOffBy(fill)
                            / Math.max(1, edge.sourceRows() * edge.writes().entries()));
            scans.merge(
                    fill, new Scan(fill, edge.supply(), edge.target(), 1, edge.stepsOfAChange(), below), Scan::plus);
            // A backfill starts only when its sources are whole, so it sets off nothing for those above it.
            return;
        }
        double steps = edge.steps() + edge.writes().entries() * below;
        for (StoreId store : Scope.storesOf(edge.source())) {
            double rows = WorkCount.ROWS_OF_A_CHANGE * edge.sourceRows() / Math.max(1, count.rowsOf(store));
            stepsBelow.merge(store, steps * rows, Double::sum);
        }
    }
}
