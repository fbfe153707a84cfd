package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a coordinator that is itself slow or stopping hand the lead of the log to a voter that is not. */
public final class LeadKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LeadKeeper.class);

    /** The log takes no entries during a handover, so one that fails is not tried again at once. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final LeaderTerm term;
    private final Roster roster;
    private Optional<CompletableFuture<Void>> attempt = Optional.empty();

    public LeadKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    public void review() {
        if (roster.isTooSlowToHandOver(term.transport().self())) {
            handOver("slow");
        }
    }

    /** For when the next coordinator would have nothing to replay. Says whether the lead is on its way to another node. */
    public boolean handOverIfDue() {
        if (roster.isStopping(term.transport().self())) {
            handOver("stopping");
        } else if (roster.isSlow(term.transport().self())) {
            handOver("slow");
        }
        return attempt.filter(transfer -> !transfer.isCompletedExceptionally()).isPresent();
    }

    /** False for a while after a handover has failed. */
    public boolean hasSuccessor() {
        return successor().isPresent()
                && attempt.filter(CompletableFuture::isCompletedExceptionally).isEmpty();
    }

    private void handOver(String reason) {
        if (attempt.isEmpty()) {
            successor().ifPresent(successor -> {
                LOG.info("handing the lead to {}, as this node is {}", successor, reason);
                attempt = Optional.of(term.log().handOver(successor));
                term.afterwards(
                        attempt.get(), () -> term.loop().schedule(RETRY_DELAY, () -> attempt = Optional.empty()));
            });
        }
    }

    private Optional<NodeId> successor() {
        SortedSet<NodeId> usable = roster.usable();
        return term.log().votersCaughtUp().stream()
                .filter(node -> usable.contains(node)
                        && !roster.isSlow(node)
                        && !roster.isSuspect(node)
                        && !roster.isStopping(node))
                .filter(node -> term.shape().membershipStateOf(node) == MembershipState.MEMBER)
                .findFirst();
    }
}
