package dev.shunt.estimate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Counts the values of a key by following its columns back to where they are stored.
 *
 * <p>A sample of a join pairs rows that need not belong together, and uses some twice. So it cannot tell a million keys
 * from a thousand. But an order's id, however far it has been carried, has as many values as there are orders that get so far.
 */
final class DistinctValues {
    private record StoredColumn(StoreId store, int position) {}

    private final Scope scope;
    private final ExpectedContents contents;
    private final Map<StoredColumn, Double> known = new HashMap<>();

    DistinctValues(Scope scope, ExpectedContents contents) {
        this.scope = scope;
        this.contents = contents;
    }

    /** The combinations of some of a flow's columns: at least the values of any one, and at most the product of all. */
    double among(Flow flow, Sample given, List<Integer> columns) {
        double least = 0;
        double most = 1;
        for (int column : columns) {
            double values = ofColumn(flow, given, column);
            least = Math.max(least, values);
            most *= values;
        }
        double sampled = new KeyCounts(given, columns).distinct();
        return Math.min(Math.max(sampled, least), Math.min(most, given.size()));
    }

    private double ofColumn(Flow flow, Sample given, int column) {
        var sampled = new KeyCounts(given, List.of(column));
        if (sampled.seesMostKeys()) {
            return sampled.distinct();
        }
        Expression value = flow.columns().get(column);
        OptionalDouble traced = traced(flow.source(), value, given.size());
        return value instanceof Expression.Column
                ? traced.orElseGet(sampled::distinct)
                : Math.min(sampled.distinct(), traced.orElse(Double.POSITIVE_INFINITY));
    }

    /** For a formula, this is only the most that its columns allow. */
    private OptionalDouble traced(Source source, Expression value, double rows) {
        if (value instanceof Expression.Call call) {
            boolean picksOne = call.function() == Function.COALESCE;
            double most = picksOne ? 0 : 1;
            for (Expression argument : call.arguments()) {
                double values = traced(source, argument, rows).orElse(Double.POSITIVE_INFINITY);
                most = picksOne ? most + values : most * values;
            }
            return OptionalDouble.of(most);
        }
        if (!(value instanceof Expression.Column read)) {
            return OptionalDouble.of(1);
        }
        return switch (source) {
            case Source.Unit _, Source.FedValues _ -> OptionalDouble.empty();
            case Source.Stored(StoreId store) ->
                OptionalDouble.of(surviving(new StoredColumn(store, read.index()), rows));
            case Source.LookedUp lookedUp -> ofLookedUp(lookedUp, read.index(), rows);
            case Source.Joined join -> ofJoined(join, read.index(), rows);
        };
    }

    private OptionalDouble ofLookedUp(Source.LookedUp source, int column, double rows) {
        int own = column;
        for (Source.Side side : source.sides()) {
            if (own < side.columns().size()) {
                return side.columns().get(own) instanceof Expression.Column read
                        ? OptionalDouble.of(surviving(new StoredColumn(side.store(), read.index()), rows))
                        : OptionalDouble.empty();
            }
            own -= side.columns().size();
        }
        throw new IllegalArgumentException("There is no column " + column + " in " + source);
    }

    private OptionalDouble ofJoined(Source.Joined join, int column, double rows) {
        int leftWidth = join.left().columns().size();
        Source.Side side = column < leftWidth ? join.left() : join.right();
        Source.Side other = column < leftWidth ? join.right() : join.left();
        if (!(side.columns().get(column < leftWidth ? column : column - leftWidth) instanceof Expression.Column read)) {
            return OptionalDouble.empty();
        }
        double values = surviving(new StoredColumn(side.store(), read.index()), rows);
        int inKey = scope.store(side.store()).keyColumns().indexOf(read.index());
        if (inKey >= 0 && inKey < join.keyWidth() && join.kind() == JoinKind.INNER) {
            int twin = scope.store(other.store()).keyColumns().get(inKey);
            values = Math.min(values, ofStored(new StoredColumn(other.store(), twin)));
        }
        return OptionalDouble.of(values);
    }

    /** The values that are left if only so many of the store's rows are, whichever they may be. */
    private double surviving(StoredColumn column, double rows) {
        double values = Math.max(1, ofStored(column));
        double all = Math.max(1, contents.of(column.store).size());
        return rows >= all ? values : values * (1 - Math.pow(1 - rows / all, all / values));
    }

    private double ofStored(StoredColumn column) {
        Double values = known.get(column);
        if (values == null) {
            values = count(scope.store(column.store), column.position);
            known.put(column, values);
        }
        return values;
    }

    private double count(Store store, int position) {
        Sample rows = contents.of(store.id());
        if ((store instanceof Store.Table || store instanceof Store.Groups)
                && store.keyColumns().equals(List.of(position))) {
            return rows.size();
        }
        List<StoreInput> inputs = scope.holderOf(store.id()).isPresent()
                ? List.of()
                : scope.added().getOrDefault(store.id(), List.of());
        boolean isPassedOn = !inputs.isEmpty()
                && (store instanceof Store.Groups groups
                        ? position < groups.keyWidth()
                        : inputs.size() == 1
                                && position < inputs.getFirst().flow().columns().size());
        return isPassedOn
                ? Math.min(
                        rows.size(), ofColumn(inputs.getFirst().flow(), contents.givenBy(inputs.getFirst()), position))
                : new KeyCounts(rows, List.of(position)).distinct();
    }
}
