package dev.shunt.simulation;

import static dev.shunt.simulation.ColdMachines.CLOUD;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.ColdMachines.Outcome;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.Set;
import org.junit.jupiter.api.Test;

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
}
