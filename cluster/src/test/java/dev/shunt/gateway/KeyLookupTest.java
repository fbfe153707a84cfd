package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The one key has a row in the first epoch only. */
class KeyLookupTest implements CallsOnly {
    private static final Store.Table TABLE = new Store.Table(new StoreId(1), List.of(0), List.of());

    private final List<Endpoint<?, ?>> calls = new ArrayList<>();
    private final CoordinatorLink link = new CoordinatorLink(this);
    private final KeyLookup lookup = new KeyLookup(
            this,
            link,
            new Pins(),
            new PendingRows(null),
            () -> Catalog.EMPTY,
            () -> new ClusterShape(List.of(new Peer(self(), "host", "address", 1)), 1));
    private EpochId published = new EpochId(1, 1);

    @Test
    void theLeadersAreAskedWithoutWaitingForTheCoordinator() {
        assertThat(hasRow()).isTrue();
        calls.clear();

        assertThat(hasRow()).isTrue();
        assertThat(calls).containsExactly(ToWorker.FIND_KEYS, ToCoordinator.PENDING);
    }

    @Test
    void whatTheySayOfAnEarlierEpochDoesNotCount() {
        assertThat(hasRow()).isTrue();

        published = published.next();

        assertThat(hasRow()).isFalse();
    }

    private boolean hasRow() {
        link.learn(self());
        return lookup.find(List.of(new Database.TableKeys(TABLE, List.of(new byte[] {1}))), Optional.empty())
                .present()[0];
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        calls.add(endpoint);
        var publication = new Publication(
                published, CommitPoint.START, 1, List.of(), Optional.empty(), List.of(), List.of(), List.of());
        Object reply = request instanceof ToWorker.FindKeys keys
                ? new boolean[] {keys.epoch().number() == 1}
                : new ToCoordinator.Pending(
                        Optional.of(new ToCoordinator.Frontier(publication, List.of(self()))),
                        List.of(),
                        CommitPoint.START,
                        List.of(TABLE.id()),
                        new long[0],
                        Optional.empty());
        return CompletableFuture.completedFuture(endpoint.reply().cast(reply));
    }
}
