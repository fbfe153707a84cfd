package dev.shunt.engine.build;

import dev.shunt.storage.StateReader;
import java.util.List;

/** Gives a resumed backfill the chunks that one shard saved in earlier generations. */
final class ReloadTask implements BuildTask {
    private static final int BYTES_IN_A_STEP = 8 << 20;

    private final RunningBackfill owner;
    private final ShardSnapshot snapshot;
    private final SavedRanges saved;
    private long next;

    ReloadTask(RunningBackfill owner, ShardSnapshot snapshot, SavedRanges saved) {
        this.owner = owner;
        this.snapshot = snapshot;
        this.saved = saved;
    }

    @Override
    public List<RunningBackfill> owners() {
        return List.of(owner);
    }

    @Override
    public boolean step() {
        for (long bytes = 0; bytes < BYTES_IN_A_STEP; ) {
            if (next == saved.chunkCount()) {
                owner.reloadEnded();
                return false;
            }
            byte[] entry = snapshot.state().get(saved.chunkSpace(), StateReader.keyOf(next++));
            owner.reload(snapshot.shard(), entry);
            bytes += entry.length;
        }
        return true;
    }

    @Override
    public void close() {
        snapshot.release();
    }
}
