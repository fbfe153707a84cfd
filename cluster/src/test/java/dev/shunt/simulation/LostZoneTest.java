package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.Floor;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Soon after two of five voters have died, any other voter can restart without them. */
class LostZoneTest {
    private static final List<NodeId> LOST = List.of(new NodeId(0), new NodeId(3));

    @ParameterizedTest(name = "{0} nodes in {1} zones, the coordinator among the lost: {2}")
    @CsvSource({"6, 3, false", "6, 3, true", "5, 3, false", "5, 3, true", "5, 5, true", "7, 7, false"})
    void everyVoterThatIsLeftHasEnoughWitnesses(int nodes, int zones, boolean coordinator) {
        var rehearsal = new Rehearsal(nodes, Setup.steady().withNodes(nodes, zones), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.log.elect(new NodeId(coordinator ? 0 : 1));
        rehearsal.world.runFor(ofSeconds(5));
        assertThat(cluster.log.voters()).hasSize(5).containsAll(LOST);

        LOST.forEach(cluster::crash);
        rehearsal.world.runFor(ofSeconds(8));

        SortedSet<NodeId> voters = cluster.log.voters();
        assertThat(cluster.shape().hasMajorityOnOneHost(voters)).isFalse();
        assertThat(voters)
                .filteredOn(voter -> !LOST.contains(voter))
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(voter -> couldRestart(cluster, voter));
        rehearsal.finish();
        assertThat(cluster.log.voters()).hasSize(5);
    }

    /** The simulated log trusts every disk, so this puts the question to the real rule. */
    private static boolean couldRestart(SimulatedCluster cluster, NodeId voter) {
        var others = new HashMap<NodeId, LogReport>();
        cluster.nodes().forEach(node -> others.put(node, report(cluster, true)));
        others.keySet().removeIf(node -> node.equals(voter) || LOST.contains(node));
        return Floor.of(voter, report(cluster, false), others, Set.copyOf(cluster.nodes()))
                .isPresent();
    }

    private static LogReport report(SimulatedCluster cluster, boolean trusted) {
        long term = cluster.log.term();
        return new LogReport(term, new LogPosition(term, 1), VoterSet.of(cluster.log.voters()), true, trusted, false);
    }
}
