package dev.shunt.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * A recent state of the ledger and the entries since, by which a step that throws halfway is undone: the ledger goes back
 * to that state, and applies them again. Saving before every step would copy the whole backlog's index for each write.
 */
final class Savepoint {
    private static final int MOST_ENTRIES = 256;
    private static final int MOST_BYTES = 4 << 20;

    /** An entry, and the term of the leader that appended it. */
    record Applied(long term, Entry entry) {}

    private final Ledger.Saved state;
    private final List<Applied> since = new ArrayList<>();
    private long bytes;

    Savepoint(Ledger.Saved state) {
        this.state = state;
    }

    Ledger.Saved state() {
        return state;
    }

    List<Applied> since() {
        return since;
    }

    void add(long term, Entry entry, int length) {
        since.add(new Applied(term, entry));
        bytes += length;
    }

    /** After a checkpoint it would keep writes in memory that the ledger has let go. */
    boolean isWorthKeeping() {
        return since.size() < MOST_ENTRIES
                && bytes < MOST_BYTES
                && !(since.getLast().entry.step() instanceof Step.RecordCheckpoint);
    }
}
