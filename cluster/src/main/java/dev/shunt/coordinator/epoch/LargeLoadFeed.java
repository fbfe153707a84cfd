package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.Step;

/** Lets a large load into the backlog half an epoch at a time, which leaves the other half to the other writers. */
final class LargeLoadFeed {
    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final Pace pace;
    private CommitPoint takenUpTo = CommitPoint.START;
    private CommitPoint fedUpTo;
    private boolean feeding;

    LargeLoadFeed(LeaderTerm term, GenerationWorkers workers, Pace pace) {
        this.term = term;
        this.workers = workers;
        this.pace = pace;
        fedUpTo = term.ledger().committed();
    }

    /** An epoch has begun that ends here. */
    void taken(CommitPoint end) {
        takenUpTo = end;
    }

    /** The next part is fed while the last is computed, so that the shards need not wait for the log. */
    void review() {
        if (!feeding && takenUpTo.covers(fedUpTo) && term.ledger().queuedRows() > 0) {
            feeding = true;
            workers.record(new Step.AdvanceLoad(Math.ceilDiv(pace.epochRows(), 2)), () -> {
                feeding = false;
                fedUpTo = term.ledger().committed();
            });
        }
    }
}
