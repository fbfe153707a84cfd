package dev.shunt.engine.shard;

import dev.shunt.engine.program.Program;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;

/** All the backfills of one shard. None of them makes any progress yet. */
public final class ShardBackfills {
    ShardBackfills(ShardId id, ShardState state) {}

    void adopt(Program program) {}

    BackfillEpoch begin(BuildStep step, WorkContext work) {
        return new BackfillEpoch();
    }
}
