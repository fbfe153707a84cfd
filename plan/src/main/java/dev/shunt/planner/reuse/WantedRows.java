package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.Widening;
import dev.shunt.planner.layout.Pairing;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * An index, a ranking or a check that the next version needs. A live one may have columns that nothing reads any more.
 * They must go on being fed as they were, or a delete would not find its row, so they stay until the store is next built.
 *
 * @param edges over real stores
 */
record WantedRows(RowDesign design, List<RowDesign.Column> columns, List<Edge> edges, ReuseState reuse) {
    WantedRows(RowDesign design, List<Edge> edges, ReuseState reuse) {
        this(design, design.columns(), edges, reuse);
    }

    /** The same rows with some of the columns, which begin with the design's fixed ones. */
    WantedRows only(List<Integer> some) {
        return new WantedRows(
                design,
                some.stream().map(columns::get).toList(),
                edgesGiving(some).stream().map(LookupTree::trimmed).toList(),
                reuse);
    }

    private List<Edge> edgesGiving(List<Integer> some) {
        return edges.stream()
                .map(edge ->
                        edge.withColumns(some.stream().map(edge.columns()::get).toList()))
                .toList();
    }

    /**
     * The new edges with the store's columns. Each takes the unread ones from the only old edge that has the same input.
     *
     * @param positions may go on beyond the store's
     */
    Optional<List<Edge>> arranged(Store.Derived store, List<Integer> positions, BiPredicate<Edge, Edge> sameInput) {
        List<Edge> before = reuse.circuit().edgesInto(Part.whole(store.id()));
        int width = Math.max(
                before.getFirst().columns().size(),
                1 + positions.stream().mapToInt(each -> each).max().orElse(-1));
        boolean hasUnread = width > positions.size();
        if (hasUnread && before.size() != edges.size()) {
            return Optional.empty();
        }
        var arranged = new ArrayList<Edge>();
        for (Edge own : edges) {
            List<Edge> alike = hasUnread
                    ? before.stream().filter(each -> sameInput.test(each, own)).toList()
                    : before.subList(0, 1);
            if (alike.size() != 1) {
                return Optional.empty();
            }
            Edge old = alike.getFirst();
            EdgePair pair = hasUnread ? EdgePair.of(old, own, reuse) : new EdgePair(old, own, 0);
            Edge edge = pair.next();
            var row = new ArrayList<>(pair.old().columns());
            row.addAll(Collections.nCopies(width - row.size(), null));
            for (int i = 0; i < positions.size(); i++) {
                row.set(positions.get(i), edge.columns().get(i));
            }
            arranged.add(LookupTree.trimmed(edge.withColumns(List.copyOf(row))));
        }
        return arranged.stream().allMatch(reuse::canRead) ? Optional.of(arranged) : Optional.empty();
    }

    Predecessors predecessors() {
        return new Predecessors(design, edges, reuse);
    }

    /**
     * For each column, its place among those that a live store's edges give. Empty if some column has none.
     *
     * @param isSame whether a column is known to be computed as that in a place is
     */
    Optional<List<Integer>> positionsAmong(List<Edge> before, BiPredicate<Integer, Integer> isSame) {
        return Optional.of(placesAmong(before, isSame)).filter(places -> !places.contains(Pairing.NONE));
    }

    /** The same, with {@link Pairing#NONE} for those. */
    List<Integer> placesAmong(List<Edge> before, BiPredicate<Integer, Integer> isSame) {
        int fixed = design.fixedWidth();
        return Pairing.of(columns().size(), before.getFirst().columns().size(), (column, place) -> {
                    if (column < fixed || place < fixed) {
                        return column.equals(place) ? 1 : -1;
                    }
                    if (isSame.test(column, place)) {
                        return 2;
                    }
                    // The old readers go on over the new rows for a while, and a record's type does not say what it
                    // holds.
                    if (before.getFirst().columns().get(place).type().equals(Type.RECORD)) {
                        return -1;
                    }
                    double similarity = reuse.similarity(before, place, edges, column);
                    return similarity > 0 ? similarity : -1;
                })
                .places();
    }

    /** {@code during} turn a fork of the live store into the sum of {@code after}. */
    PlacedStore fork(Store.Derived old, List<Integer> positions, Method method, List<Edge> during, List<Edge> after) {
        var id = new StoreId(reuse.nextNumber());
        reuse.add(new BuildStep(Part.whole(id), method, design.view(), during), after);
        reuse.put(Stores.forkOf(old, id, design.shape()), label(id, positions));
        return new PlacedStore(id, positions);
    }

    PlacedStore build() {
        return create(design.shape() instanceof Store.Check ? Method.CHECK : Method.BUILD, design.view());
    }

    PlacedStore create(Method method, String view) {
        // A check's columns are shown in their order.
        List<Integer> inOrder = design.shape() instanceof Store.Check
                ? IntStream.range(0, columns.size()).boxed().toList()
                : design.keysFirst();
        List<Integer> positions =
                IntStream.range(0, inOrder.size()).mapToObj(inOrder::indexOf).toList();
        return create(Optional.empty(), positions, edgesGiving(inOrder), method, view);
    }

    /** A store that is owed all its rows, and has each column in the given position. */
    PlacedStore create(
            Optional<Widening> widening, List<Integer> positions, List<Edge> arranged, Method method, String view) {
        var id = new StoreId(reuse.nextNumber());
        reuse.put(
                Stores.widened(Stores.like(design.shape(), id, List.of(), Optional.empty()), widening),
                label(id, positions));

        reuse.add(
                new BuildStep(
                        Part.whole(id),
                        method,
                        view,
                        arranged.stream().map(reuse::filled).toList()),
                arranged);
        return new PlacedStore(id, positions);
    }

    Label label(StoreId store, List<Integer> positions) {
        List<Label.Column> contents = IntStream.range(0, columns().size())
                .mapToObj(
                        i -> new Label.Column(positions.get(i), columns().get(i).id()))
                .toList();
        return new Label(store, design.id(), design.view(), Optional.empty(), design.indexed(), contents);
    }
}
