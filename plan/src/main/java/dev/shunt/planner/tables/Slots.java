package dev.shunt.planner.tables;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog.Conversion;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.Refusal;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Type;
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
        if (column.notNull() && column.defaultValue().value() == null) {
            throw new Refusal(
                    "Cannot add %s as NOT NULL: the rows that are there would have no value. Give it a DEFAULT."
                            .formatted(nameOf(column)));
        }
        take(column.defaultValue());
    }

    /** The column is the live one at that position. */
    void keep(int position, ColumnDefinition column) {
        ColumnDefinition old = before.definition().columns().get(position);
        int slot = before.slots().get(position);
        if (column.notNull() && !old.notNull()) {
            throw refusal("make " + nameOf(column) + " NOT NULL", "its rows may hold NULLs");
        }
        if (column.type().includes(old.type())) {
            slots.add(slot);
            return;
        }
        String change = "change %s from %s to %s"
                .formatted(nameOf(column), old.type().sqlName(), column.type().sqlName());
        if (!losesNothing(old.type(), column.type())) {
            throw refusal(change, "not every value can be converted without loss");
        }
        if (before.definition().primaryKey().contains(position)) {
            throw refusal(change, "its rows are stored by it");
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

    static Refusal refusal(String action, String why) {
        return new Refusal("Cannot %s: %s. Add a new column or table, copy the data to it, and drop the old one."
                .formatted(action, why));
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

    private static boolean losesNothing(Type from, Type to) {
        var value = new Expression.Column(0, from);
        return switch (to.kind()) {
            case NUMERIC ->
                Facts.scale(value).isPresent()
                        && (to.precision() == Type.UNCONSTRAINED
                                || to.scale() >= Facts.scale(value).getAsInt())
                        && !Facts.canFail(new Expression.Call(Function.CAST, List.of(value), to));
            case DOUBLE -> Type.INT.includes(from);
            case TIMESTAMP -> from.equals(Type.DATE);
            default -> false;
        };
    }

    private String nameOf(ColumnDefinition column) {
        return table.name() + "." + column.name();
    }
}
