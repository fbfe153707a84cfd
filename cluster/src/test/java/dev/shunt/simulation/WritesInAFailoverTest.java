package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.World;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node dies, and the next generation's first epoch takes seconds. */
class WritesInAFailoverTest {
    private static final Duration REPLAY = ofSeconds(3);

    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            world,
            Setup.steady()
                    .withSlowestTask(ofMillis(1))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000_000))
                    .with(new Limits(100_000_000, 500_000, 1_000)));
    private final NodeId coordinator;
    private final NodeId worker;
    private final NodeId gateway;
    private final Client.Reading basis;
    private Duration longestWait = Duration.ZERO;

    WritesInAFailoverTest() {
        await(cluster.operator.setUp(Definition.PLAIN.toggle(Feature.NOTES), cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(10));
        coordinator = cluster.log.leader().orElseThrow();
        List<NodeId> others = cluster.nodes().stream()
                .filter(node -> !node.equals(coordinator))
                .toList();
        worker = cluster.state().generation().leaders().contains(others.getFirst())
                ? others.getFirst()
                : others.getLast();
        gateway = others.get(1 - others.indexOf(worker));
        basis = await(client().read(true, Duration.ZERO, _ -> false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteCountsExactlyBeforeTheReplayHasEnded(boolean ofTheCoordinator) {
        write(put(101), put(102), put(103));
        world.runFor(ofSeconds(6));
        write(delete(102), put(104), put(105));
        await(client().read(true, Duration.ZERO, _ -> false));
        write(delete(105), put(106));
        long generation = cluster.state().generation().number();

        chargeTheReplay();
        cluster.crash(ofTheCoordinator ? coordinator : worker);
        world.runUntil(
                "a generation",
                Calm.PATIENCE,
                () -> cluster.state().generation().number() > generation);
        write(delete(103), put(107));

        assertThat(IntStream.rangeClosed(100, 107).filter(this::hasRow)).containsExactly(101, 104, 106, 107);
        assertThat(cluster.state().published().epoch().generation()).isEqualTo(generation);
    }

    @Test
    void writesAreAcknowledgedMeanwhile() {
        cluster.network.chargeWork(epoch -> Duration.ofNanos(
                50_000 * epoch.writes().stream().mapToLong(Portion::rows).sum()));
        List<Put> rows = IntStream.range(0, 1_000).mapToObj(this::put).toList();
        keepWriting(rows);
        world.runFor(ofSeconds(10));
        longestWait = Duration.ZERO;

        chargeTheReplay();
        cluster.crash(worker);
        world.runFor(ofSeconds(10));

        assertThat(longestWait).isPositive().isLessThan(ofMillis(200));
        assertThat(cluster.audits.writes().longestUnseen()).isBetween(REPLAY, Rehearsal.FRESHNESS);
    }

    private void chargeTheReplay() {
        cluster.network.chargeFor(request ->
                request instanceof ToWorker.RunEpoch epoch && epoch.epoch().number() == 1 ? REPLAY : Duration.ZERO);
    }

    /** As a gateway finds it. */
    private boolean hasRow(int id) {
        Store.Table notes = basis.catalog().tables().get("notes").store();
        RowChange key = EngineRig.delete(notes, (long) id);
        ToCoordinator.Pending pending = await(client().gateway().pending(notes.id(), key.key()));
        var changes = new ArrayList<Boolean>();
        for (Portion portion : pending.writes()) {
            for (ChangeBlock.Cursor change = portion.changes().cursor(); change.next(); ) {
                if (Arrays.equals(change.key(), key.key())) {
                    changes.add(!change.deletes());
                }
            }
        }
        if (!changes.isEmpty()) {
            return changes.getLast();
        }
        ToCoordinator.Frontier frontier = pending.frontier().orElseThrow();
        var keys = new ChangeBlock.Builder();
        keys.add(key);
        var question = new ToWorker.FindKeys(
                frontier.publication().epoch(), frontier.leaders().size(), keys.build());
        NodeId leader = frontier.leaders().get(question.keys().at(0).shard(question.shardCount()));
        return await(cluster.network.at(gateway).call(leader, ToWorker.FIND_KEYS, question))[0];
    }

    private void keepWriting(List<Put> rows) {
        Duration sent = world.now();
        var _ = client().write(basis, rows, 0)
                .thenRun(() -> longestWait =
                        Collections.max(List.of(longestWait, world.now().minus(sent))));
        world.after(ofMillis(100), () -> keepWriting(rows));
    }

    private void write(Put... puts) {
        await(client().write(basis, List.of(puts)));
    }

    private Put put(int id) {
        return new Put("notes", id, List.of(1), basis.publication().version());
    }

    private Put delete(int id) {
        return new Put("notes", id, List.of(), basis.publication().version());
    }

    private Client client() {
        return cluster.member(gateway).client();
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", Calm.PATIENCE, future);
    }
}
