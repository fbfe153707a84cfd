package dev.shunt.value.vector;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** Some rows, by column. A column is read only when it is asked for, and only for the rows that are still wanted. */
public final class Batch {
    public interface Source {
        /** One column's values for the first {@code count} of these rows. */
        Vector read(int column, int[] rows, int count);
    }

    private final Source source;
    private final int[] rows;
    private final int size;
    private final Int2ObjectMap<Vector> columns = new Int2ObjectArrayMap<>();

    /** The first {@code size} of a source's {@code rows}, which are at most {@link Vector#MOST_ROWS}. */
    public Batch(Source source, int[] rows, int size) {
        this.source = source;
        this.rows = rows;
        this.size = size;
    }

    public int size() {
        return size;
    }

    public Vector column(int column) {
        Vector vector = columns.get(column);
        if (vector == null) {
            vector = source.read(column, rows, size);
            columns.put(column, vector);
        }
        return vector;
    }

    /** The first {@code count} of these rows, which ascend. */
    public Batch select(int[] wanted, int count) {
        if (count == size) {
            return this;
        }
        var selected = new int[count];
        for (int index = 0; index < count; index++) {
            selected[index] = rows[wanted[index]];
        }
        return new Batch(source, selected, count);
    }

    /** The rows for which a condition is TRUE. */
    public Batch where(Vector condition) {
        var wanted = new int[size];
        int count = 0;
        for (int row = 0; row < size; row++) {
            wanted[count] = row;
            count += condition.isTrue(row) ? 1 : 0;
        }
        return select(wanted, count);
    }
}
