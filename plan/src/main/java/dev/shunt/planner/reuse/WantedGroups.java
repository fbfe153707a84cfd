package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Groups that the next version needs.
 *
 * @param edges for each of the design's columns, over real stores
 */
record WantedGroups(GroupDesign design, List<List<Edge>> edges, ReuseState reuse) {
    /** A live accumulator, and the patch that turns it into a wanted one. */
    record Match(Store.Groups store, Accumulator accumulator, Patch patch) {
        static final Comparator<Match> NEAREST_FIRST = Comparator.comparingInt(match -> match.patch.distance());
    }

    Cell cell(int column) {
        return design.columns().get(column).cell();
    }

    Proof<Match> match(Store.Groups store, Accumulator accumulator, int column) {
        if (!cell(column).suits(accumulator)) {
            return new Proof.Unproven<>("an aggregate is of another kind");
        }
        List<Edge> before = reuse.circuit().edgesInto(new Part(store.id(), accumulator.id()));
        return Patch.between(before, edges.get(column), design.shape().keyWidth(), reuse, design.view())
                .map(patch -> new Match(store, accumulator, patch));
    }

    Optional<List<Edge>> rolledUp(int column) {
        return reuse.mayUse(Shortcut.ROLL_UP)
                ? RollUp.of(design, cell(column), edges.get(column), reuse.live())
                : Optional.empty();
    }
}
