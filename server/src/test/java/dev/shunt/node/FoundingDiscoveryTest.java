package dev.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FoundingDiscoveryTest {
    private static final Founding EARLIER = Founding.parse("known a b");
    private static final Founding CURRENT = Founding.parse("known c d");

    private Duration now = Duration.ZERO;
    private int logsFormatted;

    @Test
    void aFoundingTakesEveryFirstVoter() {
        FoundingDiscovery first = start(0, true);
        FoundingDiscovery second = start(1, true);
        first.heard(new NodeId(1), second.own());
        assertThat(first.hasFounded()).isNotDone();

        first.heard(new NodeId(2), start(2, true).own());
        second.heard(new NodeId(0), first.own());

        assertThat(second.own()).isEqualTo(first.own());
        assertThat(List.of(first, second)).allMatch(node -> node.hasFounded().getNow(false));
        assertThat(logsFormatted).isEqualTo(2);
        assertThat(first.own().admits(EARLIER)).isFalse();
    }

    @Test
    void aFounderThatRestartedMeanwhileBeginsALogButDoesNotTrustIt() {
        FoundingDiscovery founder = start("abc", 0, false, new Founding.Proposed("c"));
        founder.heard(new NodeId(1), CURRENT);
        assertThat(founder.hasFounded()).isCompletedWithValue(false);
        assertThat(logsFormatted).isOne();
    }

    @Test
    void aNodeThatHasLostOnlyItsLogBeginsNoOther() {
        assertThat(start("abc", 0, true, CURRENT).hasFounded()).isCompletedWithValue(false);
        assertThat(logsFormatted).isZero();
    }

    @Test
    void twoWipedNodesFoundNothingAndJoinTheThirdWithoutTheFlag() {
        FoundingDiscovery wiped = start(0, true);
        wiped.heard(new NodeId(1), start(1, true).own());
        hearForLong(wiped, 2, CURRENT);
        assertThat(wiped.own()).isInstanceOf(Founding.Proposed.class);

        FoundingDiscovery again = start("abc", 0, false, wiped.own());
        hearForLong(again, 2, CURRENT);
        assertThat(again.own()).isEqualTo(CURRENT);
        assertThat(logsFormatted).isZero();
    }

    @Test
    void aFounderNeverJoinsOneNodeOfTheEarlierCluster() {
        FoundingDiscovery founder = start(0, true);
        hearForLong(founder, 2, EARLIER);
        assertThat(founder.own()).isInstanceOf(Founding.Proposed.class);
    }

    @Test
    void norNodesThatWereAddedToIt() {
        FoundingDiscovery founder = start(0, true);
        hearForLong(founder, 3, EARLIER);
        hearForLong(founder, 4, EARLIER);
        assertThat(founder.own()).isInstanceOf(Founding.Proposed.class);
    }

    @Test
    void aWipedNodeJoinsTheOthersWithNoLogThoughItHasTheFlag() {
        FoundingDiscovery founder = start(0, true);
        founder.heard(new NodeId(1), CURRENT);
        founder.heard(new NodeId(2), CURRENT);
        assertThat(founder.own()).isEqualTo(CURRENT);
        assertThat(founder.hasFounded()).isCompletedWithValue(false);
        assertThat(logsFormatted).isZero();
    }

    @Test
    void anEmptyNodeGoesByTheOnlyOtherThatIsUpAfterAWhile() {
        FoundingDiscovery empty = start(0, false);
        empty.heard(new NodeId(1), EARLIER);
        assertThat(empty.own()).isEqualTo(Founding.UNKNOWN);
        hearForLong(empty, 1, EARLIER);
        assertThat(empty.own()).isEqualTo(EARLIER);
    }

    @Test
    void anEmptyNodeTakesNoSideInATie() {
        FoundingDiscovery empty = start(0, false);
        empty.heard(new NodeId(1), EARLIER);
        hearForLong(empty, 2, CURRENT);
        assertThat(empty.own()).isEqualTo(Founding.UNKNOWN);
        empty.heard(new NodeId(1), Founding.UNKNOWN);
        assertThat(empty.own()).isEqualTo(CURRENT);
    }

    /** An earlier release gave all five a vote, and this one gives it to nodes 0, 3 and 4. */
    @Test
    void twoLateFoundersOfFiveDoNotFoundASecondCluster() {
        FoundingDiscovery late = start("aaabc", 3, true);
        late.heard(new NodeId(4), start("aaabc", 4, true).own());
        assertThat(late.own()).isInstanceOf(Founding.Proposed.class);
        assertThat(late.hasFounded()).isNotDone();

        for (int node = 0; node < 3; node++) {
            late.heard(new NodeId(node), EARLIER);
        }
        assertThat(late.own()).isEqualTo(EARLIER);
        assertThat(late.hasFounded()).isCompletedWithValue(false);
    }

    @Test
    void theThreeFirstVotersOfFiveNodesFoundTogether() {
        FoundingDiscovery founder = start("aaabc", 3, true);
        founder.heard(new NodeId(4), start("aaabc", 4, true).own());
        founder.heard(new NodeId(0), start("aaabc", 0, true).own());
        assertThat(founder.hasFounded()).isCompletedWithValue(true);
    }

    @Test
    void theWipedFounderOfAClusterThatHasGrownJoinsIt() {
        FoundingDiscovery wiped = start(Shapes.onHosts("a"), "abc", 0, true, Founding.UNKNOWN);
        wiped.heard(new NodeId(1), CURRENT);
        wiped.heard(new NodeId(2), CURRENT);

        assertThat(wiped.own()).isEqualTo(CURRENT);
        assertThat(wiped.hasFounded()).isCompletedWithValue(false);
        assertThat(logsFormatted).isZero();
    }

    @Test
    void twoWipedFoundersFoundNothingWhileNodesThatWereAddedCall() {
        FoundingDiscovery wiped = start("ab", 0, true);
        Founding other = start("ab", 1, true).own();
        wiped.heard(new NodeId(1), other);
        hearForLong(wiped, 3, CURRENT);
        wiped.heard(new NodeId(1), other);
        assertThat(wiped.hasFounded()).isNotDone();

        hearForLong(wiped, 1, other);
        assertThat(wiped.hasFounded()).isCompletedWithValue(true);
    }

    private void hearForLong(FoundingDiscovery node, int peer, Founding theirs) {
        node.heard(new NodeId(peer), theirs);
        now = now.plus(FoundingDiscovery.GRACE);
        node.heard(new NodeId(peer), theirs);
    }

    private FoundingDiscovery start(int node, boolean firstStart) {
        return start("abc", node, firstStart);
    }

    private FoundingDiscovery start(String hosts, int node, boolean firstStart) {
        return start(hosts, node, firstStart, Founding.UNKNOWN);
    }

    private FoundingDiscovery start(String hosts, int node, boolean firstStart, Founding saved) {
        return start(Shapes.onHosts(hosts), hosts, node, firstStart, saved);
    }

    private FoundingDiscovery start(ClusterShape shape, String hosts, int node, boolean firstStart, Founding saved) {
        var settings = new NodeSettings(
                Path.of("unused"),
                new NodeId(node),
                shape,
                Shapes.onHosts(hosts).peers(),
                "127.0.0.1",
                Optional.empty(),
                Optional.empty(),
                firstStart,
                false,
                false);
        return new FoundingDiscovery(settings, saved, () -> now, _ -> {}, () -> logsFormatted++);
    }
}
