package dev.shunt.engine.shard;

import dev.shunt.engine.program.StoreNode;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.Map;

/** What a shard's backfills do in one epoch. */
final class BackfillEpoch {
    boolean wantsChanges(StoreNode.Derived store) {
        return true;
    }

    Map<String, Trace> admit(StoreNode.Derived store, Map<String, Trace> arrived, WorkContext work) {
        return arrived;
    }

    Map<Integer, Long> rowsAttached() {
        return Map.of();
    }
}
