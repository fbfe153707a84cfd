package dev.shunt.operator.join;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Cursors one after another. Each is opened only when the one before it has ended, so it may use what that one has found. */
final class Stages implements BatchCursor {
    private final Queue<Supplier<BatchCursor>> waiting = new ArrayDeque<>();
    private BatchCursor current = BatchCursor.NONE;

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
        WeightedBatch rows = current.next();
        while (rows == null && !waiting.isEmpty()) {
            current = waiting.remove().get();
            rows = current.next();
        }
        current = rows == null ? BatchCursor.NONE : current;
        return rows;
    }
}
