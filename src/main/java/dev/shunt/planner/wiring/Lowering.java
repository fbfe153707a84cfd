package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Feed;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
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
    private record Bundle(Wire keys, List<Integer> accumulators, List<Expression> values) {}

    private final Circuit circuit;
    private final Set<Part> parts;
    private final IntSupplier numbers;
    private final Set<StoreId> visited = new HashSet<>();
    private final Map<StoreId, Store> lowered = new LinkedHashMap<>();
    private final Map<Source, Integer> fills = new HashMap<>();

    /** {@code parts} must hold all that they read. Fills take their numbers from {@code numbers}. */
    public Lowering(Circuit circuit, Set<Part> parts, IntSupplier numbers) {
        this.circuit = circuit;
        this.parts = parts;
        this.numbers = numbers;
        circuit.stores().stream()
                .filter(store -> parts.contains(Part.first(store)))
                .forEach(store -> lower(store.id()));
    }

    public Dataflow dataflow() {
        return new Dataflow(List.copyOf(lowered.values()));
    }

    public Flow flow(Wire wire) {
        return switch (wire.input()) {
            case Input.Unit _ -> new Flow(new Source.Unit(), wire.filter(), wire.columns(), wire.copies());
            case Input.Scan(StoreId store) -> {
                Wire positional = wire.map(id -> id, each -> toPositions(each, store));
                yield new Flow(
                        new Source.Stored(store), positional.filter(), positional.columns(), positional.copies());
            }
            case Input.FedValues(StoreId store, int accumulator) -> {
                int keyWidth = circuit.store(store).keyColumns().size();
                Wire positional = wire.map(
                        id -> id,
                        each -> Expressions.remap(
                                each, index -> Math.min(Port.at(index).column(), keyWidth)));
                yield new Flow(
                        new Source.FedValues(store, accumulator),
                        positional.filter(),
                        positional.columns(),
                        positional.copies());
            }
            case Input.Join join -> joined(join, wire);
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
        own.forEach(part ->
                circuit.wiresInto(part).forEach(wire -> wire.input().stores().forEach(this::lower)));
        if (store instanceof Store.Derived derived) {
            derived.forkOf().ifPresent(this::lower);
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
                                circuit.wiresInto(Part.whole(id)).stream()
                                        .map(wire -> feed(wire, List.of()))
                                        .toList(),
                                rows.forkOf());
                });
    }

    private Store groups(Store.Groups groups, List<Part> own) {
        var bundles = new ArrayList<Bundle>();
        for (Part part : own) {
            for (Wire wire : circuit.wiresInto(part)) {
                Wire keys = wire.withColumns(wire.columns().subList(0, groups.keyWidth()));
                Optional<Bundle> open = bundles.stream()
                        .filter(bundle -> bundle.keys.equals(keys) && !bundle.accumulators.contains(part.accumulator()))
                        .findFirst();
                Bundle bundle =
                        open.orElseGet(() -> new Bundle(keys, new ArrayList<>(), new ArrayList<>(keys.columns())));
                if (open.isEmpty()) {
                    bundles.add(bundle);
                }
                bundle.accumulators.add(part.accumulator());
                bundle.values.add(wire.columns().getLast());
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
                        .map(bundle -> feed(
                                bundle.keys.withColumns(List.copyOf(bundle.values)), List.copyOf(bundle.accumulators)))
                        .toList(),
                groups.forkOf());
    }

    private Feed feed(Wire wire, List<Integer> accumulators) {
        Flow flow = flow(wire);
        OptionalInt fill = wire.fill()
                ? OptionalInt.of(fills.computeIfAbsent(flow.source(), _ -> numbers.getAsInt()))
                : OptionalInt.empty();
        return new Feed(flow, accumulators, fill);
    }

    /** Moves conjuncts on one side alone before the join where that gives the same rows, and passes on only what is used. */
    private Flow joined(Input.Join join, Wire wire) {
        boolean inner = join.kind() == JoinKind.INNER;
        var filter = new ArrayList<>(Expressions.conjuncts(wire.filter()));
        var condition = inner ? filter : new ArrayList<>(Expressions.conjuncts(join.condition()));
        Expression leftFilter = join.kind() == JoinKind.FULL ? Expression.TRUE : take(filter, Port.LEFT);
        Expression rightFilter = join.kind() == JoinKind.FULL ? Expression.TRUE : take(condition, Port.RIGHT);
        Expression matching = Expressions.and(condition);
        Wire above = wire.withFilter(inner ? Expression.TRUE : Expressions.and(filter));

        List<TreeMap<Integer, Type>> used = List.of(new TreeMap<>(), new TreeMap<>());
        List.of(matching, above.filter(), above.copies()).forEach(each -> collect(each, used));
        above.columns().forEach(each -> collect(each, used));
        var row = new HashMap<Integer, Integer>();
        used.forEach(side -> side.keySet().forEach(index -> row.put(index, row.size())));
        var source = new Source.Joined(
                join.kind(),
                join.keyWidth(),
                side(join.left(), leftFilter, used.get(Port.LEFT)),
                side(join.right(), rightFilter, used.get(Port.RIGHT)),
                Expressions.remap(matching, row::get));
        return new Flow(
                source,
                Expressions.remap(above.filter(), row::get),
                above.columns().stream()
                        .map(column -> Expressions.remap(column, row::get))
                        .toList(),
                Expressions.remap(above.copies(), row::get));
    }

    private static Expression take(List<Expression> conjuncts, int side) {
        List<Expression> taken = conjuncts.stream()
                .filter(conjunct -> Port.within(conjunct).stream()
                        .allMatch(port -> port.side() == side && port.column() != Port.EXTRA))
                .toList();
        conjuncts.removeAll(taken);
        return Expressions.and(taken);
    }

    private static void collect(Expression expression, List<TreeMap<Integer, Type>> used) {
        if (expression instanceof Expression.Column column) {
            used.get(Port.at(column.index()).side()).putIfAbsent(column.index(), column.type());
        } else if (expression instanceof Expression.Call call) {
            call.arguments().forEach(argument -> collect(argument, used));
        }
    }

    private Source.Side side(StoreId store, Expression filter, Map<Integer, Type> used) {
        var columns = new ArrayList<Expression>();
        used.forEach((index, type) -> columns.add(
                Port.at(index).column() == Port.EXTRA
                        ? Expression.TRUE
                        : toPositions(new Expression.Column(index, type), store)));
        return new Source.Side(store, toPositions(filter, store), List.copyOf(columns));
    }

    private Expression toPositions(Expression expression, StoreId store) {
        return Expressions.remap(
                expression, index -> position(lowered.get(store), Port.at(index).column()));
    }

    private static int position(Store store, int column) {
        return switch (store) {
            case Store.Groups groups
            when column >= groups.keyWidth() ->
                groups.keyWidth() + Part.of(groups).indexOf(Part.holding(groups, column));
            case Store.Ranking ranking
            when column == Port.EXTRA ->
                ranking.feeds().getFirst().flow().columns().size();
            case Store _ -> column;
        };
    }
}
