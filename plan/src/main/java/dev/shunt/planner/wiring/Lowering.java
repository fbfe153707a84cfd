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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** Writes some parts of a circuit as a dataflow. */
public final class Lowering {
    /** One scan's worth of a group's accumulators. */
    private record Bundle(Edge keys, List<Integer> accumulators, List<Expression> values) {}

    /** Edges that have this in common get equal sources. */
    private record Pass(Input input, boolean fill) {}

    private static final int LEVEL_OF_SECOND_BACKFILLS = 6;

    private final Circuit circuit;
    private final Set<Part> parts;
    private final IntSupplier numbers;
    private final Set<StoreId> visited = new HashSet<>();
    private final Map<StoreId, Store> lowered = new LinkedHashMap<>();
    private final Map<Source, Integer> fills = new HashMap<>();
    /** The inputs over one join pass on the same columns, so that their sources are equal and the engine joins once. */
    private final Map<SplitJoin.Pairing, Map<Integer, Type>> sharedColumns = new HashMap<>();

    private final Map<Pass, List<Edge>> sharedLookups = new HashMap<>();
    private final Map<Pass, LookupSource> lookupSources = new HashMap<>();
    private final Map<Part, List<Edge>> edges;
    private final UnitedLookups united;

    /** {@code parts} must hold all that they read. Fills take their numbers from {@code numbers}. */
    public Lowering(Circuit circuit, Set<Part> parts, IntSupplier numbers, int featureLevel) {
        this.circuit = circuit;
        this.parts = parts;
        this.numbers = numbers;
        List<Part> all = circuit.stores().stream()
                .flatMap(store -> Part.of(store).stream())
                .filter(parts::contains)
                .toList();
        united = new UnitedLookups(circuit, all, featureLevel >= LEVEL_OF_SECOND_BACKFILLS);
        edges = united.edges();
        all.forEach(part -> edges.get(part).forEach(this::share));
        circuit.stores().stream()
                .filter(store -> parts.contains(Part.first(store)))
                .forEach(store -> lower(store.id()));
    }

    /** For what any feature level can run. */
    public Lowering(Circuit circuit, Set<Part> parts, IntSupplier numbers) {
        this(circuit, parts, numbers, 0);
    }

    private Lowering(Circuit lifted) {
        circuit = lifted;
        parts = Set.of();
        numbers = () -> {
            throw new IllegalStateException("A reader has no fill");
        };
        edges = Map.of();
        united = new UnitedLookups(lifted, List.of(), false);
        lifted.stores().forEach(store -> lowered.put(store.id(), store));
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
                : flow(edge, Map.of());
    }

    private void share(Edge edge) {
        if (edge.input() instanceof Input.Join join) {
            SplitJoin split = SplitJoin.of(join, edge);
            collect(split.above(), sharedColumns.computeIfAbsent(split.pairing(), _ -> new TreeMap<>()));
        } else if (edge.input() instanceof Input.Lookups) {
            sharedLookups
                    .computeIfAbsent(new Pass(edge.input(), edge.fill()), _ -> new ArrayList<>())
                    .add(edge);
        }
    }

    private Flow flow(Edge edge, Map<SplitJoin.Pairing, Map<Integer, Type>> shared) {
        return switch (edge.input()) {
            case Input.Unit _ -> new Flow(new Source.Unit(), edge.filter(), edge.columns(), edge.copies());
            case Input.Scan(StoreId store) -> {
                Edge positional = edge.map(id -> id, each -> toPositions(each, store));
                yield new Flow(
                        new Source.Stored(store), positional.filter(), positional.columns(), positional.copies());
            }
            case Input.FedValues(StoreId store, int accumulator) -> {
                int keyWidth = circuit.store(store).keyColumns().size();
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
            case Input.Lookups lookups ->
                lookupSources
                        .computeIfAbsent(
                                new Pass(lookups, edge.fill()),
                                pass -> new LookupSource(sharedLookups.get(pass), this::toPositions))
                        .flow(edge);
            case Input.Join join -> joined(SplitJoin.of(join, edge), shared);
        };
    }

    private void lower(StoreId id) {
        if (lowered.containsKey(id)) {
            return;
        }
        if (!visited.add(id)) {
            throw new IllegalStateException(id + " would feed itself");
        }
        Store store = circuit.store(id);
        List<Part> own = Part.of(store).stream().filter(parts::contains).toList();
        own.forEach(
                part -> edges.get(part).forEach(edge -> edge.input().stores().forEach(this::lower)));
        if (store instanceof Store.Derived derived) {
            derived.forkOf().ifPresent(this::lower);
            derived.widenedFrom().ifPresent(this::lower);
        }
        lowered.put(
                id,
                switch (store) {
                    case Store.Table table -> table;
                    case Store.Groups groups -> groups(groups, own);
                    case Store.Derived rows ->
                        Stores.like(
                                rows,
                                id,
                                edges.get(Part.whole(id)).stream()
                                        .map(edge -> input(id, edge, List.of()))
                                        .toList(),
                                rows.forkOf());
                });
    }

    private Store groups(Store.Groups groups, List<Part> own) {
        var bundles = new ArrayList<Bundle>();
        for (Part part : own) {
            for (Edge edge : edges.get(part)) {
                Edge keys = edge.withColumns(edge.columns().subList(0, groups.keyWidth()));
                Optional<Bundle> open = bundles.stream()
                        .filter(bundle -> bundle.keys.equals(keys) && !bundle.accumulators.contains(part.accumulator()))
                        .findFirst();
                Bundle bundle =
                        open.orElseGet(() -> new Bundle(keys, new ArrayList<>(), new ArrayList<>(keys.columns())));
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
                                List.copyOf(bundle.accumulators)))
                        .toList(),
                groups.forkOf());
    }

    private StoreInput input(StoreId store, Edge edge, List<Integer> accumulators) {
        Flow flow = flow(edge, sharedColumns);
        OptionalInt fill = edge.fill()
                ? OptionalInt.of(fills.computeIfAbsent(flow.source(), _ -> numbers.getAsInt()))
                : OptionalInt.empty();
        return new StoreInput(flow, accumulators, fill, Optional.of(true).filter(_ -> united.follows(edge, store)));
    }

    private Flow joined(SplitJoin split, Map<SplitJoin.Pairing, Map<Integer, Type>> shared) {
        SplitJoin.Pairing pairing = split.pairing();
        Input.Join join = pairing.join();
        var passed = new TreeMap<>(shared.getOrDefault(pairing, Map.of()));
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
            case Store.Ranking ranking
            when column == Port.EXTRA ->
                ranking.inputs().getFirst().flow().columns().size();
            case Store _ -> column;
        };
    }
}
