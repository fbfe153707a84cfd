package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Places an index, a ranking or a check. A live one may have columns that nothing reads any more. They must go on being
 * fed as they were, or a delete would not find its row, so they stay until the store is next built.
 */
final class RowPlacer {
    /** {@code edges} give every column of {@code store}, in its order. */
    private record Match(Store.Derived store, List<Integer> positions, List<Edge> edges, Patch patch) {}

    private static final int CONSTANT_ROWS_COMPARED = 8;

    private final ReuseState reuse;
    private final RowDesign design;
    private final List<RowDesign.Column> columns;
    private final List<Edge> edges;

    RowPlacer(ReuseState reuse, RowDesign design, List<Edge> edges) {
        this.reuse = reuse;
        this.design = design;
        this.columns = design.columns();
        this.edges = edges;
    }

    static Optional<Label> holderOf(RowDesign design, LiveState live) {
        return live.holdingRowsOf(design).stream()
                .filter(label -> design.columns().stream()
                        .allMatch(column -> label.find(column.id()).isPresent()))
                .findFirst();
    }

    PlacedStore reuse() {
        return holderOf(design, reuse.live()).map(this::keep).or(this::patch).orElseGet(this::replace);
    }

    PlacedStore build() {
        return create(design.shape() instanceof Store.Check ? Method.CHECK : Method.BUILD, design.view());
    }

    private PlacedStore keep(Label label) {
        var positions = new ArrayList<Integer>();
        for (RowDesign.Column column : columns) {
            positions.add(
                    positions.size() < design.fixedWidth()
                            ? positions.size()
                            : label.find(column.id()).orElseThrow());
        }
        Store.Derived store = reuse.live().store(label);
        arranged(store, positions, (old, edge) -> old.input().equals(edge.input()))
                .ifPresent(preferred -> reuse.keep(Part.whole(store.id()), preferred));
        reuse.put(store, label(store.id(), positions).withColumns(label.columns()));
        return new PlacedStore(store.id(), positions);
    }

    private Optional<PlacedStore> patch() {
        return nearestOf(reuse.counterparts(design, edges))
                .or(() -> nearestOf(Predecessor.of(design, reuse).stream()
                        .map(Predecessor::store)
                        .toList()))
                .map(match -> {
                    Store.Derived store = match.store;
                    if (match.patch.isEmpty() && reuse.claim(store.id())) {
                        reuse.keep(Part.whole(store.id()), match.edges);
                    } else {
                        store = Stores.like(store, new StoreId(reuse.nextNumber()), List.of(), Optional.of(store.id()));
                        reuse.add(
                                new BuildStep(
                                        Part.whole(store.id()),
                                        store instanceof Store.Check ? Method.RECHECK : Method.PATCH,
                                        design.view(),
                                        match.patch.edges()),
                                match.edges);
                    }
                    reuse.put(store, label(store.id(), match.positions));
                    return new PlacedStore(store.id(), match.positions);
                });
    }

    private Optional<Match> nearestOf(List<Store.Derived> stores) {
        return stores.stream()
                .flatMap(store -> match(store).stream())
                .min(Comparator.comparingInt(match -> match.patch.distance()));
    }

    private Optional<Match> match(Store.Derived store) {
        Alignment.Sides aligned =
                Alignment.of(reuse.circuit().edgesInto(Part.whole(store.id())), edges, reuse, design.view());

        return tellingOf(aligned.after().main())
                .flatMap(edge -> aligned.before().main().stream()
                        .filter(old -> Difference.readSameStores(old, edge, reuse))
                        .flatMap(old -> positions(old, edge).stream()))
                .distinct()
                .flatMap(positions -> match(store, positions).stream())
                .min(Comparator.comparingInt(match -> match.patch.distance()));
    }

    /** A few rows of a VALUES list say as much about the order of the columns as all do. */
    private static Stream<Edge> tellingOf(List<Edge> edges) {
        return Stream.concat(
                edges.stream().filter(edge -> !edge.isConstant()),
                edges.stream().filter(Edge::isConstant).limit(CONSTANT_ROWS_COMPARED));
    }

    private Optional<Match> match(Store.Derived store, List<Integer> positions) {
        List<Edge> before = reuse.circuit().edgesInto(Part.whole(store.id()));
        return arranged(store, positions, (old, edge) -> Difference.readSameStores(old, edge, reuse))
                .flatMap(after -> Patch.between(before, after, Integer.MAX_VALUE, reuse, design.view())
                        .map(patch -> new Match(store, positions, after, patch)));
    }

    /** Where the old edge has each column of the new one, or failing that, one that resembles it. */
    private Optional<List<Integer>> positions(Edge old, Edge edge) {
        var positions = new ArrayList<Integer>(Collections.nCopies(columns.size(), null));
        for (int i = 0; i < design.fixedWidth(); i++) {
            positions.set(i, i);
        }
        assign(old, edge, Expression::equals, positions);
        assign(old, edge, new Resemblance(edge, reuse)::holds, positions);
        return positions.contains(null) || old.columns().size() < positions.size()
                ? Optional.empty()
                : Optional.of(positions);
    }

    private static void assign(Edge old, Edge edge, BiPredicate<Expression, Expression> fits, List<Integer> positions) {
        for (int i = 0; i < positions.size(); i++) {
            for (int position = 0;
                    positions.get(i) == null && position < old.columns().size();
                    position++) {
                if (!positions.contains(position)
                        && fits.test(old.columns().get(position), edge.columns().get(i))) {
                    positions.set(i, position);
                }
            }
        }
    }

    /**
     * The new edges with the store's columns. Unread ones are taken from the only old edge, if it has the same input.
     */
    private Optional<List<Edge>> arranged(
            Store.Derived store, List<Integer> positions, BiPredicate<Edge, Edge> sameInput) {
        List<Edge> before = reuse.circuit().edgesInto(Part.whole(store.id()));
        Edge old = before.getFirst();
        boolean hasUnread = old.columns().size() > positions.size();
        if (hasUnread && (before.size() > 1 || edges.size() > 1 || !sameInput.test(old, edges.getFirst()))) {
            return Optional.empty();
        }
        var arranged = new ArrayList<Edge>();
        for (Edge edge : edges) {
            var row = new ArrayList<>(old.columns());
            for (int i = 0; i < positions.size(); i++) {
                row.set(positions.get(i), edge.columns().get(i));
            }
            arranged.add(edge.withColumns(List.copyOf(row)));
        }
        return arranged.stream().allMatch(reuse::canRead) ? Optional.of(arranged) : Optional.empty();
    }

    private PlacedStore replace() {
        Optional<List<RowDesign.Column>> missing = reuse.live().holdingRowsOf(design).stream()
                .map(narrower -> columns.stream()
                        .filter(column -> narrower.find(column.id()).isEmpty())
                        .toList())
                .min(Comparator.comparingInt(List::size));
        if (missing.isPresent()) {
            return create(Method.WIDEN, missing.get().getFirst().view());
        }
        boolean overBuiltState = edges.stream()
                .flatMap(edge -> edge.input().stores().stream())
                .map(input -> reuse.steps().get(Part.first(reuse.circuit().store(input))))
                .anyMatch(step -> step != null && step.method() == Method.BUILD);
        return design.shape() instanceof Store.Index && !overBuiltState ? create(Method.INDEX, design.view()) : build();
    }

    private PlacedStore create(Method method, String view) {
        var id = new StoreId(reuse.nextNumber());
        List<Integer> positions = IntStream.range(0, columns.size()).boxed().toList();
        reuse.put(Stores.like(design.shape(), id, List.of(), Optional.empty()), label(id, positions));
        reuse.add(
                new BuildStep(
                        Part.whole(id),
                        method,
                        view,
                        edges.stream().map(reuse::filled).toList()),
                edges);
        return new PlacedStore(id, positions);
    }

    private Label label(StoreId store, List<Integer> positions) {
        List<Label.Column> contents = IntStream.range(0, columns.size())
                .mapToObj(i -> new Label.Column(positions.get(i), columns.get(i).id()))
                .toList();
        return new Label(store, design.id(), design.view(), Optional.empty(), design.indexed(), contents);
    }
}
