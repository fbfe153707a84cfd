package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.reuse.Step.Method;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.planner.wiring.Wire;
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
    /** {@code wires} give every column of {@code store}, in its order. */
    private record Match(Store.Derived store, List<Integer> positions, List<Wire> wires, Patch patch) {}

    private static final int CONSTANT_ROWS_COMPARED = 8;

    private final Workbench bench;
    private final RowDesign design;
    private final List<RowDesign.Column> columns;
    private final List<Wire> wires;

    RowPlacer(Workbench bench, RowDesign design, List<Wire> wires) {
        this.bench = bench;
        this.design = design;
        this.columns = design.columns();
        this.wires = wires;
    }

    static Optional<Label> holderOf(RowDesign design, LiveState live) {
        return live.holding(design.id()).stream()
                .filter(label -> design.columns().stream()
                        .allMatch(column -> label.find(column.id()).isPresent()))
                .findFirst();
    }

    Placement reuse() {
        return holderOf(design, bench.live()).map(this::keep).or(this::patch).orElseGet(this::replace);
    }

    Placement build() {
        return create(design.shape() instanceof Store.Check ? Method.CHECK : Method.BUILD, design.view());
    }

    private Placement keep(Label label) {
        var positions = new ArrayList<Integer>();
        for (RowDesign.Column column : columns) {
            positions.add(
                    positions.size() < design.fixedWidth()
                            ? positions.size()
                            : label.find(column.id()).orElseThrow());
        }
        Store.Derived store = bench.live().store(label);
        arranged(store, positions, (old, wire) -> old.input().equals(wire.input()))
                .ifPresent(preferred -> bench.keep(Part.whole(store.id()), preferred));
        bench.put(store, label(store.id(), positions).withColumns(label.columns()));
        return new Placement(store.id(), positions);
    }

    private Optional<Placement> patch() {
        return nearestOf(bench.counterparts(design, wires))
                .or(() -> nearestOf(Predecessor.of(design, bench).stream()
                        .map(Predecessor::store)
                        .toList()))
                .map(match -> {
                    Store.Derived store = match.store;
                    if (match.patch.isEmpty() && bench.claim(store.id())) {
                        bench.keep(Part.whole(store.id()), match.wires);
                    } else {
                        store = Stores.like(store, new StoreId(bench.nextNumber()), List.of(), Optional.of(store.id()));
                        bench.add(
                                new Step(Part.whole(store.id()), Method.PATCH, design.view(), match.patch.wires()),
                                match.wires);
                    }
                    bench.put(store, label(store.id(), match.positions));
                    return new Placement(store.id(), match.positions);
                });
    }

    private Optional<Match> nearestOf(List<Store.Derived> stores) {
        return stores.stream()
                .flatMap(store -> match(store).stream())
                .min(Comparator.comparingInt(match -> match.patch.distance()));
    }

    private Optional<Match> match(Store.Derived store) {
        Alignment.Sides aligned =
                Alignment.of(bench.circuit().wiresInto(Part.whole(store.id())), wires, bench, design.view());

        return tellingOf(aligned.after().main())
                .flatMap(wire -> aligned.before().main().stream()
                        .filter(old -> Difference.readSameStores(old, wire, bench))
                        .flatMap(old -> positions(old, wire).stream()))
                .distinct()
                .flatMap(positions -> match(store, positions).stream())
                .min(Comparator.comparingInt(match -> match.patch.distance()));
    }

    /** A few rows of a VALUES list say as much about the order of the columns as all do. */
    private static Stream<Wire> tellingOf(List<Wire> wires) {
        return Stream.concat(
                wires.stream().filter(wire -> !wire.isConstant()),
                wires.stream().filter(Wire::isConstant).limit(CONSTANT_ROWS_COMPARED));
    }

    private Optional<Match> match(Store.Derived store, List<Integer> positions) {
        List<Wire> before = bench.circuit().wiresInto(Part.whole(store.id()));
        return arranged(store, positions, (old, wire) -> Difference.readSameStores(old, wire, bench))
                .flatMap(after -> Patch.between(before, after, Integer.MAX_VALUE, bench, design.view())
                        .map(patch -> new Match(store, positions, after, patch)));
    }

    /** Where the old wire has each column of the new one, or failing that, one that resembles it. */
    private Optional<List<Integer>> positions(Wire old, Wire wire) {
        var positions = new ArrayList<Integer>(Collections.nCopies(columns.size(), null));
        for (int i = 0; i < design.fixedWidth(); i++) {
            positions.set(i, i);
        }
        assign(old, wire, Expression::equals, positions);
        assign(old, wire, new Resemblance(wire, bench)::holds, positions);
        return positions.contains(null) || old.columns().size() < positions.size()
                ? Optional.empty()
                : Optional.of(positions);
    }

    private static void assign(Wire old, Wire wire, BiPredicate<Expression, Expression> fits, List<Integer> positions) {
        for (int i = 0; i < positions.size(); i++) {
            for (int position = 0;
                    positions.get(i) == null && position < old.columns().size();
                    position++) {
                if (!positions.contains(position)
                        && fits.test(old.columns().get(position), wire.columns().get(i))) {
                    positions.set(i, position);
                }
            }
        }
    }

    /**
     * The new wires with the store's columns. Unread ones are taken from the only old wire, if it has the same input.
     */
    private Optional<List<Wire>> arranged(
            Store.Derived store, List<Integer> positions, BiPredicate<Wire, Wire> sameInput) {
        List<Wire> before = bench.circuit().wiresInto(Part.whole(store.id()));
        Wire old = before.getFirst();
        boolean hasUnread = old.columns().size() > positions.size();
        if (hasUnread && (before.size() > 1 || wires.size() > 1 || !sameInput.test(old, wires.getFirst()))) {
            return Optional.empty();
        }
        var arranged = new ArrayList<Wire>();
        for (Wire wire : wires) {
            var row = new ArrayList<>(old.columns());
            for (int i = 0; i < positions.size(); i++) {
                row.set(positions.get(i), wire.columns().get(i));
            }
            arranged.add(wire.withColumns(List.copyOf(row)));
        }
        return arranged.stream().allMatch(bench::canRead) ? Optional.of(arranged) : Optional.empty();
    }

    private Placement replace() {
        for (Label narrower : bench.live().holding(design.id())) {
            for (RowDesign.Column column : columns) {
                if (narrower.find(column.id()).isEmpty()) {
                    return create(Method.WIDEN, column.view());
                }
            }
        }
        boolean overBuiltState = wires.stream()
                .flatMap(wire -> wire.input().stores().stream())
                .map(input -> bench.steps().get(Part.first(bench.circuit().store(input))))
                .anyMatch(step -> step != null && step.method() == Method.BUILD);
        return design.shape() instanceof Store.Index && !overBuiltState ? create(Method.INDEX, design.view()) : build();
    }

    private Placement create(Method method, String view) {
        var id = new StoreId(bench.nextNumber());
        List<Integer> positions = IntStream.range(0, columns.size()).boxed().toList();
        bench.put(Stores.like(design.shape(), id, List.of(), Optional.empty()), label(id, positions));
        bench.add(
                new Step(
                        Part.whole(id),
                        method,
                        view,
                        wires.stream().map(bench::filled).toList()),
                wires);
        return new Placement(id, positions);
    }

    private Label label(StoreId store, List<Integer> positions) {
        List<Label.Column> contents = IntStream.range(0, columns.size())
                .mapToObj(i -> new Label.Column(positions.get(i), columns.get(i).id()))
                .toList();
        return new Label(store, design.id(), design.view(), Optional.empty(), contents);
    }
}
