package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;

/** The batches of one cursor after another, each of which is made when its turn has come. */
abstract class StagedCursor implements BatchCursor {
    private BatchCursor current = NONE;

    /** Does a bounded piece of work. Null at the end. */
    abstract BatchCursor nextStage();

    @Override
    public final WeightedBatch next() {
        WeightedBatch rows = current == null ? null : current.next();
        if (rows != null || current == null) {
            return rows;
        }
        current = nextStage();
        if (current == null) {
            return null;
        }
        rows = current.next();
        current = rows == null ? NONE : current;
        return rows == null ? WeightedBatch.EMPTY : rows;
    }
}
