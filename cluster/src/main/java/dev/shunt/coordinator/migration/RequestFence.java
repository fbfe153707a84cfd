package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.Revision;
import dev.shunt.coordinator.term.LeaderTerm;

/**
 * Voids the late copies of a request. A command that gets no answer asks another node, and its first copy may still arrive
 * at any time. So a request names the revision that it follows, and each one that the coordinator takes up
 * changes the revision. Not all of them reach the log, so they are counted here, and the next coordinator's revisions differ by its term.
 */
public final class RequestFence {
    private static final long REQUESTS_BETWEEN_TERMS = 1_000_003;

    private final LeaderTerm term;
    private long requests;

    RequestFence(LeaderTerm term) {
        this.term = term;
    }

    public Revision revision() {
        int fence = 1 + Math.floorMod(term.number() * REQUESTS_BETWEEN_TERMS + requests, Integer.MAX_VALUE);
        return Revision.of(
                term.state().journal().revision(),
                fence,
                term.state().journal().live().number());
    }

    /** The journal's part alone is for senders that never send a copy by another way, such as the cluster itself. */
    boolean admits(long after) {
        Revision now = revision();
        return after == now.number() || after == now.ofJournal();
    }

    ApplyReply askAgain() {
        return ApplyReply.askAgainAfter(revision().number());
    }

    /** A command that is still there just asks again. */
    void voidAllSent() {
        requests++;
    }
}
