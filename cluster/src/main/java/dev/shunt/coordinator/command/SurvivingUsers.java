package dev.shunt.coordinator.command;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Step;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.security.Users;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A vouch may give up the end of the log, and with it the drop of a user. Each node also keeps the users in a file, so the first coordinator after a vouch
 * takes the newest that any node has, before it confirms a login.
 *
 * <p>It gives them a version above its term, which a vouch takes from the clock. So no file or cache of the history that was given up ever counts as newer.
 */
public final class SurvivingUsers {
    private static final Logger LOG = LoggerFactory.getLogger(SurvivingUsers.class);

    /** Twice what a vouch gives a node to count as a survivor. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    /** An election adds one to the term, and a vouch the milliseconds since the last. So this many elections need not ask the nodes. */
    private static final long TERMS_AHEAD = 1_000;

    private final LeaderTerm term;
    private CompletableFuture<Void> adoption = CompletableFuture.completedFuture(null);

    public SurvivingUsers(LeaderTerm term) {
        this.term = term;
    }

    /** Completes once the ledger's users can be relied on. If it fails, the next call tries again. */
    public CompletableFuture<Void> adopted() {
        if (term.number() < ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH
                || term.number() <= term.state().users().version()) {
            return CompletableFuture.completedFuture(null);
        }
        if (adoption.isDone()) {
            List<CompletableFuture<Optional<Users>>> answers =
                    term.shape().nodes().stream().map(this::savedOn).toList();
            adoption = Futures.all(answers)
                    .thenComposeAsync(
                            _ -> adoptNewest(answers.stream()
                                    .flatMap(answer -> answer.join().stream())
                                    .toList()),
                            term.loop());
        }
        return adoption;
    }

    private CompletableFuture<Optional<Users>> savedOn(NodeId node) {
        CompletableFuture<Optional<Users>> answer = term.transport()
                .call(node, ToWorker.SAVED_USERS, null)
                .handle((saved, failure) -> failure == null ? saved.users() : Optional.empty());
        term.loop().schedule(PATIENCE, () -> answer.complete(Optional.empty()));
        return answer;
    }

    private CompletableFuture<Void> adoptNewest(List<Users> saved) {
        Users logged = term.state().users();
        Users newest = saved.stream().reduce(logged, (one, other) -> other.version() > one.version() ? other : one);
        if (newest.version() > logged.version()) {
            LOG.warn("the log has lost changes of users, which are taken from a node's file");
        }
        var next = new Users(
                Math.max(newest.version(), term.number()) + TERMS_AHEAD, newest.accounts(), newest.droppedNames());
        return term.append(new Step.AdoptUsers(logged.version(), next)).thenAccept(verdict -> {
            if (!verdict.applied()) {
                throw LeaderTerm.notCoordinator();
            }
        });
    }
}
