package dev.shunt.planner.reuse;

import dev.shunt.planner.wiring.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * The wires that turn a fork of one part into another, by the rows that differ.
 *
 * <p>Safety: a fork starts as the sum of the old wires, and the old wires keep it so. The others are filled, so they
 * end as new minus old, and the total is the sum of the new wires. This holds for any two parts of one shape, whatever
 * they mean; pairing wires only decides how little is written. An old wire may be moved onto forks of its inputs, since
 * they start equal, and then it brings along the patches made above. A row may be taken back before it is given; stores keep
 * signed counts, and nobody reads a fork until all fills have finished.
 *
 * @param distance a rough measure of how much differs
 * @param isEmpty whether the old part is the new one already
 */
record Patch(List<Wire> wires, int distance, boolean isEmpty) {
    /** A whole wire differs by more than any likely pair does. */
    private static final int WIRE_DISTANCE = 100;

    /** Rows that a join must find cost more than those that a changed conjunct passes. */
    private static final int JOIN_DISTANCE = 10;

    /**
     * Empty if no wire is kept, as then building anew is cheaper.
     *
     * @param changeable how many leading columns may take other values
     */
    static Optional<Patch> between(List<Wire> before, List<Wire> after, int changeable, Workbench bench, String view) {
        Alignment.Sides aligned = Alignment.of(before, after, bench, view);
        return paired(aligned.before().main(), aligned.after().main(), changeable, bench)
                .map(patch -> patch.unaligned(before, aligned, bench));
    }

    /**
     * From a patch between the restated wires, that between the wires themselves. Only the real old wires give what the
     * fork starts with, so they stay; the restated ones add just what moving them onto forks changes.
     */
    private Patch unaligned(List<Wire> before, Alignment.Sides aligned, Workbench bench) {
        var all = new ArrayList<>(wires);
        if (!aligned.before().main().equals(before)) {
            for (Wire restated : aligned.before().main()) {
                if (!all.remove(restated)) {
                    all.add(restated.negated());
                }
            }
            all.addAll(0, before);
        }
        var corrections = new ArrayList<>(aligned.before().reversal());
        corrections.addAll(aligned.after().corrections());
        corrections.forEach(correction -> all.add(bench.filled(correction)));
        return new Patch(
                List.copyOf(all), distance + JOIN_DISTANCE * corrections.size(), isEmpty && corrections.isEmpty());
    }

    private static Optional<Patch> paired(List<Wire> before, List<Wire> after, int changeable, Workbench bench) {
        // A VALUES list has a wire for each row, which can only stay or go. There may be too many to try in pairs.
        var constants = new LinkedHashMap<Wire, Integer>();
        before.stream().filter(Wire::isConstant).forEach(old -> constants.merge(old, 1, Integer::sum));
        var gone =
                new ArrayList<>(before.stream().filter(old -> !old.isConstant()).toList());
        var wires = new ArrayList<Wire>();
        int distance = 0;
        int keptConstants = 0;
        boolean keepsRows = false;
        boolean isEmpty = true;
        for (Wire wire : after) {
            if (wire.isConstant() && constants.getOrDefault(wire, 0) > 0) {
                constants.merge(wire, -1, Integer::sum);
                wires.add(wire);
                // Groups without GROUP BY have one such wire whatever their rows are.
                keepsRows |= ++keptConstants > 1;
                continue;
            }
            Optional<Difference> nearest = gone.stream()
                    .flatMap(old -> Difference.between(old, wire, changeable, bench).stream())
                    .min(Comparator.comparingInt(Difference::distance));
            if (nearest.isPresent()) {
                gone.remove(nearest.get().old());
                wires.add(nearest.get().moved());
                nearest.get().corrections().forEach(correction -> wires.add(bench.filled(correction)));
                keepsRows = true;
            } else {
                wires.add(bench.filled(wire));
            }
            distance += nearest.map(Difference::distance).orElse(WIRE_DISTANCE);
            isEmpty &= nearest.filter(Difference::isEmpty).isPresent();
        }
        constants.forEach((old, count) -> gone.addAll(Collections.nCopies(count, old)));
        gone.forEach(old -> wires.addAll(List.of(old, bench.filled(old.negated()))));
        isEmpty &= gone.isEmpty();
        return keepsRows || isEmpty
                ? Optional.of(new Patch(List.copyOf(wires), distance + WIRE_DISTANCE * gone.size(), isEmpty))
                : Optional.empty();
    }
}
