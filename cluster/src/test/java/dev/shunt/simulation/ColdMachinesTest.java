package dev.shunt.simulation;

import static dev.shunt.simulation.ColdMachines.CLOUD;
import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.ColdMachines.Outcome;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that put cold shards on ordinary cloud disks. */
class ColdMachinesTest {
    private final ColdMachines machines = new ColdMachines(CLOUD);
    private final SimulatedCluster cluster = machines.cluster;

    @Test
    void aMachineThatLosesItsPowerLeavesOneShardToEachOfFourDisks() {
        machines.world.runFor(ofMillis(7_400));
        NodeId lost = machines.someLeader();
        Set<ShardId> shards = machines.ledBy(lost);

        cluster.cutPower(lost);
        Outcome outcome = machines.watch(20);

        assertThat(shards)
                .map(shard -> cluster.state().generation().leaders().get(shard.number()))
                .hasSize(4)
                .doesNotHaveDuplicates();
        assertThat(outcome.worstLag()).as("%s", outcome).isLessThan(Rehearsal.FRESHNESS);
        assertThat(outcome.lowestRate()).as("%s", outcome).isGreaterThanOrEqualTo(0.5);
        assertThat(outcome.generations()).as("%s", outcome).isOne();
    }

    /** A replay needs 12,000 lookups for each second of writes, so the cluster serves again only after some 10 s. */
    @Test
    void afterARestartOfAllWritesShowInTimeAndRegainTheirRate() {
        machines.world.runFor(ofSeconds(6));
        long generation = cluster.state().generation().number();

        cluster.nodes().forEach(cluster::cutPower);
        cluster.nodes().forEach(node -> cluster.disk(node).cache().reset(CLOUD));
        cluster.nodes().forEach(cluster::revive);
        machines.world.runUntil(
                "a publication",
                ofSeconds(20),
                () -> cluster.state().published().epoch().generation() > generation);
        machines.startWriters();
        Outcome outcome = machines.watch(40);

        assertThat(outcome.worstLag()).as("%s", outcome).isLessThan(Rehearsal.FRESHNESS);
        assertThat(outcome.lastRate()).as("%s", outcome).isGreaterThanOrEqualTo(0.95);
        assertThat(outcome.generations()).as("%s", outcome).isZero();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A lost zone leaves two cold shards to each disk, which needs two seconds for each second of writes",
            withExceptions = BrokenPromise.class)
    void aZoneThatIsLostInAChangeDelaysNoWriteBeyondThePromise() {
        machines.world.runFor(ofSeconds(4));
        machines.beginAChange();
        machines.world.runFor(ofSeconds(3));

        machines.lastZone().forEach(cluster::pause);
        Outcome outcome = machines.watch(22);

        assertThat(outcome.generations()).as("%s", outcome).isOne();
        promised(() -> assertThat(outcome.worstLag()).as("%s", outcome).isLessThan(Rehearsal.FRESHNESS));
    }
}
