package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.layout.Sources;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The live stores that a design may take the place of, whatever their formulas: those behind its view that have its shape, and keys
 * from the same base columns. Any pairing gives the right rows, so a wrong one costs only time.
 *
 * @param edges the design's, over real stores. For groups, those of the first accumulator
 */
record Predecessors(Design design, List<Edge> edges, ReuseState reuse) {
    /** Restating a join in search of a patch takes long. */
    private static final int MOST_TRIED = 3;

    private record Rated(Store.Derived store, boolean isTaken, double similarity) {}

    /** The likeliest first. */
    List<Store.Derived> all() {
        if (!reuse.mayFork(design)) {
            return List.of();
        }
        List<Label> alike = reuse.live().labelsBehind(design.view()).stream()
                .filter(label -> isOwn(label) || !reuse.isClaimed(label.store()))
                .filter(label -> Stores.sameShape(reuse.live().store(label), design.shape()))
                .filter(label -> design.shape() instanceof Store.Check ? testsTheSame(label) : mayHaveItsKeys(label))
                .toList();
        Sources sources = alike.size() > 1 ? sourcesOf(edges) : Sources.NONE;
        return alike.stream()
                .map(label -> new Rated(
                        reuse.live().store(label),
                        reuse.livesOn(label.store()),
                        alike.size() == 1
                                ? 1
                                : keySimilarity(label)
                                        + sources.similarity(sourcesOf(edgesOf(label)))
                                        + (isOwn(label) ? 1 : 0)))
                .sorted(Comparator.comparing(Rated::isTaken).thenComparingDouble(rated -> -rated.similarity))
                .limit(MOST_TRIED)
                .map(Rated::store)
                .toList();
    }

    /**
     * The nearest of the live stores that read what the edges do. Failing those, of the predecessors, which may have
     * read the same rows with a join more or less.
     */
    <M> Proof<M> nearest(Function<Store.Derived, Proof<M>> match, Comparator<M> order) {
        List<Store.Derived> counterparts = reuse.counterparts(design, edges).stream()
                .filter(store -> store instanceof Store.Check
                        || mayHaveItsKeys(reuse.live().labels().get(store.id())))
                .toList();
        var proofs = new ArrayList<>(counterparts.stream().map(match).toList());
        if (proofs.stream().noneMatch(Proof.Proven.class::isInstance)) {
            all().stream()
                    .filter(store -> !counterparts.contains(store))
                    .forEach(store -> proofs.add(match.apply(store)));
        }
        return Proof.least(proofs, order, proofs.isEmpty() ? whyNone() : "");
    }

    /** A check is nearly always empty, so comparing the failures of two formulas would only evaluate both. */
    private boolean testsTheSame(Label check) {
        return check.outlineOf(0)
                == ((RowDesign) design).columns().getFirst().id().outline();
    }

    private boolean isOwn(Label label) {
        return label.view().equals(design.view());
    }

    private List<Edge> edgesOf(Label label) {
        return reuse.circuit().edgesInto(Part.first(reuse.live().store(label)));
    }

    /** If the very rows are stored under these keys, a store whose keys are only joined to them is the join's other side. */
    private boolean mayHaveItsKeys(Label label) {
        boolean isStored = design instanceof RowDesign rows
                && !reuse.live().holdingRowsOf(rows).isEmpty();
        return keySimilarity(label) > (isStored ? EquatedColumns.WORTH : 0);
    }

    /** Over the columns by which rows are found and ordered. It is 0 if one is of another type, or has nothing in common. */
    private double keySimilarity(Label label) {
        int width = switch (design) {
            case GroupDesign groups -> groups.shape().keyWidth();
            case RowDesign rows -> rows.fixedWidth();
        };
        List<Edge> old = edgesOf(label);
        if (old.getFirst().columns().size() < width) {
            return 0;
        }
        var similarities = IntStream.range(0, width)
                .mapToDouble(column -> equalsLiveKey(label, column) ? 1 : reuse.similarity(old, column, edges, column))
                .summaryStatistics();
        return width == 0 ? 1 : similarities.getMin() > 0 ? similarities.getAverage() : 0;
    }

    /** A column that a new join equates with others may now go by the name of any of them. */
    private boolean equalsLiveKey(Label label, int column) {
        return design instanceof GroupDesign groups
                && groups.key().terms().get(column) instanceof Term.Leaf key
                && groups.input().classOf(key).stream()
                        .anyMatch(equal -> equal.id().outline() == label.outlineOf(column));
    }

    /** The nearest stores above some edges that both versions have, if only as forks. */
    private Sources sourcesOf(List<Edge> readers) {
        var found = new LinkedHashMap<Sources.Source, Double>();
        var seen = new HashSet<StoreId>();
        var open = new ArrayDeque<>(readers);
        while (!open.isEmpty()) {
            for (StoreId input : open.remove().input().stores()) {
                Store store = reuse.circuit().store(input);
                if (store instanceof Store.Table || reuse.livesOn(reuse.ancestor(input))) {
                    found.put(new Sources.Source.Known(reuse.ancestor(input)), 1.0);
                } else if (seen.add(input)) {
                    open.addAll(reuse.circuit().edgesInto(Part.first(store)));
                }
            }
        }
        return new Sources(found);
    }

    private String whyNone() {
        if (design instanceof GroupDesign) {
            return "its live groups have other keys, or take them from other inputs";
        }
        if (!(design.shape() instanceof Store.Ranking)) {
            return "its join needs other keys or columns than its live indexes have";
        }
        List<Store.Derived> rankings = reuse.live().labelsBehind(design.view()).stream()
                .map(reuse.live()::store)
                .filter(Store.Ranking.class::isInstance)
                .toList();
        if (rankings.isEmpty()) {
            return "it had no ranking before";
        }
        return rankings.stream().noneMatch(store -> Stores.sameShape(store, design.shape()))
                ? "it is ranked in another order, or by another function"
                : "the values that it ranks come from other columns";
    }
}
