package dev.shunt.log.trust;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FloorTest {
    private static final NodeId SELF = node(0);
    private static final VoterSet THREE = VoterSet.of(nodes(0, 1, 2));
    private static final VoterSet FIVE = VoterSet.of(nodes(0, 1, 2, 3, 4));
    private static final LogReport EMPTY = new LogReport(0, LogPosition.EMPTY, VoterSet.UNKNOWN, false, false);

    @Test
    void oneOfThreeNeedsBothOthersEvenIfOneLeads() {
        var leader = new LogReport(2, new LogPosition(2, 9), THREE, true, true);
        var candidate = new LogReport(4, new LogPosition(1, 20), THREE, true, false);

        assertThat(Floor.of(SELF, at(5, THREE), Map.of(node(1), leader))).isEmpty();
        assertThat(Floor.of(SELF, at(5, THREE), Map.of(node(1), leader, node(2), candidate)))
                .contains(new Floor(4, new LogPosition(2, 9)));
    }

    @Test
    void oneOfFiveNeedsThreeOtherVoters() {
        LogReport report = at(5, FIVE);
        assertThat(Floor.of(SELF, report, Map.of(node(1), report, node(2), report, node(7), report)))
                .isEmpty();
        assertThat(Floor.of(SELF, report, Map.of(node(1), report, node(2), report, node(3), report)))
                .isPresent();
    }

    @Test
    void anEmptyDiskIsAWitnessOnlyForAnIntactOne() {
        Map<NodeId, LogReport> others = Map.of(node(1), at(5, THREE), node(2), EMPTY);
        assertThat(Floor.of(SELF, at(5, THREE), others)).isPresent();
        assertThat(Floor.of(SELF, EMPTY, others)).isEmpty();
        assertThat(Floor.of(SELF, EMPTY, Map.of(node(1), EMPTY, node(2), EMPTY)))
                .isEmpty();
    }

    @Test
    void theNewestLogSaysWhoMustBeHeard() {
        LogReport moved = at(9, VoterSet.of(nodes(0, 1, 3)));
        assertThat(Floor.of(SELF, at(5, THREE), Map.of(node(1), moved, node(2), at(5, THREE))))
                .isEmpty();
        assertThat(Floor.of(SELF, at(5, THREE), Map.of(node(1), moved, node(3), moved)))
                .isPresent();
    }

    @Test
    void whileVotersMoveBothSetsMustBeHeard() {
        LogReport moving = at(9, new VoterSet(nodes(0, 1, 3), nodes(0, 1, 2)));
        assertThat(Floor.of(SELF, moving, Map.of(node(1), moving, node(3), moving)))
                .isEmpty();
        assertThat(Floor.of(SELF, moving, Map.of(node(1), moving, node(2), moving, node(3), moving)))
                .isPresent();
    }

    private static LogReport at(long index, VoterSet voterSet) {
        return new LogReport(1, new LogPosition(1, index), voterSet, true, false);
    }

    private static NodeId node(int number) {
        return new NodeId(number);
    }

    private static SortedSet<NodeId> nodes(int... numbers) {
        return IntStream.of(numbers).mapToObj(NodeId::new).collect(toCollection(TreeSet::new));
    }
}
