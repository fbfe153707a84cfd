package dev.shunt.engine;

import dev.shunt.engine.guard.StoreFailure;
import java.util.Optional;

/**
 * Ends an epoch whose writes all nodes have taken back. What it did before them stays: the new dataflow, and its step of the backfills.
 * So it has left the states as an epoch without writes would have, and the engine goes on.
 */
public final class EpochAborted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient EpochOutcome outcome;

    EpochAborted(EpochOutcome outcome, Optional<StoreFailure> failure) {
        super("The epoch was aborted", failure.orElse(null), false, false);
        this.outcome = outcome;
    }

    public EpochOutcome outcome() {
        return outcome;
    }

    /** Empty if it failed only on other nodes. */
    public Optional<StoreFailure> failure() {
        return Optional.ofNullable((StoreFailure) getCause());
    }
}
