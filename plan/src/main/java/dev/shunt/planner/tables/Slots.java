package dev.shunt.planner.tables;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog.Conversion;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.Refusal;
import dev.shunt.value.RowCodec;
import dev.shunt.value.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Gives each column of an altered table its slot, in the columns' order.
 *
 * <p>Safety: a slot only ever holds values of one form, so state that was computed from it stays right. Old rows read a
 * new slot as the default that it was added with. A column whose values change form moves to a new slot, and is read
 * from the old one, converted, where the new is NULL. A write fills only the new, so no row has it in both.
 */
final class Slots {
    /** With the 2 MiB that a row may have when it is written, the smallest node can still restore it. */
    private static final long MAX_DEFAULT_BYTES = 9 << 20;

    /** A scan carries the missing values of all slots, also of dropped columns, in a message of at most 65 MiB. */
    private static final long MAX_CARRIED_BYTES = 48 << 20;

    private final Writable before;
    private final TableDefinition table;
    private final List<Integer> slots = new ArrayList<>();
    private final List<Expression.Constant> missingValues;
    private final List<Conversion> conversions;

    Slots(Writable before, TableDefinition table) {
        this.before = before;
        this.table = table;
        this.missingValues = new ArrayList<>(before.store().missingValues());
        this.conversions = new ArrayList<>(before.conversions());
    }

    void add(ColumnDefinition column) {
        take(column.defaultValue());
    }

    /** The column is the live one at that position. */
    void keep(int position, ColumnDefinition column) {
        ColumnDefinition old = before.definition().columns().get(position);
        int slot = before.slots().get(position);
        if (new TypeChange(old.type(), column.type()).keepsForm()) {
            slots.add(slot);
            return;
        }
        conversions.add(new Conversion(slot, old.type(), missingValues.size(), column.type()));
        take(new Expression.Constant(null, column.type()));
    }

    Writable table() {
        // A table that is beyond it already can still be changed in other ways.
        long defaultBytes = bytesOfDefaults(slots, missingValues);
        if (defaultBytes > MAX_DEFAULT_BYTES
                && defaultBytes > bytesOfDefaults(before.slots(), before.store().missingValues())) {
            throw new Refusal(
                    ("Cannot add columns to %s: their defaults would add over %d bytes to a row that is there,"
                                    + " and a backup of it could not be restored. Give them smaller defaults.")
                            .formatted(table.name(), MAX_DEFAULT_BYTES));
        }
        List<Expression.Constant> added =
                missingValues.subList(before.store().missingValues().size(), missingValues.size());
        if (storedBytes(added) > 0 && storedBytes(missingValues) > MAX_CARRIED_BYTES) {
            throw new Refusal(
                    ("Cannot add columns with defaults to %s: with those of its dropped columns they would take over %d bytes,"
                                    + " and it could not be read. Add them without defaults, or use a new table.")
                            .formatted(table.name(), MAX_CARRIED_BYTES));
        }
        var store = new Store.Table(before.store().id(), before.store().keyColumns(), List.copyOf(missingValues));
        return new Writable(table, store, List.copyOf(slots), List.copyOf(conversions));
    }

    static long storedBytes(List<Expression.Constant> values) {
        return values.stream()
                .map(Expression.Constant::value)
                .filter(Objects::nonNull)
                .mapToLong(value -> RowCodec.encode(new Object[] {value}).length)
                .sum();
    }

    /** Each as it is stored or as text, whichever is longer. */
    private static long bytesOfDefaults(List<Integer> slots, List<Expression.Constant> missingValues) {
        return slots.stream()
                .map(slot -> missingValues.get(slot).value())
                .filter(Objects::nonNull)
                .mapToLong(value -> Math.max(
                        RowCodec.encode(new Object[] {value}).length,
                        ValueText.format(value).length()))
                .sum();
    }

    private void take(Expression.Constant missingValue) {
        slots.add(missingValues.size());
        missingValues.add(missingValue);
    }
}
