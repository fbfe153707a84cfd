package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.protocol.ToCoordinator;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A change of a user fails with an error that means "not made" only if it surely was not. */
class CoordinatorLinkTest implements Transport {
    private static final NodeId COORDINATOR = new NodeId(1);

    private final CoordinatorLink link = new CoordinatorLink(this);
    private final Queue<RuntimeException> failures = new ArrayDeque<>();

    @Test
    void aChangeThatWasNeverSentWasNotMade() {
        assertThat(stateOfAChange(Duration.ZERO)).isEqualTo(SqlState.CLUSTER_UNAVAILABLE);
    }

    @Test
    void aChangeThatGotNoAnswerMayHaveBeenMade() {
        link.learn(COORDINATOR);
        failures.add(new TransportException("it has died"));

        assertThat(stateOfAChange(Duration.ZERO)).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aRefusalCountsOnlyIfNoEarlierTryCanHaveCausedIt() {
        link.learn(COORDINATOR);
        var gone = new SqlException(SqlState.UNDEFINED_OBJECT, "there is no such user");
        failures.addAll(List.of(gone, new SqlException(SqlState.CLUSTER_UNAVAILABLE, "it was deposed"), gone));

        assertThat(stateOfAChange(Duration.ofMinutes(1))).isEqualTo(SqlState.UNDEFINED_OBJECT);
        assertThat(stateOfAChange(Duration.ofMinutes(1))).isEqualTo(SqlState.OUTCOME_UNKNOWN);
    }

    @Test
    void aCommandWaitsForTheSuccessorOfACoordinatorThatHasJustGone() {
        link.learn(COORDINATOR);
        var answer = new SqlException(SqlState.UNDEFINED_OBJECT, "the successor's answer");
        failures.addAll(List.of(new TransportException("it has stopped"), answer));
        CompletableFuture.delayedExecutor(1_300, TimeUnit.MILLISECONDS).execute(() -> link.learn(new NodeId(2)));
        var commands = new CommandSender(link, new UserCache(link));

        assertThat(catchThrowableOfType(SqlException.class, () -> commands.send("status", "{}")))
                .isSameAs(answer);
    }

    @Test
    void aTryThatWasHeldBeyondItsPatienceIsRepeatedWithTheSuccessor() {
        var held = new CompletableFuture<String>();
        var tries = new ArrayDeque<>(List.of(held, CompletableFuture.completedFuture("rows")));
        CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(() -> {
            link.learn(COORDINATOR);
            held.completeExceptionally(new SqlException(SqlState.CLUSTER_UNAVAILABLE, "it has handed over"));
        });

        String answer = link.ask(() -> Optional.of(tries.remove()), Duration.ZERO);

        assertThat(answer).isEqualTo("rows");
    }

    private SqlState stateOfAChange(Duration patience) {
        var command = new ToCoordinator.Command("change_user", "{}");
        return catchThrowableOfType(
                        SqlException.class,
                        () -> link.change(() -> link.attempt(ToCoordinator.ADMINISTER, command), patience))
                .state();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        return CompletableFuture.failedFuture(failures.remove());
    }

    @Override
    public NodeId self() {
        return new NodeId(0);
    }

    @Override
    public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {}

    @Override
    public Set<NodeId> silentPeers() {
        return Set.of();
    }

    @Override
    public long brokenConnections(NodeId peer) {
        return 0;
    }
}
