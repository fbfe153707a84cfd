package dev.shunt.planner.tables;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/**
 * The rows that a table is made of: those of a live table, perhaps joined with others. All expressions see the source's row.
 *
 * @param identity the values that name a row in a message
 * @param spreadBy the columns by which the source's store is keyed. Empty for a join
 * @param stores those that the source needs besides the live tables, each after its inputs
 */
record LiveRows(
        Source source,
        Map<String, Column> columns,
        List<Expression> identity,
        List<Fault> faults,
        List<String> spreadBy,
        List<Store.Derived> stores) {
    record Column(Expression value, boolean notNull) {}

    /** A row does not fit if the condition holds for it. */
    record Fault(Expression condition, SqlState state, String message, List<Expression> shown) {}

    static LiveRows of(Catalog live, Catalog.Writable table) {
        TableDefinition definition = table.definition();
        Flow read = live.relations().get(definition.name()).flows().getFirst();
        List<String> names = Refit.names(definition);
        var columns = new LinkedHashMap<String, Column>();
        for (int column = 0; column < names.size(); column++) {
            columns.put(
                    names.get(column), new Column(read.columns().get(column), Refit.isRequired(definition, column)));
        }
        return new LiveRows(
                read.source(),
                columns,
                definition.primaryKey().stream().map(read.columns()::get).toList(),
                List.of(),
                Refit.keyNames(definition),
                List.of());
    }

    LiveRows renamed(UnaryOperator<String> newName) {
        var renamed = new LinkedHashMap<String, Column>();
        columns.forEach((name, column) -> renamed.put(newName.apply(name), column));
        return new LiveRows(
                source,
                renamed,
                identity,
                faults,
                spreadBy.stream().map(newName).toList(),
                stores);
    }

    /**
     * Each row with some columns of the other table's row whose key it has, by name, or with NULLs.
     *
     * @param orphans if present, why a row of that table which none of these has does not fit
     */
    LiveRows joinedWith(LiveRows table, Collection<String> taken, Optional<String> orphans, IntSupplier numbers) {
        var carried = new ArrayList<Expression>();
        table.spreadBy.forEach(name -> carried.add(columns.get(name).value));
        UnaryOperator<Expression> carry = value -> {
            if (!carried.contains(value)) {
                carried.add(value);
            }
            return new Expression.Column(carried.indexOf(value), value.type());
        };
        var joined = new LinkedHashMap<String, Column>();
        columns.forEach((name, column) -> joined.put(name, new Column(carry.apply(column.value), column.notNull)));
        List<Expression> named = identity.stream().map(carry).toList();
        var all = new ArrayList<Fault>();
        for (Fault fault : faults) {
            all.add(new Fault(
                    carry.apply(fault.condition),
                    fault.state,
                    fault.message,
                    fault.shown.stream().map(carry).toList()));
        }

        var needed = new ArrayList<>(stores);
        Source.Side left;
        if (spreadBy.equals(table.spreadBy)) {
            left = new Source.Side(storeOf(source), Expression.TRUE, List.copyOf(carried));
        } else {
            int keyWidth = table.spreadBy.size();
            var rows = new Flow(source, Expression.TRUE, List.copyOf(carried), Expression.ONE);
            var index = new Store.Index(
                    new StoreId(numbers.getAsInt()),
                    keyWidth,
                    keyWidth,
                    RefitPlanning.filled(rows, numbers.getAsInt()),
                    Optional.empty());
            needed.add(index);
            left = new Source.Side(
                    index.id(),
                    Expression.TRUE,
                    Expressions.identity(carried.stream().map(Expression::type).toList()));
        }

        var right = new ArrayList<Expression>();
        UnaryOperator<Expression> take = value -> {
            right.add(value);
            return new Expression.Column(carried.size() + right.size() - 1, value.type());
        };
        List<Expression> key = table.identity.stream().map(take).toList();
        taken.forEach(name -> joined.put(name, new Column(take.apply(table.columns.get(name).value), false)));
        Expression isAlone = Expressions.and(List.of(
                Calls.of(Function.IS_NULL, named.getFirst()),
                Expressions.not(Calls.of(Function.IS_NULL, key.getFirst()))));
        orphans.ifPresent(why -> all.add(new Fault(isAlone, SqlState.NOT_NULL_VIOLATION, why, key)));
        var join = new Source.Joined(
                orphans.isPresent() ? JoinKind.FULL : JoinKind.LEFT,
                key.size(),
                left,
                new Source.Side(storeOf(table.source), Expression.TRUE, List.copyOf(right)),
                Expression.TRUE);
        return new LiveRows(join, joined, named, List.copyOf(all), List.of(), List.copyOf(needed));
    }

    private static StoreId storeOf(Source table) {
        return ((Source.Stored) table).store();
    }
}
