package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.BatchCursors;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Cursors one after another. Each is opened only when the one before it has ended, so it may use what that one has found. */
final class Stages implements BatchCursor {
    private final List<Supplier<BatchCursor>> waiting = new ArrayList<>();
    private BatchCursor all;

    /** Gives one batch, of any size. */
    static BatchCursor only(WeightedBatch rows) {
        Iterator<WeightedBatch> once = List.of(rows).iterator();
        return () -> once.hasNext() ? once.next() : null;
    }

    Stages then(Supplier<BatchCursor> stage) {
        waiting.add(stage);
        return this;
    }

    Stages thenRun(Runnable action) {
        return then(() -> {
            action.run();
            return BatchCursor.NONE;
        });
    }

    @Override
    public WeightedBatch next() {
        all = all == null ? BatchCursors.inTurn(waiting) : all;
        return all.next();
    }
}
