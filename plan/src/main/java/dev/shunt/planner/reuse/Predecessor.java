package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.Cell;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A live store that a design takes the place of, whatever the two read: it has the same formulas, over other rows. Many
 * of its rows are then likely to stay as they are. This is a guess from outlines, and a wrong one costs only time.
 */
record Predecessor(Store.Derived store, Label label) {
    /** Of the stores behind the design's view, those that are its own or that nothing else is to use. */
    static List<Predecessor> of(Design design, ReuseState reuse) {
        LiveState live = reuse.live();
        if (!reuse.mayFork(design.view()) || !live.hasView(design.view())) {
            return List.of();
        }
        return live.labelsBehind(design.view()).stream()
                .filter(label -> label.view().equals(design.view()) || !reuse.isClaimed(label.store()))
                .map(label -> new Predecessor(live.store(label), label))
                .filter(each -> Stores.sameShape(each.store, design.shape()) && each.hasFormulasOf(design, live))
                .toList();
    }

    /**
     * The nearest of the live stores that read what the edges do. Failing those, of the predecessors, which may have
     * read the same rows with a join more or less.
     */
    static <M> Proof<M> nearest(
            Design design,
            List<Edge> edges,
            ReuseState reuse,
            Function<Store.Derived, Proof<M>> match,
            Comparator<M> order) {
        var proofs = new ArrayList<>(
                reuse.counterparts(design, edges).stream().map(match).toList());
        if (proofs.stream().noneMatch(Proof.Proven.class::isInstance)) {
            of(design, reuse).forEach(each -> proofs.add(match.apply(each.store)));
        }
        return Proof.least(proofs, order, proofs.isEmpty() ? whyNone(design, reuse.live()) : "");
    }

    private static String whyNone(Design design, LiveState live) {
        List<Predecessor> alike = live.labelsBehind(design.view()).stream()
                .map(label -> new Predecessor(live.store(label), label))
                .filter(each -> Stores.sameShape(each.store, design.shape()))
                .toList();
        if (design instanceof GroupDesign groups) {
            return alike.stream().anyMatch(each -> each.hasKeysOf(groups))
                    ? "its joins change in the same edit as an aggregate is redefined"
                    : "its live groups have other keys, or take them from other inputs";
        }
        if (design.shape() instanceof Store.Ranking) {
            if (live.labelsBehind(design.view()).stream()
                    .noneMatch(label -> live.store(label) instanceof Store.Ranking)) {
                return "it had no ranking before";
            }
            return alike.isEmpty()
                    ? "it is ranked in another order, or by another function"
                    : "the values that it ranks are computed differently";
        }
        return "its join needs other keys or columns than its live indexes have";
    }

    private boolean hasKeysOf(GroupDesign groups) {
        return IntStream.range(0, groups.shape().keyWidth())
                .allMatch(i -> spellings(groups.key().terms().get(i), groups.input()).stream()
                        .anyMatch(key -> resembles(i, key.id())));
    }

    /** A column that a new join equates with others may now go by the name of any of them. */
    private static List<? extends Term> spellings(Term key, Rows rows) {
        return key instanceof Term.Leaf leaf ? rows.classOf(leaf) : List.of(key);
    }

    private boolean hasFormulasOf(Design design, LiveState live) {
        return switch (design) {
            case GroupDesign groups -> hasKeysOf(groups) && !isRedefinedBy(groups, live);
            case RowDesign rows ->
                rows.columns().stream()
                        .allMatch(wanted -> label.columns().stream()
                                .anyMatch(held ->
                                        held.id().outline() == wanted.id().outline()));
        };
    }

    /**
     * Whether an aggregate goes and another comes. Every group is then written anyway, and so is every group of the
     * readers, so finding the rows that differ would only add to the work.
     */
    private boolean isRedefinedBy(GroupDesign design, LiveState live) {
        List<Cell> cells =
                design.columns().stream().map(GroupDesign.Column::cell).toList();
        List<Accumulator> old = ((Store.Groups) store)
                .accumulators().stream()
                        .filter(each -> live.inUse().contains(new Part(store.id(), each.id())))
                        .toList();
        return cells.stream().anyMatch(cell -> old.stream().noneMatch(each -> holds(each, cell)))
                && old.stream().anyMatch(each -> cells.stream().noneMatch(cell -> holds(each, cell)));
    }

    /** Whether the live accumulator has the cell's formula. */
    boolean holds(Accumulator accumulator, Cell cell) {
        return cell.suits(accumulator) && resembles(store.keyColumns().size() + accumulator.id(), cell.stateId());
    }

    private boolean resembles(int column, Identity content) {
        return label.columns().stream()
                .anyMatch(each -> each.number() == column && each.id().outline() == content.outline());
    }
}
