package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.Widening;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.TypeFacts;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.Provenance;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.planner.wiring.Uniqueness;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The live state, with all that has been decided so far. */
final class ReuseState {
    private record Aside(StoreId model, List<Edge> edges, String view) {}

    private final LiveState live;
    private final Abstentions abstentions;
    private final int featureLevel;
    private final IntSupplier numbers;
    private final ColumnTracer tracer;
    private final WiderStores wider = new WiderStores();
    private final Set<StoreId> forked = new HashSet<>();
    /** Live parts have their live edges, and new parts those that they will have after the swap. */
    private final Circuit circuit;

    private final Map<Part, BuildStep> steps = new LinkedHashMap<>();
    private final Map<Part, List<Edge>> rewirings = new LinkedHashMap<>();
    private final Map<StoreId, Label> labels;
    private final Map<StoreId, List<String>> lacking = new HashMap<>();
    private final Set<StoreId> claimed = new HashSet<>();
    private final Set<StoreId> filling = new HashSet<>();
    private final Map<Aside, StoreId> setAside = new HashMap<>();

    ReuseState(LiveState live, Abstentions abstentions, int featureLevel, IntSupplier numbers) {
        this.featureLevel = featureLevel;
        this.abstentions = abstentions;
        this.live = live;
        this.numbers = numbers;
        this.circuit = live.circuit().copy();
        this.tracer = new ColumnTracer(circuit);
        this.labels = new HashMap<>(live.labels());
    }

    LiveState live() {
        return live;
    }

    Circuit circuit() {
        return circuit;
    }

    Map<Part, BuildStep> steps() {
        return steps;
    }

    /** For live parts, the edges that their new definitions would give them. */
    Map<Part, List<Edge>> rewirings() {
        return rewirings;
    }

    Map<StoreId, Label> labels() {
        return labels;
    }

    int nextNumber() {
        return numbers.getAsInt();
    }

    /** Takes a live store for one design. False if another has it. */
    boolean claim(StoreId store) {
        return claimed.add(store);
    }

    boolean isClaimed(StoreId store) {
        return claimed.contains(store);
    }

    void put(Store store, Label label) {
        store.forkOf().ifPresent(forked::add);
        circuit.put(store);
        labels.put(store.id(), label);
    }

    void keep(Part part, List<Edge> preferred) {
        rewirings.put(part, preferred);
    }

    void add(BuildStep step, List<Edge> after) {
        steps.put(step.part(), step);
        if (step.during().stream().anyMatch(Edge::fill)) {
            filling.add(step.part().store());
        }
        circuit.connect(step.part(), after);
    }

    /** The store that this one is a fork of, or else itself. */
    StoreId original(StoreId id) {
        return circuit.store(id) instanceof Store.Derived derived
                ? derived.forkOf().orElse(id)
                : id;
    }

    WiderStores wider() {
        return wider;
    }

    /** The live store that this one stands for, be it through a fork, more columns or both. Or else itself. */
    StoreId ancestor(StoreId id) {
        return original(wider.orNarrower(id));
    }

    /**
     * Gives for each store of a new edge the one that an old edge may read in its place. An old edge that has been restated over a wider
     * store has that store's columns already.
     */
    UnaryOperator<StoreId> asReadBy(Edge old) {
        return wider.anyIn(old.input()) ? this::original : this::ancestor;
    }

    /** Whether the edges depend on the store, before or after the swap, so that they cannot also feed it. */
    boolean comesAfter(List<Edge> edges, StoreId store) {
        var seen = new HashSet<StoreId>();
        var open = new ArrayDeque<StoreId>();
        edges.forEach(edge -> open.addAll(edge.input().stores()));
        while (!open.isEmpty()) {
            StoreId next = open.remove();
            if (seen.add(next)) {
                open.add(original(next));
                wider.narrowerOf(next).ifPresent(open::add);
                for (Part part : Part.of(circuit.store(next))) {
                    List<Edge> during =
                            steps.containsKey(part) ? steps.get(part).during() : List.of();
                    Stream.concat(circuit.edgesInto(part).stream(), during.stream())
                            .forEach(edge -> open.addAll(edge.input().stores()));
                }
            }
        }
        return seen.contains(store);
    }

    /** False if the edge names an accumulator that a fork has left behind. */
    boolean canRead(Edge edge) {
        return circuit.readBy(List.of(edge)).stream().allMatch(circuit::has);
    }

    /** Live stores that the design could start from: its view's own, and those that nothing else is to use. */
    List<Store.Derived> counterparts(Design design, List<Edge> edges) {
        if (!mayFork(design)) {
            return List.of();
        }
        return edges.stream()
                .map(edge ->
                        edge.input().storesOfRows().stream().map(this::ancestor).toList())
                .distinct()
                .flatMap(input -> live.fedBy(input).stream())
                .filter(store -> Stores.sameShape(store, design.shape()))
                .filter(store -> live.serves(store.id(), design.view())
                        || (!isClaimed(store.id()) && hasLookupsOf(edges, store)))
                .toList();
    }

    /** Many stores have one root, and only count the same rows. */
    private boolean hasLookupsOf(List<Edge> edges, Store store) {
        return circuit.edgesInto(Part.first(store)).stream()
                .anyMatch(old -> old.input().root().isEmpty()
                        || edges.stream()
                                .anyMatch(edge -> Difference.readSameStores(old, edge, this)
                                        && EdgePair.of(old, edge, this).lookupsApart() == 0));
    }

    /** Records why no cheaper rule gave the store. */
    void noteLacking(StoreId store, List<String> premises) {
        lacking.put(store, List.copyOf(premises));
    }

    List<String> lackingFor(StoreId store) {
        return lacking.getOrDefault(store, List.of());
    }

    boolean mayUse(Shortcut shortcut) {
        return !abstentions.shortcuts().contains(shortcut);
    }

    boolean mayFork(String view) {
        return !abstentions.views().contains(view);
    }

    boolean mayFork(Design design) {
        return mayFork(design.view()) && !abstentions.forks().contains(design.id());
    }

    /** One that is only retained may be freed at any time, and one of a view that stops is not kept fresh. */
    boolean mayWiden(Design design, Label narrower) {
        return featureLevel >= Widening.FEATURE_LEVEL
                && mayUse(Shortcut.PATCH)
                && mayFork(design.view())
                && mayFork(narrower.view())
                && live.inUse().contains(Part.whole(narrower.store()));
    }

    /** Another view's store that only happens to be freed has no reason to hold nearly the same rows under other formulas. */
    boolean mayCompareFormulas(Design design, Store.Derived old) {
        return live.serves(old.id(), design.view());
    }

    /** A fork is estimated to change as often as its origin does, which another formula over the time need not. */
    boolean followsClock(Edge edge, Expression value) {
        return live.clock()
                .filter(clock -> tracer.of(edge, value).origins().stream()
                        .anyMatch(origin -> origin instanceof Provenance.Origin.Column column
                                && column.table().equals(clock)))
                .isPresent();
    }

    boolean followsClock(List<Edge> edges) {
        return edges.stream().anyMatch(edge -> edge.columns().stream().anyMatch(value -> followsClock(edge, value)));
    }

    boolean mayRecompute(Design design, Store.Derived old) {
        return mayUse(Shortcut.RECOMPUTE)
                && !abstentions.recomputations().contains(design.id())
                && live.feedsAnother(old.id());
    }

    /** Whether the next version is known by now to have the live store, or a fork of it. */
    boolean livesOn(StoreId store) {
        return claimed.contains(store) || forked.contains(store);
    }

    /** Of what some old edges give in one position, and some new ones in another. It is 0 if the two are of other types. */
    double similarity(List<Edge> before, int place, List<Edge> after, int column) {
        return TypeFacts.family(before.getFirst().columns().get(place).type())
                        == TypeFacts.family(
                                after.getFirst().columns().get(column).type())
                ? live.similarity(tracer.of(before, place), tracer.of(after, column))
                : 0;
    }

    /**
     * With a fill, unless the input has no rows yet to give. An input that is itself being filled could pass its rows
     * on as changes, but then nothing would pace them, and each piece would rewrite all the stores below.
     */
    Edge filled(Edge edge) {
        return edge.withFill(
                switch (edge.input()) {
                    case Input.Unit _, Input.FedValues _ -> true;
                    case Input.Scan scan -> owesRows(scan.store());
                    case Input.Lookups lookups -> owesRows(lookups.rows());
                    case Input.Join join ->
                        switch (join.kind()) {
                            case INNER, SEMI -> owesRows(join.left()) && owesRows(join.right());
                            case LEFT, ANTI -> owesRows(join.left());
                            case FULL -> owesRows(join.left()) || owesRows(join.right());
                        };
                });
    }

    boolean findsOne(Input.Join join) {
        return new Uniqueness(circuit).findsOne(join);
    }

    /** An index like the model, of just these edges' rows. It comes to be only if a step reads it. */
    StoreId setAside(Store.Index model, List<Edge> edges, String view) {
        return setAside.computeIfAbsent(new Aside(model.id(), edges, view), _ -> {
            var id = new StoreId(nextNumber());
            circuit.put(Stores.like(model, id, List.of(), Optional.empty()));
            add(
                    new BuildStep(
                            Part.whole(id),
                            BuildStep.Method.SET_ASIDE,
                            view,
                            edges.stream().map(this::filled).toList()),
                    edges);
            return id;
        });
    }

    boolean startsWithRows(StoreId store) {
        return live.circuit().has(original(store));
    }

    boolean owesRows(StoreId store) {
        return startsWithRows(store) || filling.contains(store);
    }
}
