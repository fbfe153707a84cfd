package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.util.List;

/** Records which stores each thread is computing, in a way that outlasts the process. No count of bytes is complete. */
public interface Trail {
    Trail NONE = new Trail() {
        @Override
        public void mark(List<StoreId> stores, boolean inBackfill) {}

        @Override
        public List<Death> deaths() {
            return List.of();
        }

        @Override
        public void interrupt(List<StoreId> stores) {}

        @Override
        public List<StoreId> interruptedIn() {
            return List.of();
        }
    };

    /** What the node's threads were computing when it ran out of memory. */
    record Death(long atMillis, List<StoreId> inEpoch, List<StoreId> inBackfill) {}

    /** For the calling thread. No stores means that it computes none. */
    void mark(List<StoreId> stores, boolean inBackfill);

    /** Those of this node's last runs. */
    List<Death> deaths();

    /** Says that the disk has failed an epoch in these stores. None means that it no longer matters. */
    void interrupt(List<StoreId> stores);

    /** Those, or else the ones in whose epoch the last run ended for any reason. Either may be chance. */
    List<StoreId> interruptedIn();
}
