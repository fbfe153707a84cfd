package dev.shunt.operator.join;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;

/** One side's rows for some facts. A column is put into the order of the facts only when it is asked for. */
final class FoundRows {
    static final FoundRows NONE = new FoundRows(WeightedBatch.EMPTY, null);

    /** It is given null for all rows in their order. */
    private final Batch.Source columns;

    private final int size;
    private final int[] rowOfFact;

    /** Null if every fact has a row. */
    private boolean[] missing;

    /** @param rowOfFact for each fact the index of its row, or -1. It takes the array over. Null if the rows are the facts */
    FoundRows(WeightedBatch rows, int[] rowOfFact) {
        this(
                (column, wanted, count) ->
                        wanted == null ? rows.columns()[column] : rows.columns()[column].select(wanted, count),
                rows.size(),
                rowOfFact);
    }

    /** The same among so many rows that are not a batch. */
    FoundRows(Batch.Source columns, int size, int[] rowOfFact) {
        this.columns = columns;
        this.size = size;
        this.rowOfFact = rowOfFact;
        int signs = 0;
        for (int fact = 0; rowOfFact != null && fact < rowOfFact.length; fact++) {
            signs |= rowOfFact[fact];
        }
        if (signs < 0) {
            missing = new boolean[rowOfFact.length];
            for (int fact = 0; fact < missing.length; fact++) {
                missing[fact] = rowOfFact[fact] >>> (Integer.SIZE - 1) != 0;
                rowOfFact[fact] = Math.max(0, rowOfFact[fact]);
            }
        }
    }

    Vector column(int column, int facts) {
        if (size == 0) {
            return JoinSide.NULLS;
        }
        Vector values = columns.read(column, rowOfFact, facts);
        return missing == null ? values : Vectors.nullWhere(missing, values, facts);
    }

    /** For the first {@code count} of these facts. */
    FoundRows select(int[] facts, int count) {
        if (size == 0) {
            return this;
        }
        int[] selected = KeyedRows.select(rowOfFact == null ? Vectors.ascending(size) : rowOfFact, facts, count);
        for (int index = 0; missing != null && index < count; index++) {
            selected[index] -= missing[facts[index]] ? 1 : 0;
        }
        return new FoundRows(columns, size, selected);
    }
}
