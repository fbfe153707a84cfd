package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Phase;
import dev.shunt.coordinator.CoordinatorService;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.migration.LateRehearsals;
import dev.shunt.coordinator.migration.Migrations;
import dev.shunt.coordinator.migration.SpotChecks;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Limits;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.coordinator.term.Surroundings;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.Placement;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.KeptFiles;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.Retention;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races that few random runs get to, staged by hand. */
class RareRacesTest {
    @Test
    void aCancelThatReachesTheLogAfterItsCoordinatorWasDeposedIsStillAnswered() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        long migration = rehearsal
                .await(cluster.operator.begin(Change.GREEN.target()))
                .orElseThrow()
                .id();
        NodeId leader = cluster.log.leader().orElseThrow();
        cluster.traffic.stop();
        cluster.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToCoordinator.Command && cluster.log.term() == 1) {
                    cluster.world.after(
                            Duration.ZERO,
                            () -> cluster.member(leader).coordinatorThread().stall(ofSeconds(1)));
                    cluster.world.after(ofMillis(500), () -> cluster.log.elect(leader));
                }
            }
        });

        assertThat(rehearsal.await(cluster.operator.cancel(migration)).phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(cluster.world.counts()).containsKey("step fenced: RollBack");
        rehearsal.finish();
    }

    /** A cancel, or a successor's swap, is applied on the log's thread. The simulation itself applies steps only between tasks. */
    @Test
    void aCoordinatorOutlivesAMigrationThatEndsWhileItsSwapIsBeingDecided() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        var _ = cluster.operator.migrate(Change.GREEN.target());
        rehearsal.world.runUntil(
                "the last backfill",
                Calm.PATIENCE,
                () -> cluster.state().journal().running().stream().anyMatch(RunningMigration::readyToSwap));
        Journal beforeItsEnd = cluster.state().journal();
        var appended = new ArrayList<Step>();
        var log = (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, (_, _, arguments) -> {
                    appended.add(
                            Entry.decode((byte[]) arguments[0], beforeItsEnd).step());
                    return new CompletableFuture<byte[]>();
                });
        var self = new NodeId(0);
        var transport = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Transport.class}, (_, _, _) -> self);
        var loop = new NodeProcess(rehearsal.world, self, 1).newThread();
        Ledger withoutIt = new CoordinatorService(loop).ledger();
        var planner = new Planner();
        var term = new LeaderTerm(
                1,
                new Surroundings(
                        loop,
                        transport,
                        log,
                        withoutIt,
                        cluster.state().shape().orElseThrow(),
                        null,
                        planner,
                        loop,
                        loop,
                        new NoSources(),
                        null,
                        null),
                () -> {});
        var migrations = new Migrations(
                term,
                new Generations(term, new Roster(term), null, null, null),
                new SpotChecks(term, planner, new LateRehearsals(term, planner), null, Optional.empty()),
                planner);

        migrations.review(beforeItsEnd);
        rehearsal.world.runFor(ofMillis(1));
        migrations.review(beforeItsEnd);

        assertThat(appended).singleElement().isInstanceOf(Step.Swap.class);
    }

    /** The replay reaches the frontier under the live dataflow, in which no view is catching up. */
    @Test
    void viewsThatStoppedAtTheFrontierStayStoppedThroughAReplay() {
        Rehearsal rehearsal = Change.REBUILD.rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1, List.of(1, 50), 1))));
        long version = cluster.state().journal().live().number();
        var frozen = new ArrayList<Boolean>();
        cluster.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                Publication published = commit.after().published();
                if (frozen.isEmpty() && published.freeze().isPresent()) {
                    cluster.world.after(
                            Duration.ZERO,
                            () -> rehearsal.crashAWhile(cluster.log.leader().orElseThrow()));
                }
                if (published.version() == version && (published.freeze().isPresent() || !frozen.isEmpty())) {
                    frozen.add(published.freeze().isPresent());
                }
            }
        });

        assertThat(rehearsal.migrate(Change.REBUILD.target()).phase()).isEqualTo(Phase.DONE);

        assertThat(frozen).containsOnly(true);
        rehearsal.finish();
    }

    @Test
    void aCoordinatorThatDoesNotKnowThatItWasDeposedAnswersNoRead() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        NodeId old = cluster.log.leader().orElseThrow();
        Client elsewhere = cluster.member(rehearsal.shardLeaderOtherThan(old)).client();
        cluster.nodes().forEach(node -> cluster.network.cut(node, old));
        cluster.log.elect(rehearsal.shardLeaderOtherThan(old), ofSeconds(20));
        cluster.world.runFor(ofMillis(100));
        Client.Reading basis = rehearsal.await(elsewhere.read(false, Duration.ZERO, _ -> false));
        rehearsal.await(elsewhere.write(basis, List.of(new Put("orders", 1, List.of(1, 50), 1))));

        CompletableFuture<Client.Reading> read = cluster.member(old).client().read(true, Duration.ZERO, _ -> false);
        cluster.world.runFor(ofSeconds(1));

        assertThat(read).isNotDone();
        rehearsal.finish();
    }

    @Test
    void aFailingRowThatIsAcknowledgedButNotYetComputedStillRollsAMigrationBack() {
        var rehearsal =
                new Rehearsal(1, Setup.steady().withOrders(2).with(new Limits(100_000, 1, 100)), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 0, List.of(), 1))));
        cluster.world.runFor(ofSeconds(7));
        NodeId coordinator = cluster.log.leader().orElseThrow();
        Client client = cluster.member(coordinator).client();
        Client.Reading basis = rehearsal.await(client.read(true, Duration.ZERO, _ -> false));
        cluster.crash(rehearsal.shardLeaderOtherThan(coordinator));

        // An epoch takes one row here, so the scan ends long before the shards get to the order of no amount.
        rehearsal.await(Futures.all(IntStream.iterate(20, amount -> amount >= 0, amount -> amount - 1)
                .mapToObj(amount ->
                        client.write(basis, List.of(new Put("orders", 120 - amount, List.of(1, amount), 1))))
                .toList()));

        assertThat(rehearsal.migrate(Change.FAILING.target()).phase()).isEqualTo(Phase.ROLLED_BACK);
        rehearsal.finish();
    }

    @Test
    void replicasAreSpreadAgainAfterAnOutageThatEndsJustAsTheyAreMoved() {
        var rehearsal = new Rehearsal(1, Setup.steady().withNodes(5), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        Placement before = cluster.state().placement();
        NodeId coordinator = cluster.log.leader().orElseThrow();
        List<NodeId> cutOff = before.replicas().getFirst().stream()
                .filter(node -> !node.equals(coordinator))
                .limit(2)
                .toList();
        cutOff.forEach(cluster::crash);
        cluster.world.runUntil(
                "a new placement",
                Calm.PATIENCE,
                () -> !cluster.state().placement().equals(before));

        cutOff.forEach(cluster::revive);
        rehearsal.finish();

        assertThat(cluster.state().placement().replicas().stream().flatMap(List::stream))
                .containsAll(cutOff);
    }

    /** Its ledger has moved on to the successor's generation, and its order overtakes the probe that says so. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aDeposedCoordinatorCannotCutACheckpointUnderItsSuccessorsName(long seed) {
        var rehearsal = new Rehearsal(
                seed,
                Setup.steady().with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 1_000_000)),
                Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        rehearsal.await(cluster.operator.writeSome(cluster.rows));
        cluster.world.runFor(ofSeconds(1));
        NodeId old = cluster.log.leader().orElseThrow();
        NodeId winner = rehearsal.shardLeaderOtherThan(old);
        cluster.nodes().stream().filter(node -> !node.equals(old)).forEach(node -> cluster.network.cut(winner, node));
        cluster.member(old).coordinatorThread().stall(ofSeconds(5));
        cluster.world.runFor(ofMillis(100));

        cluster.log.elect(winner, ofSeconds(10));
        cluster.world.runFor(ofSeconds(6));

        rehearsal.finish();
    }

    /** A restarted node knows no better than a late probe, and copies a shard that it turns out to hold and to lead. */
    @Test
    void readsGoOnWhenANeedlessRepairEndsUnderAnIdleLeader() {
        var slowCopies = new SimulatedReplicas.Hardware(ofMillis(5), ofSeconds(3), 80);
        var rehearsal = new Rehearsal(1, Setup.steady().with(slowCopies), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        CheckpointId early = cluster.state().checkpoint().id();
        cluster.world.runFor(ofSeconds(6));
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(8));
        NodeId coordinator = cluster.log.leader().orElseThrow();
        NodeId node = rehearsal.shardLeaderOtherThan(coordinator);
        var repairs = new TreeMap<ShardId, NodeId>();
        cluster.setup.shape().shards().forEach(shard -> repairs.put(shard, coordinator));
        var keepAll = new Retention(EpochId.NONE, new TreeSet<>());
        var late = new ToWorker.Probe(
                cluster.log.term(),
                0,
                early,
                EpochId.NONE,
                EpochId.NONE,
                0,
                keepAll,
                new TreeSet<>(repairs.keySet()),
                repairs,
                Map.of(),
                new TreeSet<>(),
                Optional.empty(),
                KeptFiles.ALL,
                new TreeSet<>(),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());

        cluster.crash(node);
        cluster.revive(node);
        cluster.network.at(node).receive(coordinator, ToWorker.PROBE, late, (_, _) -> {});
        cluster.world.runFor(slowCopies.slowestCopy().plusSeconds(1));

        assertThat(cluster.world.counts()).containsKey("disk: repaired a replica");
        assertThat(rehearsal
                        .await(cluster.member(coordinator).client().read(false, Duration.ZERO, _ -> true))
                        .rows())
                .isNotEmpty();
        rehearsal.finish();
    }

    @Test
    void largeWritesThatStartAgainAfterAFailoverDoNotWaitForTheRoomThatTheyHold() {
        var rehearsal = new Rehearsal(1, Setup.steady().with(new Limits(40_000, 2_000, 1)), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        List<Put> rows = IntStream.range(100, 800)
                .mapToObj(id -> new Put("orders", id, List.of(1, 50), 1))
                .toList();
        var writes = Futures.all(List.of(rehearsal.write(rows), rehearsal.write(rows)));
        cluster.world.runUntil(
                "both under way",
                Calm.PATIENCE,
                () -> cluster.log.witness().writes().unfinishedWrites().size() == 2);

        cluster.log.elect(rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow()));

        cluster.world.await("the writes", Rehearsal.FRESHNESS, writes);
        rehearsal.finish();
    }
}
