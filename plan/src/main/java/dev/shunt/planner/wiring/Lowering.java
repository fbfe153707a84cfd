package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * Writes some parts of a circuit as a dataflow. Given an earlier lowering, it writes only the stores that would come out otherwise,
 * and the others are the very objects of that one.
 */
public final class Lowering {
    /** One scan's worth of a group's accumulators. */
    private record Bundle(Edge keys, Optional<Sharers> shared, List<Integer> accumulators, List<Expression> values) {}

    /** Edges that have this in common get equal sources. */
    private record Pass(Input input, boolean fill) {}

    /** The edges that have one pass, or one pairing of a join, and so one source. */
    private static final class Sharers {
        private final Record key;
        private final List<Edge> edges = new ArrayList<>();

        /** Each is null until it is asked for. */
        private LookupSource lookups;

        private Map<Integer, Type> passedByJoin;

        Sharers(Record key) {
            this.key = key;
        }
    }

    /** A store's parts that are lowered, with the edges that the circuit had for each. */
    private record Fed(Store shape, List<Part> parts, List<List<Edge>> edges) {}

    private static final int LEVEL_OF_SECOND_BACKFILLS = 6;

    private final IntSupplier numbers;
    private final Map<StoreId, Fed> fed = new LinkedHashMap<>();
    private final Set<StoreId> visited = new HashSet<>();
    private final Map<StoreId, Store> lowered = new LinkedHashMap<>();
    private final Map<Source, Integer> fills = new HashMap<>();
    private final Map<Part, List<Edge>> edges = new HashMap<>();
    private final Map<Record, Sharers> sharers = new HashMap<>();
    private final IdentityHashMap<Edge, Sharers> sharersOfEdges = new IdentityHashMap<>();
    private final UnitedLookups united;
    private final Optional<Lowering> earlier;

    /** For the earlier one's sharers, those with the same key here. */
    private final IdentityHashMap<Sharers, Sharers> successors = new IdentityHashMap<>();

    private final IdentityHashMap<Sharers, Boolean> areAsEarlier = new IdentityHashMap<>();

    /** The stores that have no fill, and the very edges that they had earlier. */
    private final Set<StoreId> fedAsEarlier = new HashSet<>();

    /** {@code parts} must hold all that they read. Fills take their numbers from {@code numbers}. */
    public Lowering(
            Circuit circuit, Set<Part> parts, IntSupplier numbers, int featureLevel, Optional<Lowering> earlier) {
        this.numbers = numbers;
        this.earlier = earlier;
        var all = new ArrayList<Part>();
        var toUnite = new ArrayList<Part>();
        for (Store store : circuit.stores()) {
            var own = new Fed(store, new ArrayList<>(), new ArrayList<>());
            for (Part part : Part.of(store)) {
                if (parts.contains(part)) {
                    own.parts.add(part);
                    own.edges.add(circuit.edgesInto(part));
                }
            }
            fed.put(store.id(), own);
            all.addAll(own.parts);
            if (earlier.isPresent() && isSame(own, earlier.get().fed.get(store.id()))) {
                fedAsEarlier.add(store.id());
                own.parts.forEach(part -> edges.put(part, earlier.get().edges.get(part)));
            } else {
                toUnite.addAll(own.parts);
            }
        }
        united = new UnitedLookups(circuit, all, featureLevel >= LEVEL_OF_SECOND_BACKFILLS);
        edges.putAll(united.edges(toUnite));
        all.forEach(part -> edges.get(part).forEach(this::share));
        circuit.stores().stream()
                .filter(store -> parts.contains(Part.first(store)))
                .forEach(store -> lower(store.id()));
    }

    private Lowering(Circuit lifted) {
        numbers = Lowering::noFill;
        earlier = Optional.empty();
        united = new UnitedLookups(lifted, List.of(), false);
        lifted.stores().forEach(store -> lowered.put(store.id(), store));
    }

    /** For all of a live version. */
    public static Lowering of(Circuit lifted) {
        return of(
                lifted,
                lifted.stores().stream()
                        .flatMap(store -> Part.of(store).stream())
                        .collect(Collectors.toSet()));
    }

    /** For some of its parts, as any feature level can run them. */
    public static Lowering of(Circuit lifted, Set<Part> parts) {
        return new Lowering(lifted, parts, Lowering::noFill, 0, Optional.empty());
    }

    private static int noFill() {
        throw new IllegalStateException("A live version has no fill");
    }

    /** For more readers of the dataflow that the circuit was lifted from. */
    public static Lowering forReadersOf(Circuit lifted) {
        return new Lowering(lifted);
    }

    public Dataflow dataflow() {
        return new Dataflow(List.copyOf(lowered.values()));
    }

    /** For a reader of the dataflow. */
    public Flow flow(Edge edge) {
        return edge.input() instanceof Input.Lookups
                ? new LookupSource(List.of(edge), this::toPositions).flow(edge)
                : flow(edge, Optional.empty());
    }

    private static boolean isSame(Fed own, Fed before) {
        return before != null
                && own.parts.equals(before.parts)
                && areIdentical(own.edges, before.edges)
                && own.edges.stream().flatMap(List::stream).noneMatch(Edge::fill);
    }

    @SuppressWarnings(
            "ReferenceEquality") // What has not changed is the same object, and comparing more would cost what is
    // saved.
    private static <T> boolean areIdentical(List<T> some, List<T> others) {
        for (int i = 0; i < some.size() && i < others.size(); i++) {
            if (some.get(i) != others.get(i)) {
                return false;
            }
        }
        return some.size() == others.size();
    }

    private void share(Edge edge) {
        if (edge.input() instanceof Input.Join || edge.input() instanceof Input.Lookups) {
            Sharers own = earlier.map(before -> before.sharersOfEdges.get(edge))
                    .map(before ->
                            successors.computeIfAbsent(before, _ -> sharers.computeIfAbsent(before.key, Sharers::new)))
                    .orElseGet(() -> sharers.computeIfAbsent(
                            edge.input() instanceof Input.Join join
                                    ? SplitJoin.of(join, edge).pairing()
                                    : new Pass(edge.input(), edge.fill()),
                            Sharers::new));
            own.edges.add(edge);
            sharersOfEdges.put(edge, own);
        }
    }

    /** The inputs over one join pass on the same columns, so that their sources are equal and the engine joins once. */
    private static Map<Integer, Type> passedBy(Sharers all) {
        if (all.passedByJoin == null) {
            all.passedByJoin = new TreeMap<>();
            all.edges.forEach(edge ->
                    collect(SplitJoin.of((Input.Join) edge.input(), edge).above(), all.passedByJoin));
        }
        return all.passedByJoin;
    }

    private LookupSource sourceOf(Sharers all) {
        if (all.lookups == null) {
            all.lookups = new LookupSource(all.edges, this::toPositions);
        }
        return all.lookups;
    }

    private Flow flow(Edge edge, Optional<Sharers> shared) {
        return switch (edge.input()) {
            case Input.Unit _ -> new Flow(new Source.Unit(), edge.filter(), edge.columns(), edge.copies());
            case Input.Scan(StoreId store) -> {
                Edge positional = edge.map(id -> id, each -> toPositions(each, store));
                yield new Flow(
                        new Source.Stored(store), positional.filter(), positional.columns(), positional.copies());
            }
            case Input.FedValues(StoreId store, int accumulator) -> {
                int keyWidth = lowered.get(store).keyColumns().size();
                Edge positional = edge.map(
                        id -> id,
                        each -> Expressions.remap(
                                each, index -> Math.min(Port.at(index).column(), keyWidth)));
                yield new Flow(
                        new Source.FedValues(store, accumulator),
                        positional.filter(),
                        positional.columns(),
                        positional.copies());
            }
            case Input.Lookups _ -> sourceOf(shared.orElseThrow()).flow(edge);
            case Input.Join join ->
                joined(SplitJoin.of(join, edge), shared.map(Lowering::passedBy).orElse(Map.of()));
        };
    }

    private void lower(StoreId id) {
        if (lowered.containsKey(id)) {
            return;
        }
        if (!visited.add(id)) {
            throw new IllegalStateException(id + " would feed itself");
        }
        Fed own = fed.get(id);
        for (Part part : own.parts) {
            edges.get(part).forEach(edge -> edge.input().stores().forEach(this::lower));
        }
        if (own.shape instanceof Store.Derived derived) {
            derived.forkOf().ifPresent(this::lower);
            derived.widenedFrom().ifPresent(this::lower);
        }
        lowered.put(
                id,
                earlier.filter(before -> isAsIn(before, own))
                        .map(before -> before.lowered.get(id))
                        .orElseGet(() -> written(own)));
    }

    /** Whether all is as it was that {@link #written} goes by. */
    private boolean isAsIn(Lowering before, Fed own) {
        StoreId id = own.shape.id();
        if (!fedAsEarlier.contains(id)
                || !before.lowered.containsKey(id)
                || !own.shape.equals(before.fed.get(id).shape)) {
            return false;
        }
        for (Part part : own.parts) {
            for (Edge edge : edges.get(part)) {
                Sharers all = sharersOfEdges.get(edge);
                if (all != null
                        && !areAsEarlier.computeIfAbsent(
                                all, _ -> areIdentical(all.edges, before.sharersOfEdges.get(edge).edges))) {
                    return false;
                }
                for (StoreId input : edge.input().stores()) {
                    if (!haveSamePositions(lowered.get(input), before.lowered.get(input))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** All that {@link #position} and a key's width go by. */
    private static boolean haveSamePositions(Store store, Store other) {
        return switch (store) {
            case Store.Groups groups ->
                other instanceof Store.Groups others
                        && groups.keyWidth() == others.keyWidth()
                        && groups.accumulators().equals(others.accumulators());
            case Store.Ranking ranking -> other instanceof Store.Ranking others && widthOf(ranking) == widthOf(others);
            case Store _ -> store.getClass() == other.getClass();
        };
    }

    private static int widthOf(Store.Ranking ranking) {
        return ranking.inputs().isEmpty()
                ? 0
                : ranking.inputs().getFirst().flow().columns().size();
    }

    /** A store that comes out as it is live is that very object, which all later comparisons see at once. */
    private Store written(Fed own) {
        Store store = switch (own.shape) {
            case Store.Table table -> table;
            case Store.Groups groups -> groups(groups, own.parts);
            case Store.Derived rows ->
                Stores.like(
                        rows,
                        rows.id(),
                        edges.get(Part.whole(rows.id())).stream()
                                .map(edge -> input(
                                        rows.id(), edge, Optional.ofNullable(sharersOfEdges.get(edge)), List.of()))
                                .toList(),
                        rows.forkOf());
        };
        return store.equals(own.shape) ? own.shape : store;
    }

    private Store groups(Store.Groups groups, List<Part> own) {
        var bundles = new ArrayList<Bundle>();
        for (Part part : own) {
            for (Edge edge : edges.get(part)) {
                Edge keys = edge.withColumns(edge.columns().subList(0, groups.keyWidth()));
                Optional<Bundle> open = bundles.stream()
                        .filter(bundle -> bundle.keys.equals(keys) && !bundle.accumulators.contains(part.accumulator()))
                        .findFirst();
                Bundle bundle = open.orElseGet(() -> new Bundle(
                        keys,
                        Optional.ofNullable(sharersOfEdges.get(edge)),
                        new ArrayList<>(),
                        new ArrayList<>(keys.columns())));
                if (open.isEmpty()) {
                    bundles.add(bundle);
                }
                bundle.accumulators.add(part.accumulator());
                bundle.values.add(edge.columns().getLast());
            }
        }
        return new Store.Groups(
                groups.id(),
                groups.keyWidth(),
                groups.partitionWidth(),
                groups.accumulators().stream()
                        .filter(each -> own.contains(new Part(groups.id(), each.id())))
                        .toList(),
                bundles.stream()
                        .map(bundle -> input(
                                groups.id(),
                                bundle.keys.withColumns(List.copyOf(bundle.values)),
                                bundle.shared,
                                List.copyOf(bundle.accumulators)))
                        .toList(),
                groups.forkOf());
    }

    private StoreInput input(StoreId store, Edge edge, Optional<Sharers> shared, List<Integer> accumulators) {
        Flow flow = flow(edge, shared);
        OptionalInt fill = edge.fill()
                ? OptionalInt.of(fills.computeIfAbsent(flow.source(), _ -> numbers.getAsInt()))
                : OptionalInt.empty();
        return new StoreInput(flow, accumulators, fill, Optional.of(true).filter(_ -> united.follows(edge, store)));
    }

    private Flow joined(SplitJoin split, Map<Integer, Type> shared) {
        SplitJoin.Pairing pairing = split.pairing();
        Input.Join join = pairing.join();
        var passed = new TreeMap<>(shared);
        collect(split.above(), passed);
        var row = new SourceRow(passed, this::toPositions);
        Source.Side left = row.add(Port.LEFT, join.left(), pairing.leftFilter());
        Source.Side right = row.add(Port.RIGHT, join.right(), pairing.rightFilter());
        Edge above = split.above().map(id -> id, row::read);
        var source = new Source.Joined(join.kind(), join.keyWidth(), left, right, row.read(join.condition()));
        return new Flow(source, above.filter(), above.columns(), above.copies());
    }

    private static void collect(Edge edge, Map<Integer, Type> passed) {
        edge.reads().forEach(column -> passed.putIfAbsent(column.index(), column.type()));
    }

    private Expression toPositions(Expression expression, StoreId store) {
        return toPositions(expression, lowered.get(store));
    }

    static Expression toPositions(Expression expression, Store store) {
        return Expressions.remap(
                expression, index -> position(store, Port.at(index).column()));
    }

    private static int position(Store store, int column) {
        return switch (store) {
            case Store.Groups groups
            when column >= groups.keyWidth() ->
                groups.keyWidth() + Part.of(groups).indexOf(Part.holding(groups, column));
            case Store.Ranking ranking when column == Port.EXTRA -> widthOf(ranking);
            case Store _ -> column;
        };
    }
}
