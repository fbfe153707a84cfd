package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.health.Resource;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a coordinator that is itself slow, stopping or out of reach hand the lead of the log to a voter that is not. */
public final class LeadKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(LeadKeeper.class);

    /** The log takes no entries during a handover, so one that fails is not tried again at once. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** The others go on calling a node silent for a moment after it is back. */
    private static final Duration LONGEST_OUT_OF_REACH = Duration.ofMillis(1_500);

    /** A write needs several turns of the loop. While the arithmetic takes less, the shards can be saved before the lead moves. */
    private static final Duration LONGEST_TURN = Duration.ofMillis(400);

    private final LeaderTerm term;
    private final Roster roster;
    private Optional<CompletableFuture<Void>> attempt = Optional.empty();
    private Duration reachedAt;

    public LeadKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        reachedAt = term.loop().now();
    }

    public void review() {
        if (cannotWaitForAHandover()) {
            handOver("slow");
        } else if (isOutOfReach() && term.loop().since(reachedAt).compareTo(LONGEST_OUT_OF_REACH) >= 0) {
            handOver("out of the others' reach");
        }
        if (!isOutOfReach()) {
            reachedAt = term.loop().now();
        }
    }

    /** Every write waits for this node's link, its disk and its loop, so here the canaries are the work. */
    private boolean cannotWaitForAHandover() {
        NodeId self = term.transport().self();
        boolean isOnlyCrowded = roster.slowIn(self).equals(Optional.of(Resource.PROCESSOR))
                && Optional.ofNullable(roster.reports().get(self))
                        .filter(report -> report.latencies().processorMicros() < LONGEST_TURN.toNanos() / 1_000)
                        .isPresent();
        return roster.isSlow(self) && (roster.standsStill() || (roster.isVerySlow(self) && !isOnlyCrowded));
    }

    /** Whether this node is so slow, or has been for so long, that a planned handover should take the lead away. */
    public boolean wantsAHandover() {
        NodeId self = term.transport().self();
        return (roster.isVerySlow(self) || roster.slowFor(self).compareTo(Roster.PATIENCE) > 0) && hasSuccessor();
    }

    /**
     * As when a firewall drops what comes to this node's port. Its own connections work, so Raft never deposes it, and yet no gateway can
     * call it. One other node alone could not go on without this one.
     */
    private boolean isOutOfReach() {
        NodeId self = term.transport().self();
        long accusers = roster.reports().values().stream()
                .filter(report -> report.silentPeers().contains(self))
                .count();
        return accusers > 1 && 2 * accusers > roster.reports().size();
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
        Set<NodeId> usable = isOutOfReach() ? roster.reports().keySet() : roster.usable();
        return term.log().votersCaughtUp().stream()
                .filter(node -> usable.contains(node)
                        && !node.equals(term.transport().self())
                        && !roster.isSlow(node)
                        && !roster.isSuspect(node)
                        && !roster.isStopping(node))
                .filter(node -> term.shape().membershipStateOf(node) == MembershipState.MEMBER)
                .findFirst();
    }
}
