package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.Halt;

/**
 * The stream has come to a transaction that stops the source, and what came before cannot be committed until the stream beyond has
 * explained the catalog. A large batch cannot give up a part of a transaction, so the stream begins again, knowing where to stop.
 */
final class StopAhead extends RuntimeException {
    private final long commitLsn;
    private final Halt halt;

    StopAhead(long commitLsn, Halt halt) {
        super(null, null, false, false);
        this.commitLsn = commitLsn;
        this.halt = halt;
    }

    boolean isAt(long transactionsCommitLsn) {
        return commitLsn == transactionsCommitLsn;
    }

    Halt halt() {
        return halt;
    }
}
