package dev.shunt.storage;

import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.Map;
import java.util.Set;

/**
 * A shard as its leader works on it: the last checkpoint on disk, under the changes since in memory. Reads see all
 * earlier writes. One thread uses it at a time. Closing it forgets whatever no checkpoint holds.
 */
public interface ShardState extends StateReader, AutoCloseable {
    /**
     * Replaces a space's traces, and holds the space even if there are none. Their runs are on the heap, or come from this shard's
     * spaces, open snapshots or {@link #runs}. So a fork is {@code put(fork, traces(origin))}.
     */
    default void put(Space space, Map<String, Trace> traces) {
        throw new UnsupportedOperationException();
    }

    /** Replaces a space's note, which every checkpoint saves whole. */
    default void note(Space space, byte[] note) {
        throw new UnsupportedOperationException();
    }

    default void drop(Space space) {
        throw new UnsupportedOperationException();
    }

    /** A new one, which the caller closes. */
    default RunStore runs() {
        throw new UnsupportedOperationException();
    }

    /** Likewise, for runs that no checkpoint is expected to hold. They are not sent to the followers ahead of one. */
    default RunStore temporaryRuns() {
        return runs();
    }

    /** The spaces that were created or forked, and not dropped. */
    default Set<Integer> spaces() {
        throw new UnsupportedOperationException();
    }

    default void create(int space) {
        throw new UnsupportedOperationException();
    }

    /** Creates a space with the contents of {@code origin}, without copying them. Both can then be written. */
    default void fork(int space, int origin) {
        throw new UnsupportedOperationException();
    }

    default void drop(int space) {
        throw new UnsupportedOperationException();
    }

    /** Takes over both arrays. The value may be empty. */
    default void put(int space, byte[] key, byte[] value) {
        throw new UnsupportedOperationException();
    }

    default void delete(int space, byte[] key) {
        throw new UnsupportedOperationException();
    }

    /** How many entries of this space were read and written since the state was opened. */
    default Usage usage(int space) {
        throw new UnsupportedOperationException();
    }

    /** Ends an epoch, puts in the runs that checkpoints and merges have written, and returns the state as it now stands. */
    StateSnapshot seal();

    @Override
    void close();

    record Usage(long read, long written) {}
}
