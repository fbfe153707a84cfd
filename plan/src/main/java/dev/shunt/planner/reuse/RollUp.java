package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.logic.Normalizer;
import dev.shunt.planner.form.Derivation;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.GroupKey;
import dev.shunt.planner.layout.Pivot;
import dev.shunt.planner.layout.StoredColumns;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/**
 * Fills an accumulator from finer live groups, in place of the rows beneath them.
 *
 * <p>Safety: both group the same rows, and the finer key decides the coarser one, so the finer totals add up to the
 * coarser at every point. A total's state is only its value, so at the swap it can be fed from the rows instead. A
 * minimum or maximum needs every value to survive deletes, so it takes all those that the finer one was fed, which must
 * have had the same route.
 */
final class RollUp {
    private record Candidate(Part source, Edge edge, int keyWidth, int formulaSize) {}

    private final Label finer;
    private final int keyWidth;

    private RollUp(Label finer, int keyWidth) {
        this.finer = finer;
        this.keyWidth = keyWidth;
    }

    /** The edges to use until the swap, if some live groups are nearer than what {@code usual} reads. */
    static Optional<List<Edge>> of(GroupDesign design, Cell cell, List<Edge> usual, LiveState live) {

        return filtersToLift(design.input()).stream()
                .flatMap(filter -> live.grouping(design.input().without(filter)).stream()
                        .filter(label -> isNearer(label, cell, usual, live))
                        .flatMap(label -> new RollUp(
                                        label, live.store(label).keyColumns().size())
                                .candidateOrPivot(design, cell, filter).stream()))
                .min(Comparator.comparingInt(Candidate::keyWidth).thenComparingInt(Candidate::formulaSize))
                .map(nearest ->
                        design.countsUnit(cell) ? List.of(nearest.edge, usual.getLast()) : List.of(nearest.edge));
    }

    /**
     * The edges to use until the swap where the rows change too: finer groups of the old rows, and a {@link Patch}.
     *
     * <p>Safety: the finer groups are the sum of their edges. So rolled up they are, at every point, the sum of those
     * edges with the coarser key. That is all that a patch asks of a fork, but that the old edges keep it so, and here
     * the roll-up does. So they are taken out again.
     */
    static Optional<List<Edge>> patched(GroupDesign design, Cell cell, List<Edge> usual, ReuseState reuse) {
        LiveState live = reuse.live();
        return live.groupsBehind(design.view()).stream()
                .filter(_ -> reuse.mayFork(design.view()))
                .map(label -> new RollUp(label, live.store(label).keyColumns().size()))
                .filter(rollUp -> rollUp.isFinerThan(design))
                .sorted(Comparator.comparingInt(rollUp -> rollUp.keyWidth))
                .flatMap(rollUp -> rollUp.candidate(design, cell, List.of()).stream()
                        .flatMap(candidate -> rollUp.patched(candidate, design, usual, reuse).stream()))
                .findFirst();
    }

    private boolean isFinerThan(GroupDesign design) {
        return design.key().terms().stream()
                        .filter(key -> stored(key).isPresent())
                        .count()
                < keyWidth;
    }

    private Optional<List<Edge>> patched(Candidate rolledUp, GroupDesign design, List<Edge> usual, ReuseState reuse) {
        List<Edge> before = reuse.circuit().edgesInto(rolledUp.source).stream()
                .map(old -> withCoarserKey(old, rolledUp.edge, design.key().terms()))
                .toList();
        return Patch.between(before, usual, design.shape().keyWidth(), reuse, design.view())
                .toOptional()
                .map(patch -> {
                    var edges = new ArrayList<>(patch.edges());
                    for (Edge old : before) {
                        if (!edges.remove(old)) {
                            edges.add(old.negated());
                        }
                    }
                    edges.addFirst(reuse.filled(rolledUp.edge));
                    return edges;
                });
    }

    private Edge withCoarserKey(Edge old, Edge rolledUp, List<Term> keys) {
        var columns = new ArrayList<Expression>();
        for (Term key : keys) {
            columns.add(
                    stored(key).isPresent()
                            ? old.columns().get(finer.find(key.id()).orElseThrow())
                            : Normalizer.normalize(Port.substitute(
                                    rolledUp.columns().get(columns.size()),
                                    Port.LEFT,
                                    (port, _) -> old.columns().get(port.column()))));
        }
        columns.add(old.columns().getLast());
        return LookupTree.trimmed(old.withColumns(List.copyOf(columns)));
    }

    /** If the cell is to be fed by live groups anyway, only groups that are made from those are fewer. */
    private static boolean isNearer(Label label, Cell cell, List<Edge> usual, LiveState live) {
        Circuit circuit = live.circuit();
        return cell.route().isEmpty()
                || !(usual.getFirst().input() instanceof Input.Scan scan)
                || !(circuit.store(scan.store()) instanceof Store.Groups)
                || circuit.dependsOn(circuit.edgesInto(Part.first(live.store(label))), scan.store());
    }

    /**
     * Groups of more rows will do if their key tells which. Tried are no conditions, and those on each set of leaves.
     */
    private static List<List<Term>> filtersToLift(Rows rows) {
        var filters = new ArrayList<List<Term>>(List.of(List.of()));
        filters.addAll(rows.filters());
        return filters;
    }

    /** A total of the rows that pass a test of the finer keys, as in a pivot, is a plainer total of the groups that pass it. */
    private Optional<Candidate> candidateOrPivot(GroupDesign design, Cell cell, List<Term> filter) {
        return candidate(design, cell, filter).or(() -> {
            Pivot pivot = Pivot.of(cell, conjunct -> derive(conjunct).map(_ -> conjunct));
            return pivot.filter().isEmpty()
                    ? Optional.empty()
                    : candidate(design, pivot.cell(), Lists.concatenate(filter, pivot.filter()));
        });
    }

    private Optional<Candidate> candidate(GroupDesign design, Cell cell, List<Term> filter) {
        OptionalInt column = finer.find(cell.stateId());
        Optional<Term> passes = derive(Terms.and(filter));
        List<Term> terms = design.key().terms().stream()
                .flatMap(key -> stored(key).or(() -> derive(key)).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        if (keyWidth == 0
                || column.isEmpty()
                || passes.isEmpty()
                || terms.size() < design.key().terms().size()) {
            return Optional.empty();
        }
        terms.add(StoredColumns.column(column.getAsInt(), GroupDesign.typeOf(cell)));
        Input input = cell.isTotal()
                ? new Input.Scan(finer.store())
                : new Input.FedValues(finer.store(), column.getAsInt() - keyWidth);
        var edge = new Edge(
                input,
                StoredColumns.read(passes.get()),
                terms.stream().map(StoredColumns::read).toList(),
                Expression.ONE);
        return Optional.of(new Candidate(
                new Part(finer.store(), column.getAsInt() - keyWidth),
                edge,
                keyWidth,
                terms.stream().mapToInt(Term::size).sum()));
    }

    private Optional<Term> derive(Term term) {
        return Derivation.derive(term, part -> TermLogic.equalMeansSame(part) ? stored(part) : Optional.empty());
    }

    private Optional<Term> stored(Term term) {
        return finer.find(term.id()).stream()
                .mapToObj(column -> GroupKey.restore(term, StoredColumns.column(column, GroupKey.storedType(term))))
                .findFirst();
    }
}
