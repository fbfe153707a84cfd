package dev.shunt.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The state that the log replicates. Calls come one at a time. An exception from one stops the process. */
public interface LogApplier {
    /** Applies a committed entry, which the leader of {@code term} appended. */
    byte[] apply(long term, byte[] entry);

    /** How much a restart has to work through for an entry. That is more than its length if it is compressed. */
    default int replayBytes(byte[] entry) {
        return entry.length;
    }

    /** Changes when files outside the log are given up that an earlier state would need. */
    default long checkpointNumber() {
        return 0;
    }

    /** Captures the state after the last applied entry. The log is trimmed behind a snapshot. */
    Snapshot snapshot();

    void restore(InputStream snapshot) throws IOException;

    /** This node leads in {@code term} and has applied all earlier entries. It may already be out of date. */
    void elected(long term);

    void deposed();

    interface Snapshot {
        void writeTo(OutputStream output) throws IOException;

        /** The same in every process that has applied the same entries, or restored a snapshot of them. */
        long digest();

        /** Whether the state itself shows that it is not what the entries' author made of them. */
        default boolean contradictsItsLog() {
            return false;
        }
    }
}
