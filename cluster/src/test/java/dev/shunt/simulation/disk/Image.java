package dev.shunt.simulation.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.memory.MemoryState;

/** A checkpoint file. It holds the whole shard, but like the real one it is of use only on top of its parent. */
public record Image(CheckpointId id, CheckpointId parent, MemoryState contents) {
    static Image origin() {
        return new Image(CheckpointId.ORIGIN, CheckpointId.ORIGIN, new MemoryState());
    }
}
