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

    Predecessors predecessors() {
        return new Predecessors(design, edges.getFirst(), reuse);
    }

    /** Of a live accumulator's values and a column's. It is 0 if they are of other kinds. */
    double similarity(Store.Groups store, Accumulator accumulator, int column) {
        List<Edge> before = reuse.circuit().edgesInto(new Part(store.id(), accumulator.id()));
        return cell(column).suits(accumulator)
                ? reuse.similarity(before, store.keyWidth(), edges.get(column), store.keyWidth())
                : 0;
    }

    /** Whether they can be added up from live groups, which reads far fewer rows than comparing their keys with the old ones would. */
    boolean canRollUp() {
        return rolledUp(0).isPresent()
                || (reuse.mayUse(Shortcut.ROLL_UP)
                        && RollUp.patched(design, cell(0), edges.getFirst(), reuse)
                                .isPresent());
    }

    Proof<Match> matchWithSameKeys(Store.Groups store) {
        return match(store, store.accumulators().getFirst(), 0, 0);
    }

    /** Only the keys may have other formulas. */
    Proof<Match> match(Store.Groups store, Accumulator accumulator, int column) {
        return match(store, accumulator, column, design.shape().keyWidth());
    }

    Proof<Match> matchWithOtherValues(Store.Groups store, Accumulator accumulator, int column) {
        return match(store, accumulator, column, Integer.MAX_VALUE);
    }

    private Proof<Match> match(Store.Groups store, Accumulator accumulator, int column, int changeable) {
        if (!cell(column).suits(accumulator)) {
            return new Proof.Unproven<>("an aggregate is of another kind");
        }
        List<Edge> before = reuse.circuit().edgesInto(new Part(store.id(), accumulator.id()));
        return Patch.between(before, edges.get(column), changeable, reuse, design.view())
                .map(patch -> new Match(store, accumulator, patch));
    }

    Optional<List<Edge>> rolledUp(int column) {
        return reuse.mayUse(Shortcut.ROLL_UP)
                ? RollUp.of(design, cell(column), edges.get(column), reuse.live())
                : Optional.empty();
    }
}
