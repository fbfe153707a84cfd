package dev.shunt.planner.reuse;

import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The edges that turn a fork of one part into another, by the rows that differ.
 *
 * <p>Safety: a fork starts as the sum of the old edges, and the old edges keep it so. The others are filled, so they
 * end as new minus old, and the total is the sum of the new edges. This holds for any two parts of one shape, whatever
 * they mean; pairing edges only decides how little is written. An old edge may be moved onto forks of its inputs, since
 * they start equal, and then it brings along the patches made above. A row may be retracted before it is given; stores keep
 * signed counts, and nobody reads a fork until all fills have finished.
 *
 * @param distance a rough measure of how much differs
 * @param isEmpty whether the old part is the new one already
 */
record Patch(List<Edge> edges, int distance, boolean isEmpty) {
    static final String OTHER_INPUTS = "its inputs differ by more than a filter or a join that only drops rows";

    /** A whole edge differs by more than any likely pair does. */
    private static final int EDGE_DISTANCE = 100;

    /** Rows that a join must find cost more than those that a changed conjunct passes. */
    static final int JOIN_DISTANCE = 10;

    /**
     * Unproven if no edge is kept, as then building anew is cheaper.
     *
     * @param changeable how many leading columns may take other values
     */
    static Proof<Patch> between(List<Edge> before, List<Edge> after, int changeable, ReuseState reuse, String view) {
        if (!reuse.mayUse(Shortcut.PATCH)) {
            return new Proof.Unproven<>("patches are ruled out");
        }
        Alignment.Sides aligned = Alignment.of(before, after, reuse, view);
        Proof<Patch> proof = paired(aligned.before().main(), aligned.after().main(), changeable, reuse)
                .map(patch -> patch.unaligned(before, aligned, reuse));
        return proof instanceof Proof.Proven<Patch>(Patch patch) && !patch.findsCopiesAtOnce(before, reuse)
                ? new Proof.Unproven<>(OTHER_INPUTS)
                : proof;
    }

    /** An edge without a fill must give its rows from the start, which it would not through a copy that is yet to be built. */
    private boolean findsCopiesAtOnce(List<Edge> live, ReuseState reuse) {
        return edges.stream()
                .filter(edge -> !edge.fill()
                        && edge.input() instanceof Input.Lookups lookups
                        && reuse.owesRows(lookups.rows())
                        && !live.contains(edge))
                .allMatch(edge -> CopyPlacer.needsNothingNew(edge, reuse::original, reuse));
    }

    /**
     * From a patch between the restated edges, that between the edges themselves. Only the real old edges give what the
     * fork starts with, so they stay; the restated ones add just what moving them onto forks changes.
     */
    private Patch unaligned(List<Edge> before, Alignment.Sides aligned, ReuseState reuse) {
        var all = new ArrayList<>(edges);
        if (!aligned.before().main().equals(before)) {
            for (Edge restated : aligned.before().main()) {
                if (!all.remove(restated)) {
                    all.add(restated.negated());
                }
            }
            all.addAll(0, before);
        }
        var corrections = new ArrayList<>(aligned.before().reversal());
        corrections.addAll(aligned.after().corrections());
        corrections.forEach(correction -> all.add(reuse.filled(correction)));
        return new Patch(
                List.copyOf(all), distance + JOIN_DISTANCE * corrections.size(), isEmpty && corrections.isEmpty());
    }

    private static Proof<Patch> paired(List<Edge> before, List<Edge> after, int changeable, ReuseState reuse) {
        // A VALUES list has an edge for each row, which can only stay or go. There may be too many to try in pairs.
        var constants = new LinkedHashMap<Edge, Integer>();
        before.stream().filter(Edge::isConstant).forEach(old -> constants.merge(old, 1, Integer::sum));
        var gone =
                new ArrayList<>(before.stream().filter(old -> !old.isConstant()).toList());
        var edges = new ArrayList<Edge>();
        int distance = 0;
        int keptConstants = 0;
        boolean keepsRows = false;
        boolean isEmpty = true;
        String lacking = OTHER_INPUTS;
        for (Edge edge : after) {
            if (edge.isConstant() && constants.getOrDefault(edge, 0) > 0) {
                constants.merge(edge, -1, Integer::sum);
                edges.add(edge);
                // Groups without GROUP BY have one such edge whatever their rows are.
                keepsRows |= ++keptConstants > 1;
                continue;
            }
            Proof<Difference> proof = nearest(gone, edge, changeable, reuse);
            if (proof instanceof Proof.Unproven<Difference>(String premise) && lacking.equals(OTHER_INPUTS)) {
                lacking = premise;
            }
            Optional<Difference> nearest = proof.toOptional();
            if (nearest.isPresent()) {
                gone.remove(nearest.get().old());
                edges.add(nearest.get().moved());
                nearest.get().corrections().forEach(correction -> edges.add(reuse.filled(correction)));
                keepsRows = true;
            } else {
                edges.add(reuse.filled(edge));
            }
            distance += nearest.map(Difference::distance).orElse(EDGE_DISTANCE);
            isEmpty &= nearest.filter(Difference::isEmpty).isPresent();
        }
        constants.forEach((old, count) -> gone.addAll(Collections.nCopies(count, old)));
        gone.forEach(old -> edges.addAll(List.of(old, reuse.filled(old.negated()))));
        isEmpty &= gone.isEmpty();
        return keepsRows || isEmpty
                ? new Proof.Proven<>(new Patch(List.copyOf(edges), distance + EDGE_DISTANCE * gone.size(), isEmpty))
                : new Proof.Unproven<>(lacking);
    }

    private static Proof<Difference> nearest(List<Edge> before, Edge edge, int changeable, ReuseState reuse) {
        return Proof.least(
                before.stream()
                        .filter(old -> Difference.readSameStores(old, edge, reuse))
                        .map(old -> Difference.between(old, edge, changeable, reuse))
                        .toList(),
                Comparator.comparingInt(Difference::distance),
                OTHER_INPUTS);
    }
}
