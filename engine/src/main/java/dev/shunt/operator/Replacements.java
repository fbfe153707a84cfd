package dev.shunt.operator;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;

/** The changes of a store that has one row a key: each old row, and right after it the new one. */
public final class Replacements {
    private final int oldRows;
    private final int[] places;
    private final long[] weights;
    private int size;

    /** For a batch of old rows and one of new rows, of these sizes. */
    public Replacements(int oldRows, int newRows) {
        this.oldRows = oldRows;
        places = new int[oldRows + newRows];
        weights = new long[places.length];
    }

    /** How many keys' changes fit into one batch. */
    public static int keysInBatch(WorkContext work) {
        return Math.max(1, work.sizes().batchRows() / 2);
    }

    public void retract(int oldRow) {
        places[size] = oldRow;
        weights[size++] = -1;
    }

    public void insert(int newRow) {
        places[size] = oldRows + newRow;
        weights[size++] = 1;
    }

    /** It has the columns that {@code after} has. {@code before} is not read if there are no old rows. */
    public WeightedBatch of(Vector[] before, Vector[] after) {
        var columns = new Vector[after.length];
        int[] sizes = {oldRows, places.length - oldRows};
        for (int column = 0; column < columns.length; column++) {
            if (after[column] != null) {
                Vector both = oldRows == 0
                        ? after[column]
                        : Vectors.concatenate(new Vector[] {before[column], after[column]}, sizes);
                columns[column] = both.select(places, size);
            }
        }
        return new WeightedBatch(columns, weights, size);
    }
}
