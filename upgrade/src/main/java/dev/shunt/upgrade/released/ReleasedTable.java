package dev.shunt.upgrade.released;

import dev.shunt.value.Date;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/**
 * A base table. Its stored rows are slots: a column keeps its slot for life, and a dropped column's is never used again.
 *
 * @param store the number that its rows are kept under, whatever becomes of its name
 * @param primaryKey positions among the columns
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
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    public record TableColumn(String name, SqlType type, boolean notNull, TypedValue defaultValue, int slot) {}

    /** {@code kind} is a name such as {@code NUMERIC} or {@code TEXT_ARRAY}. A precision of -1 is none. */
    public record SqlType(String kind, int precision, int scale) {}

    /** {@code value} is as {@link RowCodec} gives it, or null. */
    public record TypedValue(Object value, SqlType type) {}

    /** A column took another slot when it changed its type. Rows that were not written since have it in the old one. */
    public record SlotMove(int fromSlot, SqlType fromType, int toSlot, SqlType toType) {}

    /** What {@code SELECT *} gave for a stored row: added columns filled in, dropped ones left out, and widened ones converted. */
    public Object[] columnsOf(byte[] row) {
        Object[] stored = RowCodec.decode(row);
        var slots = new Object[missingValues.size()];
        Arrays.setAll(slots, slot -> slot < stored.length ? stored[slot] : missingValues.get(slot).value);
        for (SlotMove move : conversions) {
            if (slots[move.toSlot] == null && slots[move.fromSlot] != null) {
                slots[move.toSlot] = widen(slots[move.fromSlot], move.toType);
            }
        }
        var values = new Object[columns.size()];
        Arrays.setAll(values, column -> slots[columns.get(column).slot]);
        return values;
    }

    List<Integer> keySlots() {
        return primaryKey.stream().map(column -> columns.get(column).slot).toList();
    }

    /** Only changes of type that lose nothing were allowed. */
    private static Object widen(Object value, SqlType to) {
        return switch (to.kind) {
            case "TIMESTAMP" -> new Timestamp(((Date) value).days() * MICROS_PER_DAY);
            case "DOUBLE" -> Double.valueOf(((Long) value).doubleValue());
            default -> {
                BigDecimal number = value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
                yield to.precision < 0 ? number : number.setScale(Math.max(0, to.scale), RoundingMode.UNNECESSARY);
            }
        };
    }
}
