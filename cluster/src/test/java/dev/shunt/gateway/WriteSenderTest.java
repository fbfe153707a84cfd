package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.RowLocks;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a committed load is acknowledged, and what a new coordinator is told. */
class WriteSenderTest implements CallsOnly {
    private static final Outcome COMMITTED = new Outcome.Committed(new CommitPoint(7));

    private final List<NodeId> askedForFrontier = new ArrayList<>();
    private final CoordinatorLink link = new CoordinatorLink(this);
    private final List<ToCoordinator.Locks> lockedAgain = new ArrayList<>();
    private boolean loading;
    private boolean cancelled;
    private int coordinatorsThatDie;

    @Test
    void oneOfFewRowsWaitsUntilItCanBeReadOnlyIfItIsAppliedInParts() {
        commitALoad();
        assertThat(askedForFrontier).isEmpty();

        loading = true;
        commitALoad();
        assertThat(askedForFrontier).hasSize(1);
    }

    @Test
    void itGoesOnWaitingWithTheNextCoordinator() {
        loading = true;
        coordinatorsThatDie = 1;

        commitALoad();

        assertThat(askedForFrontier).containsExactly(new NodeId(1), new NodeId(2));
    }

    @Test
    void andWithTheOneAfterThat() {
        loading = true;
        coordinatorsThatDie = 2;
        commitALoad();
        assertThat(askedForFrontier).containsExactly(new NodeId(1), new NodeId(2), new NodeId(3));
    }

    /** Later writes would be seen without it. */
    @Test
    void itIsNotAcknowledgedIfTheWaitEndsEarly() {
        loading = true;
        cancelled = true;

        assertThatThrownBy(this::commitALoad)
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.OUTCOME_UNKNOWN))
                .hasMessageContaining("was committed");
    }

    @Test
    void aNewCoordinatorIsToldOfTheLocksThatAreStillHeld() {
        link.learn(new NodeId(1));
        var locks = new RemoteLocks(link);
        var table = new StoreId(1);
        byte[] kept = {1};
        byte[] givenBack = {2};
        try (RowLocks held = locks.open(new WritePart.Id(1, 1))) {
            held.lock(List.of(
                    new Database.TableKeys(new Store.Table(table, List.of(0), List.of()), List.of(kept, givenBack))));
            held.unlock(table, List.of(givenBack));
            locks.learn(2);
            locks.learn(2);
        }
        locks.learn(3);

        assertThat(lockedAgain).hasSize(1);
        assertThat(lockedAgain.getFirst().keys().hashes().orElseThrow())
                .containsExactly(WritePart.keyHash(table, kept));
    }

    private void commitALoad() {
        link.learn(new NodeId(1));
        var load = new LoadManifest(1, KeysWritten.of(ChangeBlock.EMPTY), List.of());
        var write = new Write(List.of(), List.of(), List.of(), Optional.empty());
        assertThat(new WriteSender(1, link, Duration.ZERO, Format::featureLevel)
                        .send(write, KeysRead.NONE, Deletions.NONE, OldestRows.in(write), Optional.of(load), false))
                .isEqualTo(COMMITTED);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        if (endpoint.equals(ToCoordinator.FRONTIER)) {
            askedForFrontier.add(to);
            if (cancelled) {
                return CompletableFuture.failedFuture(CoordinatorLink.cancelled());
            }
            return to.number() <= coordinatorsThatDie
                    ? CompletableFuture.failedFuture(new TransportException("it has died"))
                    : CompletableFuture.completedFuture(null);
        }
        if (request instanceof ToCoordinator.Locks locks && locks.again()) {
            lockedAgain.add(locks);
        }
        if (endpoint.reply() == Void.class) {
            return CompletableFuture.completedFuture(null);
        }
        Object reply = request instanceof WritePart ? new WriteResult.Decided(COMMITTED) : loading;
        return CompletableFuture.completedFuture(endpoint.reply().cast(reply));
    }

    /** A link asks this as each try begins, which makes it the moment for a successor to be heard of. */
    @Override
    public NodeId self() {
        if (!link.isInTouch()) {
            link.learn(new NodeId(askedForFrontier.size() + 1));
        }
        return new NodeId(0);
    }
}
