package dev.shunt.engine.build;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.BatchCursors;
import dev.shunt.operator.join.LookupOperator;
import dev.shunt.operator.join.SharedChanges;
import dev.shunt.work.WorkContext;
import java.util.List;

/**
 * A difference through lookups, in pieces. A change to a looked-up row touches facts anywhere, so the stores' differences are found whole
 * and once, by whichever pieces run. Only the facts are then cut into ranges.
 */
final class TouchedLookups implements PassRows {
    private final Touched whole;

    /** Null once it has ended. */
    private BatchCursor preparation;

    private RuntimeException failure;
    private SharedChanges changes;

    TouchedLookups(Touched whole, WorkContext shared) {
        this.whole = whole;
        var scratch = new Scratch(whole.runs(), whole.bufferBytes(), shared);
        preparation = whole.withTransitions(PositionRange.ALL, scratch, stores -> {
            changes = new SharedChanges((LookupOperator) whole.scanned().operator, stores, shared);
            return changes.prepare();
        });
    }

    @Override
    public List<PositionRange> split(PositionRange range, long rows, WorkContext work) {
        return whole.split(range, rows, work);
    }

    @Override
    public BatchCursor read(PositionRange piece, WorkContext work) {
        return BatchCursors.inTurn(List.of(() -> this::prepare, () -> changes.read(piece, work)));
    }

    /** A cursor that has thrown cannot go on, so all pieces fail alike. */
    private synchronized WeightedBatch prepare() {
        if (failure != null) {
            throw failure;
        }
        try {
            preparation = preparation == null || preparation.next() == null ? null : preparation;
        } catch (RuntimeException thrown) {
            failure = thrown;
            throw thrown;
        }
        return preparation == null ? null : WeightedBatch.EMPTY;
    }
}
