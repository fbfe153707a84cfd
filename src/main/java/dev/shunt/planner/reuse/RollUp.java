package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Derivation;
import dev.shunt.planner.form.Logic;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.GroupKey;
import dev.shunt.planner.layout.StoredColumns;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Fills a total from finer live groups, in place of the rows beneath them.
 *
 * <p>Safety: both group the same rows, and the finer key decides the coarser one, so the finer totals add up to the
 * coarser at every point. A total's state is only its value, so at the swap it can be fed from the rows instead. That is
 * not so of a minimum or maximum, which needs every value to survive deletes, and is never rolled up.
 */
final class RollUp {
    private record Candidate(Wire wire, int keyWidth, int formulaSize) {}

    private RollUp() {}

    /** The wires to use until the swap, if some live groups are nearer than what {@code usual} reads. */
    static Optional<List<Wire>> of(GroupDesign design, Cell cell, List<Wire> usual, LiveState live) {
        boolean readsLiveGroups = usual.getFirst().input() instanceof Input.Scan scan
                && live.circuit().store(scan.store()) instanceof Store.Groups
                && !cell.route().isEmpty();
        if (!cell.isTotal() || readsLiveGroups) {
            return Optional.empty();
        }
        return live.grouping(design.input().id()).stream()
                .flatMap(label -> from(label, live.store(label).keyColumns().size(), design, cell).stream())
                .min(Comparator.comparingInt(Candidate::keyWidth).thenComparingInt(Candidate::formulaSize))
                .map(nearest ->
                        design.countsUnit(cell) ? List.of(nearest.wire, usual.getLast()) : List.of(nearest.wire));
    }

    private static Optional<Candidate> from(Label finer, int keyWidth, GroupDesign design, Cell cell) {
        if (keyWidth == 0 || finer.find(cell.id()).isEmpty()) {
            return Optional.empty();
        }
        var terms = new ArrayList<Term>();
        for (Term key : design.key().terms()) {
            Optional<Term> derived = stored(key, finer, keyWidth)
                    .or(() -> Derivation.derive(
                            key,
                            part -> Logic.equalMeansSame(part) ? stored(part, finer, keyWidth) : Optional.empty()));
            if (derived.isEmpty()) {
                return Optional.empty();
            }
            terms.add(derived.get());
        }
        terms.add(StoredColumns.column(finer.find(cell.id()).getAsInt(), GroupDesign.typeOf(cell)));
        var wire = new Wire(
                new Input.Scan(finer.store()),
                Expression.TRUE,
                terms.stream().map(StoredColumns::read).toList(),
                Expression.ONE);
        return Optional.of(new Candidate(
                wire, keyWidth, terms.stream().mapToInt(Term::size).sum()));
    }

    private static Optional<Term> stored(Term term, Label finer, int keyWidth) {
        return finer.find(term.id()).stream()
                .filter(column -> column < keyWidth)
                .mapToObj(column -> GroupKey.restore(term, StoredColumns.column(column, GroupKey.storedType(term))))
                .findFirst();
    }
}
