package dev.shunt.operator.table;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** Turns writes as the log has them into the columns that {@link TableRows} reads. */
final class WrittenRows {
    private WrittenRows() {}

    /** A deletion has the weight -1, and only its key. */
    static WeightedBatch decode(TableWrites writes, Store.Table table) {
        int slots = table.missingValues().size();
        for (int row = 0; row < writes.size(); row++) {
            slots = writes.deletes(row)
                    ? slots
                    : Math.max(slots, writes.read(row).readVarInt());
        }
        var values = new VectorBuilder[slots];
        Arrays.setAll(values, _ -> new VectorBuilder(writes.size()));
        var widths = new long[writes.size()];
        var weights = new long[writes.size()];
        for (int row = 0; row < weights.length; row++) {
            boolean deletes = writes.deletes(row);
            weights[row] = deletes ? -1 : 1;
            widths[row] =
                    deletes ? addKey(writes.read(row), table.keyColumns(), values) : addRow(writes.read(row), values);
        }
        var columns = new Vector[TableRows.columnOf(slots)];
        columns[TableRows.WIDTH] = new Vector.Longs(LongForm.INTEGER, widths, null);
        for (int slot = 0; slot < slots; slot++) {
            columns[TableRows.columnOf(slot)] = Vectors.decodedIfFew(values[slot].build(), writes.size());
        }
        return new WeightedBatch(columns, weights, weights.length);
    }

    static Vector[] decodeKeys(List<byte[]> keys, int keyWidth) {
        var parts = new VectorBuilder[keyWidth];
        Arrays.setAll(parts, _ -> new VectorBuilder(keys.size()));
        for (byte[] key : keys) {
            var in = new ByteReader(key);
            for (VectorBuilder part : parts) {
                part.add(KeyCodec.read(in));
            }
        }
        return Arrays.stream(parts).map(VectorBuilder::build).toArray(Vector[]::new);
    }

    private static int addRow(ByteReader in, VectorBuilder[] values) {
        int width = in.readVarInt();
        for (int slot = 0; slot < width; slot++) {
            values[slot].read(in);
        }
        for (int slot = width; slot < values.length; slot++) {
            values[slot].add(null);
        }
        return width;
    }

    private static int addKey(ByteReader in, List<Integer> keySlots, VectorBuilder[] values) {
        var row = new Object[values.length];
        for (int slot : keySlots) {
            row[slot] = KeyCodec.read(in);
        }
        for (int slot = 0; slot < row.length; slot++) {
            values[slot].add(row[slot]);
        }
        return row.length;
    }
}
