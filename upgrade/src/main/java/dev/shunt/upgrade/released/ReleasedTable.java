package dev.shunt.upgrade.released;

import java.util.List;

/**
 * A base table. Its stored rows are slots: a column keeps its slot for life, and a dropped column's is never used again.
 *
 * @param store the number that its rows are kept under, whatever becomes of its name
 * @param primaryKey positions among the columns. A table that was declared without one has a last column {@code shunt_row_id}
 * @param missingValues for each slot, what a row holds there that was written before the slot existed
 * @param conversions oldest first
 */
public record ReleasedTable(
        String name,
        int store,
        List<TableColumn> columns,
        List<Integer> primaryKey,
        List<TypedValue> missingValues,
        List<SlotMove> conversions) {

    public record TableColumn(String name, SqlType type, boolean notNull, TypedValue defaultValue, int slot) {}

    /** {@code kind} is a name such as {@code NUMERIC} or {@code TEXT_ARRAY}. A precision of -1 is none. */
    public record SqlType(String kind, int precision, int scale) {}

    /** {@code value} is as {@code RowCodec} gives it, or null. */
    public record TypedValue(Object value, SqlType type) {}

    /** A column took another slot when it changed its type. Rows that were not written since have it in the old one. */
    public record SlotMove(int fromSlot, SqlType fromType, int toSlot, SqlType toType) {}

    List<Integer> keySlots() {
        return primaryKey.stream().map(column -> columns.get(column).slot).toList();
    }
}
