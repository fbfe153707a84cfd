package dev.shunt.protocol;

import dev.shunt.database.Database;
import dev.shunt.value.Since;

/** What became of a {@link WritePart}. */
public sealed interface WriteResult {
    /** The transaction's outcome, which is the same however often it is sent. */
    record Decided(Database.Outcome outcome) implements WriteResult {}

    /** The piece is in the log; send the next. */
    record Staged() implements WriteResult {}

    /** This attempt had no effect. Start again from the first piece. */
    record NotTaken(Reason reason) implements WriteResult {}

    enum Reason {
        NOT_COORDINATOR,
        PIECE_MISSING,
        BEHIND,
        DISK_FULL,
        @Since(Lease.LEVEL)
        LAPSED,
        /** It waits for an open transaction that has deleted its row, or for a migration's window. Either may take minutes. */
        @Since(5)
        LOCKED
    }
}
