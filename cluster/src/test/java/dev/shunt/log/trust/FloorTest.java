package dev.shunt.log.trust;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FloorTest {
    private static final NodeId SELF = node(0);
    private static final VoterSet PAIR = VoterSet.of(nodes(0, 1));
    private static final VoterSet THREE = VoterSet.of(nodes(0, 1, 2));
    private static final VoterSet FIVE = VoterSet.of(nodes(0, 1, 2, 3, 4));
    private static final LogReport EMPTY = new LogReport(0, LogPosition.EMPTY, VoterSet.UNKNOWN, false, false, false);

    @Test
    void oneOfThreeNeedsBothOthersEvenIfOneLeads() {
        var leader = new LogReport(2, new LogPosition(2, 9), THREE, true, true, true);
        var candidate = new LogReport(4, new LogPosition(1, 20), THREE, true, false, false);

        assertThat(floorOf(at(5, THREE), Map.of(node(1), leader))).isEmpty();
        assertThat(floorOf(at(5, THREE), Map.of(node(1), leader, node(2), candidate)))
                .contains(new Floor(4, new LogPosition(2, 9)));
    }

    @Test
    void oneOfFiveNeedsThreeOtherVoters() {
        LogReport report = at(5, FIVE);
        assertThat(floorOf(report, Map.of(node(1), report, node(2), report, node(7), report)))
                .isEmpty();
        assertThat(floorOf(report, Map.of(node(1), report, node(2), report, node(3), report)))
                .isPresent();
    }

    @Test
    void anEmptyDiskIsAWitnessOnlyForAnIntactOne() {
        Map<NodeId, LogReport> others = Map.of(node(1), at(5, THREE), node(2), EMPTY);
        assertThat(floorOf(at(5, THREE), others)).isPresent();
        assertThat(floorOf(EMPTY, others)).isEmpty();
        assertThat(floorOf(EMPTY, Map.of(node(1), EMPTY, node(2), EMPTY))).isEmpty();
    }

    @Test
    void theNewestLogSaysWhoMustBeHeard() {
        LogReport moved = at(9, VoterSet.of(nodes(0, 1, 3)));
        assertThat(floorOf(at(5, THREE), Map.of(node(1), moved, node(2), at(5, THREE))))
                .isEmpty();
        assertThat(floorOf(at(5, THREE), Map.of(node(1), moved, node(3), moved)))
                .isPresent();
    }

    @Test
    void whileVotersMoveBothSetsMustBeHeard() {
        LogReport moving = at(9, new VoterSet(nodes(0, 1, 3), nodes(0, 1, 2)));
        assertThat(floorOf(moving, Map.of(node(1), moving, node(3), moving))).isEmpty();
        assertThat(floorOf(moving, Map.of(node(1), moving, node(2), moving, node(3), moving)))
                .isPresent();
    }

    @Test
    void oneOfAPairNeedsOnlyTheOtherIfThatIsTrusted() {
        var running = new LogReport(1, new LogPosition(1, 9), PAIR, true, true, false);
        assertThat(floorOf(at(5, THREE), Map.of(node(1), running))).contains(new Floor(1, new LogPosition(1, 9)));
        assertThat(floorOf(EMPTY, Map.of(node(1), running))).isPresent();
    }

    @Test
    void aPairThatBothRestartedNeedsAThirdNodeIfThereIsOne() {
        Map<NodeId, LogReport> other = Map.of(node(1), at(9, PAIR));
        assertThat(floorOf(at(9, PAIR), other)).isEmpty();
        Map<NodeId, LogReport> both = Map.of(node(1), at(9, PAIR), node(2), at(5, THREE));
        assertThat(Floor.of(SELF, at(9, PAIR), both, nodes(0, 1, 2))).isPresent();
        assertThat(Floor.of(SELF, at(9, PAIR), both, nodes(0, 1, 2, 3))).isEmpty();
        assertThat(Floor.of(SELF, at(9, PAIR), other, nodes(0, 1))).isPresent();
    }

    @Test
    void halfOfTheVotersAreTooFewIfTheyMayHaveElectedALeaderThatKnewOfOthers() {
        var voted = new LogReport(2, new LogPosition(1, 9), PAIR, true, true, false);
        assertThat(floorOf(at(9, PAIR), Map.of(node(1), voted))).isEmpty();

        VoterSet four = VoterSet.of(nodes(0, 1, 2, 3));
        var votedOfFour = new LogReport(2, new LogPosition(1, 9), four, true, true, false);
        assertThat(floorOf(at(9, four), Map.of(node(1), votedOfFour, node(2), votedOfFour)))
                .isEmpty();
        assertThat(floorOf(at(9, four), Map.of(node(1), votedOfFour, node(2), votedOfFour, node(3), at(9, four))))
                .isPresent();
    }

    private static Optional<Floor> floorOf(LogReport own, Map<NodeId, LogReport> others) {
        return Floor.of(SELF, own, others, FIVE.all());
    }

    private static LogReport at(long index, VoterSet voterSet) {
        return new LogReport(1, new LogPosition(1, index), voterSet, true, false, false);
    }

    private static NodeId node(int number) {
        return new NodeId(number);
    }

    private static SortedSet<NodeId> nodes(int... numbers) {
        return IntStream.of(numbers).mapToObj(NodeId::new).collect(toCollection(TreeSet::new));
    }
}
