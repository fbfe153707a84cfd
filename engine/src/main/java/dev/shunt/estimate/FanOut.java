package dev.shunt.estimate;

import dev.shunt.dataflow.StoreId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What one row of a fill can set off in the epoch that scans it, down to the last store that it reaches. */
final class FanOut {
    private final WorkCount count;
    private final int bulk;

    /** The steps that follow from each entry that is written to a store. */
    private final Map<StoreId, Double> stepsBelow = new HashMap<>();

    private final Map<Integer, Scan> scans = new LinkedHashMap<>();

    private final Map<Integer, Stage> drains = new LinkedHashMap<>();

    /** Work that the engine does piece by piece: what it takes from the budget, and the steps that it sets off. */
    record Stage(double charge, double steps) {
        private Stage plus(Stage other) {
            return new Stage(charge + other.charge, steps + other.steps);
        }
    }

    /** A fill: its inputs, and what they take in all for each row of its source, in steps and from the budget. */
    record Scan(
            int fill,
            ExpectedContents.Supply supply,
            StoreId target,
            int inputs,
            double stepsPerRow,
            double chargePerRow) {
        double steps() {
            return supply.steps() + stepsPerRow * supply.rows().size();
        }

        /** How many times an entry must count, to cost no more than one that is fed and written once. */
        int surcharge() {
            double plain = Steps.of(1, 1);
            return (int) Math.clamp(Math.round(steps() / Math.max(1, supply.entriesRead() * inputs) / plain), 1, 1e6);
        }

        /** What the engine takes from its budget for the whole scan. */
        double charge() {
            return supply.entriesRead() * chargePerRow * surcharge();
        }

        double indivisibleSteps() {
            return supply.indivisibleSteps() + stepsPerRow * supply.indivisibleRows();
        }

        /** What a change to the row with the most partners sets off on its shard, which reads them all, and shares the rest. */
        double stepsOfHottestRow(int shards) {
            return supply.partners() * (Steps.of(1, 0) + WorkCount.ROWS_OF_A_CHANGE * stepsPerRow / shards);
        }

        private Scan plus(Scan other) {
            return new Scan(
                    fill,
                    supply,
                    target,
                    inputs + other.inputs,
                    stepsPerRow + other.stepsPerRow,
                    chargePerRow + other.chargePerRow);
        }
    }

    /** {@code bulk} is that of the budgets which the fills will get. */
    FanOut(WorkCount count, int bulk) {
        this.bulk = bulk;
        this.count = count;
        count.edges().reversed().forEach(this::add);
    }

    Collection<Scan> scans() {
        return scans.values();
    }

    /** The scans, and the drains of spools. A scan keeps the steps of its drain, as a short one has no spool. */
    List<Stage> stages() {
        var stages = new ArrayList<Stage>();
        drains.forEach((fill, drain) ->
                stages.add(new Stage(drain.charge * scans.get(fill).surcharge(), drain.steps)));
        scans.values().forEach(scan -> stages.add(new Stage(scan.charge(), scan.steps())));
        return stages;
    }

    private void add(WorkCount.InputWork edge) {
        double below = edge.writes().entries() * stepsBelow.getOrDefault(edge.target(), 0.0);
        if (edge.input().fill().isPresent()) {
            // Paths that meet again are counted once each above, but a fill's rows set off no more than the whole fill
            // does.
            below = Math.min(
                    below, count.stepsSetOffBy(edge.input().fill().getAsInt()) / Math.max(1, edge.sourceRows()));
        }
        double steps = edge.steps() + below;
        if (edge.writes().drainCharge(bulk) > 0) {
            double rows = edge.sourceRows();
            var drain = new Stage(rows * edge.writes().drainCharge(bulk), rows * (edge.writeSteps() + below));
            drains.merge(edge.input().fill().getAsInt(), drain, Stage::plus);
        }
        if (edge.input().fill().isPresent()) {
            scans.merge(
                    edge.input().fill().getAsInt(),
                    new Scan(edge.input().fill().getAsInt(), edge.supply(), edge.target(), 1, steps, edge.charge(bulk)),
                    Scan::plus);
            // Upstream fills go first, so this one has not started while its source is being written.
            return;
        }
        for (StoreId store : Scope.storesOf(edge.source())) {
            double rows = WorkCount.ROWS_OF_A_CHANGE * edge.sourceRows() / Math.max(1, count.rowsOf(store));
            stepsBelow.merge(store, steps * rows, Double::sum);
        }
    }
}
