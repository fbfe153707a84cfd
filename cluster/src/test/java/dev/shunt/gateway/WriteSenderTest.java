package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Counts;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.RowLocks;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** When a committed load is acknowledged, and what a new coordinator is told. */
class WriteSenderTest implements Transport {
    private static final Outcome COMMITTED = new Outcome.Committed(new CommitPoint(7));
    private static final Write.KeyRead READ = new Write.KeyRead(new StoreId(1), new byte[] {1}, CommitPoint.START);
    private static final Write.KeyRead COUNTED = new Write.KeyRead(new StoreId(2), new byte[] {2}, CommitPoint.START);

    private final List<NodeId> askedForFrontier = new ArrayList<>();
    private final CoordinatorLink link = new CoordinatorLink(this);
    private final List<ToCoordinator.Locks> lockedAgain = new ArrayList<>();
    private Optional<Write.KeyRead> overwritten = Optional.empty();
    private long rowsCommitted;
    private boolean loading;
    private boolean cancelled;
    private boolean firstCoordinatorDies;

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
        firstCoordinatorDies = true;

        commitALoad();

        assertThat(askedForFrontier).containsExactly(new NodeId(1), new NodeId(2));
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
        try (RowLocks held = locks.open(new WritePart.Id(1, 1), true)) {
            held.lock(table, List.of(kept, givenBack));
            held.unlock(table, List.of(givenBack));
            locks.learn(2);
            locks.learn(2);
        }
        locks.learn(3);

        assertThat(lockedAgain).hasSize(1);
        assertThat(lockedAgain.getFirst().keys().hashes().orElseThrow())
                .containsExactly(WritePart.keyHash(table, kept));
    }

    /** A recount waits for an epoch there, and would be made again and again in vain. */
    @Test
    void atLevelOneAConflictOverARowThatWasReadIsNotTakenForOneOverACount() {
        overwritten = Optional.of(READ);
        assertThat(commitAtLevelOne()).isEqualTo(new Outcome.Conflict());
    }

    @Test
    void oneOverACountStillAsksForARecountAndCommitsNoRow() {
        overwritten = Optional.of(COUNTED);
        assertThat(commitAtLevelOne()).isEqualTo(new Outcome.Recount());
        assertThat(rowsCommitted).isZero();
    }

    private Outcome commitAtLevelOne() {
        link.learn(new NodeId(1));
        return new WriteSender(1, link, () -> 1, Duration.ZERO)
                .send(new Write(
                        List.of(),
                        List.of(RowChange.delete(COUNTED.table(), COUNTED.key())),
                        List.of(READ),
                        Optional.empty(),
                        new Counts(Optional.of(1L), List.of(COUNTED), Map.of())));
    }

    private Outcome decide(WritePart part) {
        if (overwritten
                .map(key -> WritePart.keyHash(key.table(), key.key()))
                .filter(hash -> LongStream.of(
                                part.commitIf().orElseThrow().reads().hashes())
                        .anyMatch(hash::equals))
                .isPresent()) {
            return new Outcome.Conflict();
        }
        rowsCommitted += part.changes().rows();
        return COMMITTED;
    }

    private void commitALoad() {
        link.learn(new NodeId(1));
        var load = new LoadManifest(1, KeysWritten.of(ChangeBlock.EMPTY), List.of());
        var write = new Write(List.of(), List.of(), List.of(), Optional.empty());
        assertThat(new WriteSender(1, link, () -> 2, Duration.ZERO)
                        .send(
                                write,
                                KeysRead.NONE,
                                new Deletions.Builder().build(Counts.NONE),
                                Optional.of(load),
                                false))
                .isEqualTo(COMMITTED);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        if (endpoint.equals(ToCoordinator.FRONTIER)) {
            askedForFrontier.add(to);
            if (cancelled) {
                return CompletableFuture.failedFuture(CoordinatorLink.cancelled());
            }
            return firstCoordinatorDies && to.number() == 1
                    ? CompletableFuture.failedFuture(new TransportException("it has died"))
                    : CompletableFuture.completedFuture(null);
        }
        if (request instanceof ToCoordinator.Locks locks && locks.again()) {
            lockedAgain.add(locks);
        }
        if (endpoint.reply() == Void.class) {
            return CompletableFuture.completedFuture(null);
        }
        Object reply = request instanceof WritePart part ? new WriteResult.Decided(decide(part)) : loading;
        return CompletableFuture.completedFuture(endpoint.reply().cast(reply));
    }

    /** A link asks this as each try begins, which makes it the moment for a successor to be heard of. */
    @Override
    public NodeId self() {
        if (!link.isInTouch()) {
            link.learn(new NodeId(2));
        }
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
