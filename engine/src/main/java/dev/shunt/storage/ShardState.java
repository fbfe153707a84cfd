package dev.shunt.storage;

import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.Map;

/**
 * A shard as its leader works on it: the last checkpoint on disk, under the changes since in memory. Reads see all
 * earlier writes. One thread uses it at a time. Closing it forgets whatever no checkpoint holds.
 */
public interface ShardState extends StateReader, AutoCloseable {
    /**
     * Replaces a space's traces, and holds the space even if there are none. Their runs are on the heap, or come from this shard's
     * spaces, open snapshots or {@link #runs}. So a fork is {@code put(fork, traces(origin))}.
     */
    void put(Space space, Map<String, Trace> traces);

    /** Replaces a space's note, which every checkpoint saves whole. */
    void note(Space space, byte[] note);

    void drop(Space space);

    /** A new one, which the caller closes. */
    RunStore runs();

    /** The same for a backfill. It fails sooner than take the disk that writers need. */
    default RunStore backfillRuns() {
        return runs();
    }

    /** Likewise, for runs that no checkpoint is expected to hold. They are not sent to the followers ahead of one. */
    default RunStore temporaryRuns() {
        return backfillRuns();
    }

    /** Ends an epoch, puts in the runs that checkpoints and merges have written, and returns the state as it now stands. */
    StateSnapshot seal();

    @Override
    void close();
}
