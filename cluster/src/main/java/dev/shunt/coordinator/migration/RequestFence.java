package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.Revision;
import dev.shunt.coordinator.term.LeaderTerm;

/**
 * Voids the late copies of a request. A command that gets no answer asks another node, and its first copy may still arrive
 * at any time. So a request names the revision that it follows, and every answer that ends it changes the revision. A
 * refusal is not in the log, so it is counted here, and the next coordinator's revisions differ by its term.
 */
public final class RequestFence {
    private static final long REFUSALS_BETWEEN_TERMS = 1_000_003;

    private final LeaderTerm term;
    private long refusals;

    RequestFence(LeaderTerm term) {
        this.term = term;
    }

    public Revision revision() {
        int fence = 1 + Math.floorMod(term.number() * REFUSALS_BETWEEN_TERMS + refusals, Integer.MAX_VALUE);
        return Revision.of(term.state().journal().revision(), fence);
    }

    /** The journal's part alone is for senders that never send a copy by another way, such as the cluster itself. */
    boolean admits(long after) {
        Revision now = revision();
        return after == now.number() || after == now.ofJournal();
    }

    ApplyReply askAgain() {
        return ApplyReply.askAgainAfter(revision().number());
    }

    /** To be called before the reply leaves. */
    ApplyReply answered(ApplyReply reply) {
        if (reply.problem().isPresent()) {
            voidAllSent();
        }
        return reply;
    }

    /** A command that is still there just asks again. */
    void voidAllSent() {
        refusals++;
    }
}
