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
    private final boolean[] missing;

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
        this(columns, size, rowOfFact, rowOfFact == null ? null : takeMissing(rowOfFact));
    }

    private FoundRows(Batch.Source columns, int size, int[] rowOfFact, boolean[] missing) {
        this.columns = columns;
        this.size = size;
        this.rowOfFact = rowOfFact;
        this.missing = missing;
    }

    /** A fact without a row borrows that of the one before it, which is in the processor's cache, and keeps them in order. */
    private static boolean[] takeMissing(int[] rowOfFact) {
        int signs = 0;
        for (int row : rowOfFact) {
            signs |= row;
        }
        if (signs >= 0) {
            return null;
        }
        var missing = new boolean[rowOfFact.length];
        for (int fact = 0, last = 0; fact < missing.length; fact++) {
            int absent = rowOfFact[fact] >> (Integer.SIZE - 1);
            missing[fact] = absent != 0;
            last = last & absent | rowOfFact[fact] & ~absent;
            rowOfFact[fact] = last;
        }
        return missing;
    }

    Vector column(int column, int facts) {
        return size == 0 ? JoinSide.NULLS : whereFound(columns.read(column, rowOfFact, facts), facts);
    }

    /** These values, with NULL for each fact that has no row. */
    Vector whereFound(Vector values, int facts) {
        if (size == 0) {
            return JoinSide.NULLS;
        }
        return missing == null ? values : Vectors.nullWhere(missing, values, facts);
    }

    /** Those that have a row, of all facts or a selection of them. */
    Batch havingRows(Batch facts) {
        if (size > 0 && missing == null) {
            return facts;
        }
        int[] rows = facts.sourceRows();
        var kept = new int[facts.size()];
        int count = 0;
        for (int index = 0; size > 0 && index < kept.length; index++) {
            kept[count] = index;
            count += missing[rows[index]] ? 0 : 1;
        }
        return facts.select(kept, count);
    }

    /** For the first {@code count} of these facts. The array must not be changed afterwards. */
    FoundRows select(int[] facts, int count) {
        if (size == 0) {
            return this;
        }
        return new FoundRows(
                columns,
                size,
                rowOfFact == null ? facts : KeyedRows.select(rowOfFact, facts, count),
                Vectors.selectNulls(missing, facts, count));
    }
}
