package dev.shunt.planner;

import dev.shunt.admin.ChangeClass;
import dev.shunt.admin.TableChange;
import dev.shunt.admin.TableChange.Action;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Changes base tables without touching a row. A column keeps its slot for life, and old rows read a new slot as the
 * default that it was added with. What would need the rows tested or rewritten is refused.
 */
final class BaseTables {
    private final boolean allowDataLoss;
    private final Map<String, Writable> tables = new LinkedHashMap<>();
    private final List<TableChange> changes = new ArrayList<>();

    BaseTables(Map<String, Writable> live, List<TableDefinition> desired, boolean allowDataLoss, IntSupplier numbers) {
        this.allowDataLoss = allowDataLoss;
        for (TableDefinition table : desired) {
            Writable before = live.get(table.name());
            tables.put(
                    table.name(),
                    before == null ? create(table, new StoreId(numbers.getAsInt())) : alter(before, table));
        }
        for (String name : new TreeSet<>(live.keySet())) {
            if (!tables.containsKey(name)) {
                permitLoss("table " + name);
                note(name, Action.DROP, "its rows are freed after the swap");
            }
        }
    }

    Map<String, Writable> tables() {
        return tables;
    }

    List<TableChange> changes() {
        return changes;
    }

    /** Whether every one of these tables' columns stays as it is. */
    boolean keepsAllOf(Map<String, Writable> live) {
        return live.entrySet().stream()
                .allMatch(table -> tables.containsKey(table.getKey())
                        && tables.get(table.getKey())
                                .definition()
                                .columns()
                                .containsAll(table.getValue().definition().columns()));
    }

    private Writable create(TableDefinition table, StoreId id) {
        note(table.name(), Action.CREATE, "it starts empty");
        List<Expression.Constant> missing =
                table.columns().stream().map(ColumnDefinition::defaultValue).toList();
        return new Writable(
                table,
                new Store.Table(id, table.primaryKey(), missing),
                IntStream.range(0, missing.size()).boxed().toList());
    }

    private Writable alter(Writable before, TableDefinition table) {
        if (before.definition().equals(table)) {
            return before;
        }
        if (!keyNames(before.definition()).equals(keyNames(table))) {
            throw refusal("change the primary key of " + table.name(), "its rows are stored by it");
        }
        List<String> oldNames = names(before.definition());
        oldNames.stream()
                .filter(name -> !names(table).contains(name))
                .forEach(name -> permitLoss("column " + table.name() + "." + name));
        var missing = new ArrayList<>(before.store().missingValues());
        var slots = new ArrayList<Integer>();
        for (ColumnDefinition column : table.columns()) {
            String name = table.name() + "." + column.name();
            int position = oldNames.indexOf(column.name());
            if (position >= 0) {
                requireCompatible(name, before.definition().columns().get(position), column);
                slots.add(before.slots().get(position));
            } else if (column.notNull() && column.defaultValue().value() == null) {
                throw new Refusal(
                        "Cannot add %s as NOT NULL: the rows that are there would have no value. Give it a DEFAULT."
                                .formatted(name));
            } else {
                slots.add(missing.size());
                missing.add(column.defaultValue());
            }
        }
        note(table.name(), Action.ALTER, "its stored rows are valid as they are, and read a new column as its default");
        var store = new Store.Table(before.store().id(), before.store().keyColumns(), List.copyOf(missing));
        return new Writable(table, store, List.copyOf(slots));
    }

    private static void requireCompatible(String name, ColumnDefinition before, ColumnDefinition after) {
        if (!after.type().includes(before.type())) {
            throw refusal(
                    "change %s from %s to %s"
                            .formatted(
                                    name, before.type().sqlName(), after.type().sqlName()),
                    "its stored values would have to be converted");
        }
        if (after.notNull() && !before.notNull()) {
            throw refusal("make " + name + " NOT NULL", "its rows may hold NULLs");
        }
    }

    private static Refusal refusal(String action, String why) {
        return new Refusal("Cannot %s: %s. Add a new column or table, copy the data to it, and drop the old one."
                .formatted(action, why));
    }

    private void permitLoss(String what) {
        if (!allowDataLoss) {
            throw new Refusal("Dropping %s would lose its data. To drop it, pass --allow-data-loss.".formatted(what));
        }
    }

    private void note(String name, Action action, String reason) {
        changes.add(new TableChange(name, action, ChangeClass.METADATA, reason, "", List.of()));
    }

    private static List<String> names(TableDefinition table) {
        return table.columns().stream().map(ColumnDefinition::name).toList();
    }

    private static List<String> keyNames(TableDefinition table) {
        return table.primaryKey().stream().map(names(table)::get).toList();
    }
}
