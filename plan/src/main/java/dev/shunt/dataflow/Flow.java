package dev.shunt.dataflow;

import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * A source's rows, filtered and projected. All expressions see the source's row.
 *
 * @param copies how many times each row counts; usually {@link Expression#ONE}. It is negative only in an input that
 *     retracts what another input of the same store gave
 */
public record Flow(Source source, Expression filter, List<Expression> columns, Expression copies) {

    public List<Expression> expressions() {
        var all = new ArrayList<>(columns);
        all.add(filter);
        all.add(copies);
        return all;
    }

    /** With every expression changed, also those of its join. */
    public Flow rewrite(UnaryOperator<Expression> change) {
        UnaryOperator<Source.Side> side = old -> new Source.Side(
                old.store(),
                change.apply(old.filter()),
                old.columns().stream().map(change).toList());
        Source other = switch (source) {
            case Source.Unit _, Source.Stored _, Source.FedValues _ -> source;
            case Source.Joined join ->
                new Source.Joined(
                        join.kind(),
                        join.keyWidth(),
                        side.apply(join.left()),
                        side.apply(join.right()),
                        change.apply(join.condition()));
            case Source.LookedUp lookedUp ->
                new Source.LookedUp(
                        side.apply(lookedUp.rows()),
                        lookedUp.lookups().stream()
                                .map(old -> new Source.Lookup(
                                        side.apply(old.side()),
                                        old.key().stream().map(change).toList(),
                                        old.referrers()))
                                .toList(),
                        change.apply(lookedUp.filter()));
        };
        return new Flow(
                other, change.apply(filter), columns.stream().map(change).toList(), change.apply(copies));
    }

    /** The views whose calls of the clock it evaluates. */
    public Set<String> clockReaders() {
        var readers = new TreeSet<String>();
        rewrite(expression -> {
            dev.shunt.expression.Clock.readers(expression).forEach(readers::add);
            return expression;
        });
        return readers;
    }

    /** The same flow, from other stores of the same shapes. */
    public Flow over(UnaryOperator<StoreId> stores) {
        Source other = switch (source) {
            case Source.Unit unit -> unit;
            case Source.Stored(StoreId store) -> new Source.Stored(stores.apply(store));
            case Source.FedValues(StoreId store, int accumulator) ->
                new Source.FedValues(stores.apply(store), accumulator);
            case Source.Joined join ->
                new Source.Joined(
                        join.kind(),
                        join.keyWidth(),
                        over(join.left(), stores),
                        over(join.right(), stores),
                        join.condition());
            case Source.LookedUp lookedUp ->
                new Source.LookedUp(
                        over(lookedUp.rows(), stores),
                        lookedUp.lookups().stream()
                                .map(old -> new Source.Lookup(
                                        over(old.side(), stores),
                                        old.key(),
                                        old.referrers().map(stores)))
                                .toList(),
                        lookedUp.filter());
        };
        return new Flow(other, filter, columns, copies);
    }

    private static Source.Side over(Source.Side side, UnaryOperator<StoreId> stores) {
        return new Source.Side(stores.apply(side.store()), side.filter(), side.columns());
    }
}
