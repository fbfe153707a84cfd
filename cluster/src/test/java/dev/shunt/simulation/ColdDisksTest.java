package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.disk.SimulatedCache;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.network.SimulatedWork;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Shards and disks as on forty machines. Each leader has its own shards cached, and nobody those that it follows. */
class ColdDisksTest {
    private static final int SHARDS_OF_A_NODE = 4;
    private static final long SHARD_BYTES = 1_200L << 20;

    private static final SimulatedCache.Model CLOUD =
            new SimulatedCache.Model(SHARD_BYTES, 8 * SHARD_BYTES, 125 << 20, 3_000);
    private static final SimulatedCache.Model LOCAL =
            new SimulatedCache.Model(SHARD_BYTES, 8 * SHARD_BYTES, 2_000 << 20, 200_000);

    private final Map<NodeId, Duration> lastEpochAt = new HashMap<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;

    @Test
    void aRebootedNodeLeadsOnlyOnceItHasReadItsShards() {
        NodeId victim = rebootOneOf(5, CLOUD);

        world.runFor(ofSeconds(35));
        assertThat(ledBy(victim)).isEmpty();
        assertThat(isHealthy()).isFalse();

        world.runFor(ofSeconds(15));
        assertThat(ledBy(victim)).hasSize(SHARDS_OF_A_NODE);
        assertThat(isHealthy()).isTrue();
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(5));
    }

    @Test
    void anotherNodesFailoverPassesItOverButItStillGetsItsShare() {
        NodeId victim = rebootOneOf(3, CLOUD);
        world.runFor(ofSeconds(10));

        cluster.crash(cluster.nodes().stream()
                .filter(node -> !node.equals(victim)
                        && !cluster.log.leader().orElseThrow().equals(node))
                .findFirst()
                .orElseThrow());
        world.runFor(ofSeconds(15));
        assertThat(ledBy(victim)).isEmpty();

        world.runFor(ofSeconds(60));
        assertThat(ledBy(victim)).hasSize(6);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void shardsThatDoNotFitIntoMemoryComeAFewAtATime() {
        NodeId victim = rebootOneOf(3, new SimulatedCache.Model(SHARD_BYTES, SHARD_BYTES, 500 << 20, 100_000));

        assertThat(countsOfShardsLedBy(victim, ofSeconds(55))).containsExactly(0, 1, 3, 4);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(ofSeconds(5));
    }

    @Test
    void andGoBackIfTheDiskCannotKeepThePace() {
        NodeId victim = rebootOneOf(3, new SimulatedCache.Model(SHARD_BYTES, SHARD_BYTES, 125 << 20, 100));

        assertThat(countsOfShardsLedBy(victim, ofSeconds(60))).containsExactly(0, 1, 0);
        assertThat(rehearsal
                        .await(cluster.operator.status())
                        .nodes()
                        .get(victim.number())
                        .slow())
                .contains("disk");
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);

        cluster.disk(victim).cache().reset(LOCAL);
        world.runUntil("all its shards", ofMinutes(2), () -> ledBy(victim).size() == SHARDS_OF_A_NODE);
    }

    @Test
    void aDiskThatKeepsThePaceWithSomeShardsKeepsThose() {
        NodeId victim = rebootOneOf(3, new SimulatedCache.Model(SHARD_BYTES, SHARD_BYTES, 125 << 20, 4_000));

        assertThat(countsOfShardsLedBy(victim, ofSeconds(80))).containsExactly(0, 1, 3, 1);
        assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
    }

    @Test
    void followersThatMustTakeOverReadTheirNewShardsInOrder() {
        begin(5, CLOUD);
        NodeId lost = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        Set<ShardId> moved = ledBy(lost);
        world.runFor(ofSeconds(1));
        List<NodeId> before = cluster.state().generation().leaders();

        cluster.crash(lost);
        world.runUntil("the failover", ofSeconds(5), () -> ledBy(lost).isEmpty());
        List<NodeId> after = cluster.state().generation().leaders();
        assertThat(cluster.shape().shards())
                .filteredOn(shard -> !after.get(shard.number()).equals(before.get(shard.number())))
                .containsExactlyElementsOf(moved);

        world.runFor(ofSeconds(21));
        assertThat(moved)
                .allSatisfy(shard -> assertThat(
                                cluster.disk(after.get(shard.number())).cache().missingShareOf(shard))
                        .isZero());
    }

    @Test
    void aStandbyKeepsAShardInMemoryAndIsTheOneToGetIt() {
        begin(5, new SimulatedCache.Model(SHARD_BYTES / 4, 3 * SHARD_BYTES, 125 << 20, 3_000));
        NodeId lost = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        Set<ShardId> moved = ledBy(lost);
        world.runFor(ofSeconds(70));

        cluster.crash(lost);
        world.runUntil("the failover", ofSeconds(5), () -> ledBy(lost).isEmpty());

        List<NodeId> leaders = cluster.state().generation().leaders();
        assertThat(moved)
                .map(shard -> cluster.disk(leaders.get(shard.number())).cache().missingShareOf(shard))
                .containsOnly(0.0);
    }

    @Test
    void aBackfillWaitsUntilTheyHaveReadThem() {
        begin(5, new SimulatedCache.Model(SHARD_BYTES, 8 * SHARD_BYTES, 125 << 20, 100_000));
        NodeId lost = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        Set<ShardId> moved = ledBy(lost);
        cluster.crash(lost);
        world.runUntil("the failover", ofSeconds(5), () -> ledBy(lost).isEmpty());
        List<NodeId> leaders = cluster.state().generation().leaders();

        rehearsal.await(cluster.operator.begin(Change.GREEN.target()));
        world.runUntil("the first scan", ofSeconds(30), () -> rehearsal.rowsScanned() > 0);

        assertThat(moved)
                .map(shard -> cluster.disk(leaders.get(shard.number())).cache().missingShareOf(shard))
                .containsOnly(0.0);
    }

    private void begin(int nodes, SimulatedCache.Model model) {
        Setup setup = Setup.steady()
                .withNodes(nodes)
                .withShards(nodes * SHARDS_OF_A_NODE)
                .withSlowestTask(ofMillis(1));
        rehearsal = new Rehearsal(1, setup, Definition.PLAIN);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        for (NodeId node : cluster.nodes()) {
            cluster.disk(node).cache().reset(model);
            cluster.disk(node).cache().holdOnly(ledBy(node));
        }
        cluster.network.chargeEachNodeWork(this::workOf);
        cluster.traffic.stop();
        keepWriting();
    }

    /** Each write stands for all that arrive in its time, which is far quicker to simulate. */
    private void keepWriting() {
        var _ = rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1)));
        world.after(ofMillis(500), this::keepWriting);
    }

    private NodeId rebootOneOf(int nodes, SimulatedCache.Model itsOwn) {
        begin(nodes, LOCAL);
        NodeId victim = rehearsal.shardLeaderOtherThan(cluster.log.leader().orElseThrow());
        cluster.crash(victim);
        world.runFor(ofSeconds(5));
        cluster.disk(victim).cache().reset(itsOwn);
        cluster.timeToWarmUp = ofSeconds(5);
        cluster.revive(victim);
        return victim;
    }

    /** An epoch has the lookups of the time since the last began, of which the write window lets in four seconds. */
    private SimulatedWork.Charge workOf(NodeId node, ToWorker.RunEpoch order) {
        Duration last = lastEpochAt.put(node, world.now());
        long millis = order.epoch().number() == 1 || last == null
                ? 1_000
                : Math.min(4_000, world.now().minus(last).toMillis());
        SimulatedCache cache = cluster.disk(node).cache();
        Duration onTheDisk = cache.lookUp(ledBy(node), SimulatedCache.LOOKUPS_A_SECOND * millis / 1_000);
        Duration computing = ofMillis(10);
        return new SimulatedWork.Charge(
                computing,
                (double) computing.toNanos() / computing.plus(onTheDisk).toNanos());
    }

    /** Each time that the number changes. */
    private List<Integer> countsOfShardsLedBy(NodeId node, Duration time) {
        var counts = new ArrayList<>(List.of(ledBy(node).size()));
        for (long step = 0; step < time.dividedBy(ofMillis(200)); step++) {
            world.runFor(ofMillis(200));
            if (counts.getLast() != ledBy(node).size()) {
                counts.add(ledBy(node).size());
            }
        }
        return counts;
    }

    private Set<ShardId> ledBy(NodeId node) {
        var led = new TreeSet<>(cluster.shape().shards());
        led.removeIf(shard ->
                !cluster.state().generation().leaders().get(shard.number()).equals(node));
        return led;
    }

    private boolean isHealthy() {
        return rehearsal.await(cluster.operator.status()).healthy();
    }
}
