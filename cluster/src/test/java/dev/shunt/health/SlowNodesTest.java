package dev.shunt.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
    private static final NodeId FIRST = new NodeId(0);

    private final SlowNodes nodes = new SlowNodes(FIRST);
    private Duration now = Duration.ZERO;

    @Test
    void oneThatTakesFarLongerThanTheOthersIsSlow() {
        flushesTake(1, 900, 2, 3);
        assertThat(nodes.all()).isEqualTo(Map.of(FIRST, Resource.DISK));
    }

    @Test
    void aBurstJustOverTheMarkCountsOnlyIfItLasts() {
        Latencies usual = millis(14, 2, 2);
        report(3, millis(90, 2, 2), usual, usual);
        report(1, usual, usual, usual);
        assertThat(nodes.all()).isEmpty();
        report(6, millis(90, 2, 2), usual, usual);
        assertThat(nodes.canHandOver(FIRST)).isTrue();
        report(1, millis(300, 2, 2), usual, usual);
        assertThat(nodes.canHandOver(FIRST)).isFalse();
    }

    /** The figures are from two large builds with no fault. */
    @Test
    void aDiskThatABackfillKeepsBusyIsGivenTimeAndThenHandsOver() {
        flushesTake(4, 206, 8, 8);
        flushesTake(1, 8, 8, 8);
        assertThat(nodes.all()).isEmpty();
        flushesTake(1, 500, 4, 4);
        assertThat(nodes.canHandOver(FIRST)).isTrue();
        flushesTake(0.1, 1_100, 4, 4);
        assertThat(nodes.canHandOver(FIRST)).isFalse();
    }

    @Test
    void twoOfFiveCanBeSlow() {
        flushesTake(1, 900, 900, 2, 3, 2);
        assertThat(nodes.all()).containsOnlyKeys(FIRST, new NodeId(1));
    }

    @Test
    void noneIsSlowIfAllAreBusyOrTheDifferenceIsHarmless() {
        flushesTake(60, 3_000, 800, 700);
        flushesTake(60, 3_000, 3_000, 1);
        flushesTake(60, 150, 1, 1);
        flushesTake(60, 3_000);
        assertThat(nodes.all()).isEmpty();
    }

    @Test
    void theFirstToReportThatAllAreBusyIsNotSlow() {
        flushesTake(0.4, 900, 2, 3);
        assertThat(nodes.isSuspect(FIRST)).isTrue();
        flushesTake(5, 900, 900, 900);
        assertThat(nodes.all()).isEmpty();
        assertThat(nodes.isSuspect(FIRST)).isFalse();
    }

    @Test
    void theLastToFinishIsNotSlowUnlessItStaysSo() {
        flushesTake(5, 900, 900, 900);
        flushesTake(9, 900, 2, 3);
        assertThat(nodes.all()).isEmpty();
        flushesTake(2, 900, 2, 3);
        assertThat(nodes.all()).containsOnlyKeys(FIRST);
    }

    @Test
    void oneThatHoversAtTheMarkStaysSlow() {
        flushesTake(6, 210, 1, 1);
        flushesTake(600, 190, 1, 1);
        assertThat(nodes.all()).containsOnlyKeys(FIRST);
    }

    @Test
    void probationDoublesWithEachRelapseAndIsForgottenInTime() {
        for (int probation : new int[] {10, 20, 40, 80, 160, 300, 300}) {
            assertProbation(probation);
        }
        flushesTake(1_000, 1, 1, 1);
        assertProbation(10);
    }

    @Test
    void probationEndsEarlyWhenTheNodeIsOneOfTwoThatAreLeft() {
        flushesTake(1, 900, 1, 1);
        flushesTake(1, 1, 1);
        assertThat(nodes.all()).isEmpty();
    }

    @Test
    void aNewCoordinatorGoesOnWithTheProbation() {
        nodes.heard(FIRST, Optional.of(Resource.NETWORK), now, Optional.empty());
        flushesTake(9, 1, 1, 1);
        assertThat(nodes.all()).isEqualTo(Map.of(FIRST, Resource.NETWORK));
        flushesTake(2, 1, 1, 1);
        nodes.heard(FIRST, Optional.of(Resource.NETWORK), now, Optional.empty());
        assertThat(nodes.all()).isEmpty();
    }

    /** The figures are those of a node that had just started, beside eight busy loops for each core. */
    @Test
    void aWaitForTheProcessorIsNotBlamedOnTheNetworkOrTheDisk() {
        report(60, millis(120, 20, 88), millis(100, 15, 10), millis(100, 15, 9));
        report(60, millis(300, 531, 10), millis(280, 100, 10), millis(280, 100, 9));
        assertThat(nodes.all()).isEmpty();
    }

    /** Its echoes are then sixteen times as large as those of the others, and are encrypted by code that is still cold. */
    @Test
    void onABusyMachineASlowLinkIsFoundAndTakenBackWhenItIsWell() {
        report(1, millis(120, 20, 400), millis(100, 15, 10), millis(100, 15, 9));
        assertThat(nodes.all()).isEqualTo(Map.of(FIRST, Resource.NETWORK));
        report(11, millis(120, 20, 48), millis(100, 15, 10), millis(100, 15, 9));
        assertThat(nodes.all()).isEmpty();
    }

    /** The figures are those of a coordinator that lost a third of its time to neighbours, during a shuffle. */
    @Test
    void aLinkThatCarriesPlentyIsNotSlowHoweverMuchTheOthersHaveShown() {
        Latencies other = millis(10, 3, 6).withNetwork(Duration.ofMillis(6), new Throughput(60_000_000, 255_000_000));

        report(60, other.withNetwork(Duration.ofMillis(84), new Throughput(35_000_000, 255_000_000)), other, other);
        assertThat(nodes.all()).isEmpty();

        report(1, other.withNetwork(Duration.ofMillis(84), new Throughput(12_000_000, 255_000_000)), other, other);
        assertThat(nodes.all()).isEqualTo(Map.of(FIRST, Resource.NETWORK));
    }

    private static Latencies millis(long processor, long disk, long network) {
        return new Latencies(1_000 * processor, 1_000 * disk, 1_000 * network);
    }

    private void assertProbation(int seconds) {
        flushesTake(1, 900, 1, 1);
        flushesTake(seconds - 1, 1, 1, 1);
        assertThat(nodes.all()).containsOnlyKeys(FIRST);
        flushesTake(2, 1, 1, 1);
        assertThat(nodes.all()).isEmpty();
    }

    private void flushesTake(double forSeconds, long... millisByNode) {
        report(
                forSeconds,
                LongStream.of(millisByNode)
                        .mapToObj(flush -> new Latencies(4_000, 1_000 * flush, 300))
                        .toArray(Latencies[]::new));
    }

    private void report(double forSeconds, Latencies... byNode) {
        var up = new TreeMap<NodeId, Latencies>();
        for (int node = 0; node < byNode.length; node++) {
            up.put(new NodeId(node), byNode[node]);
        }
        for (int step = 0; step < 10 * forSeconds; step++) {
            now = now.plusMillis(100);
            up.keySet().forEach(node -> nodes.heard(node, Optional.empty(), now, Optional.empty()));
            nodes.review(up, now);
        }
    }
}
