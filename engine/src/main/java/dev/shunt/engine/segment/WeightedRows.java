package dev.shunt.engine.segment;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Columns;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Any number of rows by column, each with the number of times that it counts. A weight may be negative. */
public record WeightedRows(Vector[] columns, long[] weights, int size) implements Columns {
    /** The rows of a block, from one up to another. */
    public static WeightedRows unpack(PackedColumns block, int from, int until) {
        int[] rows = from == 0
                ? Vectors.ascending(until)
                : IntStream.range(from, until).toArray();
        var columns = new Vector[block.width() - 1];
        Arrays.setAll(columns, column -> block.select(column, rows, until - from));
        var weights = (Vector.Longs) block.select(columns.length, rows, until - from);
        return new WeightedRows(columns, weights.values(), until - from);
    }

    /** The weights become the last column. */
    public byte[] pack() {
        var all = new ArrayList<>(Arrays.asList(columns));
        all.add(new Vector.Longs(LongForm.INTEGER, weights, null));
        return PackedColumns.pack(all, size);
    }

    /** The first {@code count} of these rows, in their order. */
    public WeightedRows select(int[] rows, int count) {
        var selected = new Vector[columns.length];
        Arrays.setAll(selected, column -> columns[column].select(rows, count));
        var selectedWeights = new long[count];
        for (int index = 0; index < count; index++) {
            selectedWeights[index] = weights[rows[index]];
        }
        return new WeightedRows(selected, selectedWeights, count);
    }

    public WeightedRows slice(int from, int until) {
        var sliced = new Vector[columns.length];
        Arrays.setAll(sliced, column -> Vectors.slice(columns[column], from, until));
        return new WeightedRows(sliced, Arrays.copyOfRange(weights, from, until), until - from);
    }

    public long heapBytes() {
        long bytes = (long) Long.BYTES * size;
        for (Vector column : columns) {
            bytes += Vectors.heapBytes(column, size);
        }
        return bytes;
    }

    public boolean hasNegativeWeight() {
        long signs = 0;
        for (int row = 0; row < size; row++) {
            signs |= weights[row];
        }
        return signs < 0;
    }

    @Override
    public Object get(int column, int row) {
        return columns[column].get(row);
    }

    @Override
    public void writeKey(int column, int row, ByteWriter out) {
        columns[column].writeKey(row, out);
    }

    @Override
    public void write(int column, int row, ByteWriter out) {
        columns[column].write(row, out);
    }
}
