package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.Stores;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The live version and a plan's next one as one catalog, in which the next one's names are in the schema "held".
 *
 * <p>Safety: a swap changes no row, so once its fills have finished, the transition has every store of the next version
 * with the rows that it will have afterwards. Only an accumulator's position in its groups can differ, as the swap drops
 * and reorders them. The flows here are moved to the transition's positions.
 *
 * @param dataflow only for readers, to learn the keys of the stores and what their rows equal
 */
public record SideBySide(Catalog catalog, Dataflow dataflow) {
    public static SideBySide of(GraphVersion live, Plan plan) {
        GraphVersion next = plan.next();
        var move = new Move(next.dataflow().storesById(), plan.transition().storesById());
        var relations = new LinkedHashMap<>(live.catalog().relations());
        next.catalog()
                .relations()
                .forEach((name, readable) -> relations.put(
                        Catalog.held(name),
                        new Catalog.Readable(
                                readable.fields(),
                                readable.flows().stream().map(move::flow).toList(),
                                readable.checks(),
                                readable.index())));
        Set<StoreId> known = live.dataflow().storesById().keySet();
        Stream<Store> added = next.dataflow().stores().stream()
                .filter(store -> !known.contains(store.id()) && !(store instanceof Store.Output))
                .map(move::store);
        Stream<Store> kept = live.dataflow().stores().stream().map(move::widened);
        return new SideBySide(
                new Catalog(
                        live.catalog().tables(),
                        relations,
                        live.catalog().grants().withHeld(next.catalog())),
                new Dataflow(Stream.concat(kept, added).toList()));
    }

    /** From the positions that accumulators have in some stores to those that they have in others. */
    record Move(Map<StoreId, Store> from, Map<StoreId, Store> to) {
        /** A live store, with the columns and accumulators that the transition adds at its end. */
        Store widened(Store store) {
            return store instanceof Store.Derived derived
                    ? Stores.like((Store.Derived) to.get(store.id()), store.id(), derived.inputs(), Optional.empty())
                    : to.get(store.id());
        }

        Store store(Store store) {
            if (!(store instanceof Store.Derived derived)) {
                return store;
            }
            List<StoreInput> inputs = derived.inputs().stream()
                    .map(input -> input.with(flow(input.flow())))
                    .toList();
            return Stores.like((Store.Derived) to.get(store.id()), store.id(), inputs, Optional.empty());
        }

        Flow flow(Flow flow) {
            return switch (flow.source()) {
                case Source.Unit _, Source.FedValues _ -> flow;
                case Source.Stored(StoreId store) ->
                    new Flow(
                            flow.source(),
                            over(store, flow.filter()),
                            over(store, flow.columns()),
                            over(store, flow.copies()));
                case Source.LookedUp lookedUp ->
                    new Flow(lookedUp.withSides(this::side), flow.filter(), flow.columns(), flow.copies());
                case Source.Joined join ->
                    new Flow(
                            new Source.Joined(
                                    join.kind(),
                                    join.keyWidth(),
                                    side(join.left()),
                                    side(join.right()),
                                    join.condition()),
                            flow.filter(),
                            flow.columns(),
                            flow.copies());
            };
        }

        private Source.Side side(Source.Side side) {
            return new Source.Side(side.store(), over(side.store(), side.filter()), over(side.store(), side.columns()));
        }

        private List<Expression> over(StoreId store, List<Expression> expressions) {
            return expressions.stream()
                    .map(expression -> over(store, expression))
                    .toList();
        }

        private Expression over(StoreId store, Expression expression) {
            if (!(from.get(store) instanceof Store.Groups before && to.get(store) instanceof Store.Groups after)) {
                return expression;
            }
            int keys = before.keyWidth();
            return Expressions.remap(
                    expression,
                    column -> column < keys
                            ? column
                            : keys
                                    + after.accumulators()
                                            .indexOf(before.accumulators().get(column - keys)));
        }
    }
}
