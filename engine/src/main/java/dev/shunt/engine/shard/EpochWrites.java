package dev.shunt.engine.shard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/** Puts what an epoch computes from its writes into a shard's state, and can take that back. Traces are immutable, so this copies no row. */
final class EpochWrites {
    private record Undo(Space space, Map<String, Trace> before, long rowsCounted) {}

    private final Shard shard;
    private final Deque<Undo> undos = new ArrayDeque<>();

    EpochWrites(Shard shard) {
        this.shard = shard;
    }

    /** @param rows how many count as {@linkplain Shard#written(StoreId) written} to the space's store */
    void put(Space space, Map<String, Trace> after, long rows) {
        Map<String, Trace> before = shard.state.traces(space);
        shard.state.put(space, after);
        shard.countWritten(space.store().number(), rows);
        undos.push(new Undo(space, before, rows));
    }

    /** The files of the old runs are still there, as a state lets go of none before its next seal. */
    void takeBack() {
        for (Undo undo : undos) {
            shard.state.put(undo.space, undo.before);
            shard.countWritten(undo.space.store().number(), -undo.rowsCounted);
        }
        undos.clear();
    }
}
