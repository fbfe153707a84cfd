package dev.shunt.value.vector;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Some rows, by column. A column is read only when it is asked for, and only for the rows that are still wanted. */
public final class Batch {
    public interface Source {
        /** One column's values for the first {@code count} of these rows. */
        Vector read(int column, int[] rows, int count);
    }

    private final Source source;
    private final int[] rows;
    private final int size;

    /** The batch that this one was selected from, and the selection; both null if there is none. */
    private final Batch parent;

    private final int[] rowsOfParent;
    private final Int2ObjectMap<Vector> columns = new Int2ObjectOpenHashMap<>();
    private Map<Object, Vector> results;
    /** By the condition's values. Readers that have the same filter get the same batch, and so share what is computed of it. */
    private Map<Vector, Batch> passed;

    private long longResultBytes;

    /** The first {@code size} of a source's {@code rows}, which are at most {@link Vector#MOST_ROWS}. */
    public Batch(Source source, int[] rows, int size) {
        this(source, rows, size, null, null);
    }

    private Batch(Source source, int[] rows, int size, Batch parent, int[] rowsOfParent) {
        this.source = source;
        this.rows = rows;
        this.size = size;
        this.parent = parent;
        this.rowsOfParent = rowsOfParent;
    }

    /** One whose columns are each computed for all rows at once. */
    public static Batch of(int size, IntFunction<Vector> columns) {
        var whole = new Batch((column, _, _) -> columns.apply(column), null, size);
        return new Batch(
                (column, rows, count) -> count == size
                        ? whole.column(column)
                        : whole.column(column).select(rows, count),
                Vectors.ascending(size),
                size);
    }

    public int size() {
        return size;
    }

    /** For each row, its index among those of the source. The array may be longer, and must not be changed. */
    public int[] sourceRows() {
        return rows;
    }

    public Vector column(int column) {
        Vector vector = columns.get(column);
        if (vector == null) {
            vector = source.read(column, rows, size);
            columns.put(column, vector);
        }
        return vector;
    }

    /** What a computation gives for these rows. It runs only if neither this batch nor one that includes it has run it. */
    public Vector remember(Function<Batch, Vector> computation) {
        Vector result = recall(computation);
        if (result == null) {
            result = computation.apply(this);
        }
        results = results == null ? new IdentityHashMap<>() : results;
        results.put(computation, result);
        return result;
    }

    /** Notes that a result which is being computed for these rows has long values. No wider batch then keeps this one alive. */
    public void countLongResults(long bytes) {
        longResultBytes += bytes;
        for (Batch wider = parent; bytes > 0 && wider != null; wider = wider.parent) {
            wider.passed = null;
        }
    }

    /** The long values that this batch, and those that include it, have had computed. */
    public long longResultBytes() {
        return longResultBytes + (parent == null ? 0 : parent.longResultBytes());
    }

    private Vector recall(Object computation) {
        Vector result = results == null ? null : results.get(computation);
        if (result != null || parent == null) {
            return result;
        }
        Vector wider = parent.recall(computation);
        return wider == null ? null : wider.select(rowsOfParent, size);
    }

    /** The first {@code count} of these rows, which ascend. The array must not be changed afterwards. */
    public Batch select(int[] wanted, int count) {
        if (count == size) {
            return this;
        }
        var selected = new int[count];
        for (int index = 0; index < count; index++) {
            selected[index] = rows[wanted[index]];
        }
        return new Batch(source, selected, count, this, wanted);
    }

    /** Like {@link #select}, but what is computed for the result goes with it, even if it has all the rows. */
    public Batch apart(int[] wanted) {
        return wanted.length == size
                ? new Batch(source, rows, size, parent, rowsOfParent)
                : select(wanted, wanted.length);
    }

    /** The rows for which a condition is TRUE. */
    public Batch where(Vector condition) {
        if (Vectors.isAlways(true, condition)) {
            return this;
        }
        passed = passed == null ? new IdentityHashMap<>(2) : passed;
        return passed.computeIfAbsent(condition, this::selectWhere);
    }

    private Batch selectWhere(Vector condition) {
        long[] truths = Vectors.truths(condition, size);
        var wanted = new int[size];
        int count = 0;
        for (int row = 0; row < size; row++) {
            wanted[count] = row;
            count += (int) truths[row];
        }
        return select(wanted, count);
    }
}
