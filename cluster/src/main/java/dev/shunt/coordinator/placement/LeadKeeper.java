package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a coordinator that is itself slow hand the lead of the log to a voter that is not. */
public final class LeadKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LeadKeeper.class);

    /** The log takes no entries during a handover, so one that fails is not tried again at once. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final LeaderTerm term;
    private final Roster roster;
    private boolean handingOver;

    public LeadKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    public void review() {
        if (handingOver || !roster.isSlow(term.transport().self())) {
            return;
        }
        successor().ifPresent(successor -> {
            LOG.info("handing the lead to {}, as this node is slow", successor);
            handingOver = true;
            term.afterwards(
                    term.log().handOver(successor), () -> term.loop().schedule(RETRY_DELAY, () -> handingOver = false));
        });
    }

    private Optional<NodeId> successor() {
        SortedSet<NodeId> usable = roster.usable();
        return term.log().votersCaughtUp().stream()
                .filter(node -> usable.contains(node) && !roster.isSlow(node) && !roster.isSuspect(node))
                .filter(node -> term.shape().membershipStateOf(node) == MembershipState.MEMBER)
                .findFirst();
    }
}
