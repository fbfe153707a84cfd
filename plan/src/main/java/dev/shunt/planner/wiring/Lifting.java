package dev.shunt.planner.wiring;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads back what {@link Lowering} wrote. */
public final class Lifting {
    private final Circuit circuit;

    private Lifting(Circuit circuit) {
        this.circuit = circuit;
    }

    /** The circuit must be one that was lifted from the flows' own dataflow. */
    public static List<Edge> lift(List<Flow> flows, Circuit circuit) {
        return flows.stream().map(new Lifting(circuit)::edge).toList();
    }

    public static Circuit lift(Dataflow dataflow) {
        var lifting = new Lifting(new Circuit());
        dataflow.stores().forEach(lifting::add);
        return lifting.circuit;
    }

    public static List<StoreId> storesOf(Flow flow) {
        return switch (flow.source()) {
            case Source.Unit _ -> List.of();
            case Source.FedValues values -> List.of(values.store());
            case Source.Stored stored -> List.of(stored.store());
            case Source.LookedUp lookedUp -> lookedUp.stores().toList();
            case Source.Joined join -> List.of(join.left().store(), join.right().store());
        };
    }

    private void add(Store store) {
        circuit.put(store);
        Part.of(store).forEach(part -> circuit.connect(part, new ArrayList<>()));
        if (store instanceof Store.Derived derived) {
            derived.inputs().forEach(storeInput -> add(derived, storeInput));
        }
    }

    private void add(Store.Derived store, StoreInput storeInput) {
        Edge edge = edge(storeInput.flow());
        if (!(store instanceof Store.Groups groups)) {
            circuit.edgesInto(Part.whole(store.id())).add(edge);
            return;
        }
        for (int i = 0; i < storeInput.accumulators().size(); i++) {
            var columns = new ArrayList<>(edge.columns().subList(0, groups.keyWidth()));
            columns.add(edge.columns().get(groups.keyWidth() + i));
            circuit.edgesInto(new Part(store.id(), storeInput.accumulators().get(i)))
                    .add(LookupTree.trimmed(edge.withColumns(columns)));
        }
    }

    private Edge edge(Flow flow) {
        var positional = new Edge(new Input.Unit(), flow.filter(), flow.columns(), flow.copies());
        return switch (flow.source()) {
            case Source.Unit _ -> positional;
            case Source.Stored(StoreId store) ->
                positional
                        .map(id -> id, each -> toPorts(each, store, Port.LEFT))
                        .withInput(new Input.Scan(store));
            case Source.FedValues _ -> throw new IllegalArgumentException("No live version has " + flow.source());
            case Source.LookedUp lookedUp -> lookedUp(lookedUp, positional);
            case Source.Joined join -> joined(join, positional);
        };
    }

    private Edge joined(Source.Joined join, Edge positional) {
        var row = new ArrayList<>(ports(join.left(), Port.LEFT));
        row.addAll(ports(join.right(), Port.RIGHT));
        Edge edge = positional.map(id -> id, each -> Expressions.remap(each, row::get));
        var filter = new ArrayList<>(
                List.of(toPorts(join.left().filter(), join.left().store(), Port.LEFT), edge.filter()));
        var condition = new ArrayList<Expression>();
        List<Expression> matching = join.kind() == JoinKind.INNER ? filter : condition;
        matching.add(toPorts(join.right().filter(), join.right().store(), Port.RIGHT));
        matching.add(Expressions.remap(join.condition(), row::get));
        var input = new Input.Join(
                join.kind(), join.keyWidth(), join.left().store(), join.right().store(), Expressions.and(condition));
        return edge.withInput(input).withFilter(Expressions.and(filter));
    }

    /** A lookup's side has a filter only where the rows that find nothing are dropped, so that may as well be tested afterwards. */
    private Edge lookedUp(Source.LookedUp source, Edge positional) {
        var row = new ArrayList<Integer>();
        var filter = new ArrayList<Expression>();
        List<Source.Side> sides = source.sides();
        for (int side = 0; side < sides.size(); side++) {
            row.addAll(ports(sides.get(side), side));
            filter.add(toPorts(sides.get(side).filter(), sides.get(side).store(), side));
        }
        UnaryOperator<Expression> toPorts = each -> Expressions.remap(each, row::get);
        List<Lookup> lookups = source.lookups().stream()
                .map(lookup -> new Lookup(
                        lookup.side().store(),
                        lookup.key().stream().map(toPorts).toList(),
                        lookup.referrers()))
                .toList();
        Edge edge = positional.over(new Input.Lookups(source.rows().store(), lookups), toPorts);
        filter.addAll(List.of(toPorts.apply(source.filter()), edge.filter()));
        return LookupTree.trimmed(edge.withFilter(Expressions.and(filter)));
    }

    private List<Integer> ports(Source.Side source, int side) {
        return source.columns().stream()
                .map(passed ->
                        passed instanceof Expression.Column read ? column(source.store(), read.index()) : Port.EXTRA)
                .map(column -> new Port(side, column).index())
                .toList();
    }

    private Expression toPorts(Expression expression, StoreId store, int side) {
        return Expressions.remap(expression, position -> new Port(side, column(store, position)).index());
    }

    private int column(StoreId id, int position) {
        return switch (circuit.store(id)) {
            case Store.Groups groups
            when position >= groups.keyWidth() ->
                groups.keyWidth()
                        + groups.accumulators()
                                .get(position - groups.keyWidth())
                                .id();
            case Store.Ranking ranking
            when ranking.stack().isEmpty()
                    && position
                            == circuit.edgesInto(Part.whole(id))
                                    .getFirst()
                                    .columns()
                                    .size() -> Port.EXTRA;
            case Store _ -> position;
        };
    }
}
