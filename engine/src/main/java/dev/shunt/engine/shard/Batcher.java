package dev.shunt.engine.shard;

import dev.shunt.engine.row.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes on a stream of changes in lists small enough to stay in the processor's cache while every input reads them. */
final class Batcher implements Consumer<Change> {
    private static final int MOST_CHANGES = 512;

    private final int size;
    private final Consumer<List<Change>> receiver;
    private final List<Change> batch = new ArrayList<>();

    Batcher(int batchRows, Consumer<List<Change>> receiver) {
        this.size = Math.min(MOST_CHANGES, batchRows);
        this.receiver = receiver;
    }

    @Override
    public void accept(Change change) {
        batch.add(change);
        if (batch.size() == size) {
            flush();
        }
    }

    void flush() {
        if (!batch.isEmpty()) {
            receiver.accept(batch);
            batch.clear();
        }
    }
}
