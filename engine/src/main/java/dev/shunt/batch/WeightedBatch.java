package dev.shunt.batch;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.KeyOrder;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Any number of rows by column, each with the number of times that it counts: +1 inserts it, and -1 retracts it. Its arrays never
 * change, and may be longer than there are rows.
 *
 * @param columns null where a reader did not ask for the column
 */
public record WeightedBatch(Vector[] columns, long[] weights, int size) implements SortedColumns {
    /** Where a {@link Batch}, on which expressions run, has the weights of its rows. */
    public static final int WEIGHT = -1;

    /** It stands for no rows of any width. */
    public static final WeightedBatch EMPTY = new WeightedBatch(new Vector[0], new long[0], 0);

    /** The rows of a block, from one up to another. */
    public static WeightedBatch unpack(PackedColumns block, int from, int until) {
        int[] rows = from == 0 ? null : IntStream.range(from, until).toArray();
        return unpack(block, rows, until - from, _ -> true);
    }

    /** The wanted columns of the first {@code count} of these rows of a block. */
    public static WeightedBatch unpack(PackedColumns block, int[] rows, int count, IntPredicate wanted) {
        var columns = new Vector[block.width() - 1];
        Arrays.setAll(columns, column -> wanted.test(column) ? block.select(column, rows, count) : null);
        var weights = (Vector.Longs) block.select(columns.length, rows, count);
        return new WeightedBatch(columns, weights.values(), count);
    }

    /** The form in which it is stored and sent. It must have all its columns, and the weights become one more. */
    public byte[] pack() {
        return PackedColumns.pack(Arrays.asList(withWeights(columns.length)), size);
    }

    /** The first so many columns, and then the weights. */
    public Vector[] withWeights(int width) {
        Vector[] all = Arrays.copyOf(columns, width + 1, Vector[].class);
        all[width] = weightColumn();
        return all;
    }

    /** For expressions. There must be at most {@link Vector#MOST_ROWS} rows. */
    public Batch asBatch() {
        return Batch.of(size, column -> column == WEIGHT ? weightColumn() : columns[column]);
    }

    public static long[] weightsOf(Batch rows) {
        return ((Vector.Longs) rows.column(WEIGHT)).values();
    }

    private Vector weightColumn() {
        return new Vector.Longs(LongForm.INTEGER, weights, null);
    }

    /** The first {@code count} of these rows, in their order. */
    public WeightedBatch select(int[] rows, int count) {
        var selectedWeights = new long[count];
        for (int index = 0; index < count; index++) {
            selectedWeights[index] = weights[rows[index]];
        }
        return new WeightedBatch(map(column -> column.select(rows, count)), selectedWeights, count);
    }

    /** A batch for each list of rows that is not null. It goes column by column, so that each comes into the cache once. */
    WeightedBatch[] selectEach(int[][] lists) {
        var parts = new WeightedBatch[lists.length];
        var bare = new WeightedBatch(new Vector[columns.length], weights, size);
        for (int part = 0; part < parts.length; part++) {
            parts[part] = lists[part] == null ? null : bare.select(lists[part], lists[part].length);
        }
        for (int column = 0; column < columns.length; column++) {
            for (int part = 0; part < parts.length && columns[column] != null; part++) {
                if (parts[part] != null) {
                    parts[part].columns[column] = columns[column].select(lists[part], lists[part].length);
                }
            }
        }
        return parts;
    }

    public WeightedBatch slice(int from, int until) {
        if (until - from == size) {
            return this;
        }
        return new WeightedBatch(
                map(column -> Vectors.slice(column, from, until)),
                Arrays.copyOfRange(weights, from, until),
                until - from);
    }

    private Vector[] map(UnaryOperator<Vector> change) {
        var changed = new Vector[columns.length];
        Arrays.setAll(changed, column -> columns[column] == null ? null : change.apply(columns[column]));
        return changed;
    }

    public WeightedBatch whereWeight(LongPredicate wanted) {
        var kept = new int[size];
        int count = 0;
        for (int row = 0; row < size; row++) {
            kept[count] = row;
            count += wanted.test(weights[row]) ? 1 : 0;
        }
        return count == size ? this : select(kept, count);
    }

    public long heapBytes() {
        long bytes = (long) Long.BYTES * size;
        for (Vector column : columns) {
            bytes += column == null ? 0 : Vectors.heapBytes(column, size);
        }
        return bytes;
    }

    public boolean hasNegativeWeight() {
        return negativeWeights() > 0;
    }

    public long negativeWeights() {
        long count = 0;
        for (int row = 0; row < size; row++) {
            count += weights[row] >>> (Long.SIZE - 1);
        }
        return count;
    }

    @Override
    public boolean hasLongs(int column, LongForm form) {
        return columns[column] instanceof Vector.Longs longs && longs.form() == form && longs.nulls() == null;
    }

    @Override
    public int compare(int column, int row, Vector other, int otherRow) {
        return KeyOrder.compare(columns[column], row, other, otherRow);
    }

    /** The weights follow the last column, as they do once it is packed. */
    @Override
    public void copy(int column, int[] rows, int from, int until, VectorBuilder into) {
        into.add(column == columns.length ? weightColumn() : columns[column], rows, from, until);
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
