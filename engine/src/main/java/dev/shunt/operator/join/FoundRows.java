package dev.shunt.operator.join;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;

/**
 * What a lookup has found for some facts.
 *
 * @param rows of the lookup's side
 * @param rowOfFact for each fact, the index of its row, or -1
 */
record FoundRows(WeightedBatch rows, int[] rowOfFact) {
    static final FoundRows NONE = new FoundRows(WeightedBatch.EMPTY, null);

    /** Puts the lookup's columns among those of the facts. It uses up the indexes. */
    void gather(LookupSide lookup, WeightedBatch facts) {
        int size = facts.size();
        boolean[] missing = null;
        for (int fact = 0; rows.size() > 0 && fact < size; fact++) {
            if (rowOfFact[fact] < 0) {
                missing = missing == null ? new boolean[size] : missing;
                missing[fact] = true;
                rowOfFact[fact] = 0;
            }
        }
        for (int column : lookup.side.wanted) {
            Vector values = rows.size() == 0
                    ? JoinSide.NULLS
                    : rows.columns()[lookup.side.keyWidth + column].select(rowOfFact, size);
            facts.columns()[lookup.offset + column] =
                    missing == null ? values : Vectors.nullWhere(missing, values, size);
        }
    }
}
