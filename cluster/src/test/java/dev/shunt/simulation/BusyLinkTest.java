package dev.shunt.simulation;

import static dev.shunt.testing.BrokenPromise.promised;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.testing.BrokenPromise;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seven nodes with links of a gigabit, of which a skewed shuffle fills one or two. */
class BusyLinkTest implements Observer {
    private static final Endpoint<byte[], Void> ROWS = new Endpoint<>("shuffled rows", byte[].class, Void.class);
    private static final byte[] PIECE = new byte[256 << 10];
    private static final int PIECES_IN_A_MEGABYTE = 4;
    private static final long MEGABIT = 125_000;

    private final Rehearsal rehearsal =
            new Rehearsal(Long.getLong("simulation.seed", 1), Setup.steady().withNodes(7), Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final Set<NodeId> calledSlow = new TreeSet<>();
    private final Set<NodeId> relieved = new TreeSet<>();
    private final NodeId coordinator = cluster.log.leader().orElseThrow();
    private final NodeId follower = rehearsal.shardLeaderOtherThan(coordinator);
    private final long generation = cluster.state().generation().number();

    @BeforeEach
    void connect() {
        for (NodeId node : cluster.nodes()) {
            cluster.network.cap(node, 1_000 * MEGABIT);
            cluster.network.at(node).serve(ROWS, (_, _) -> CompletableFuture.completedFuture(null));
        }
        cluster.startCanaries();
        rehearsal.world.watch(this);
        rehearsal.world.runFor(ofSeconds(4));
    }

    @Override
    public void handling(NodeProcess process, Object request, CompletableFuture<?> reply) {
        if (request instanceof ToWorker.Probe probe && probe.slowIn().isPresent()) {
            calledSlow.add(process.node());
        }
        if (request instanceof ToWorker.Probe probe) {
            relieved.addAll(probe.relieved());
        }
    }

    /** 4 MB from each sender make a queue of 0.2 s. With 40 MB it is 2 s, and the receiver's reports are overdue. */
    @ParameterizedTest
    @CsvSource({"false, 4", "true, 4", "false, 40", "true, 40"})
    void nothingMovesWhenAShuffleFillsALink(boolean ofTheCoordinator, int megabytesUnderWay) {
        shuffleInto(ofTheCoordinator ? coordinator : follower, megabytesUnderWay, ofSeconds(20));

        assertThatNothingMovesFor(ofSeconds(40));
    }

    /** Among many senders some get next to nothing, so the coordinator's own connection tells it little. */
    @Test
    void norWhenOnlyTheOthersGetThroughAndAProbeTakesFourSeconds() {
        othersThan(follower)
                .filter(from -> !from.equals(coordinator))
                .forEach(from -> stream(from, follower, 100, ofSeconds(20)));

        assertThatNothingMovesFor(ofSeconds(30));
    }

    @Test
    void norWhenAllLinksAreEquallyThin() {
        cluster.nodes().forEach(node -> cluster.network.cap(node, 50 * MEGABIT));

        shuffleInto(follower, 1, ofSeconds(20));
        rehearsal.world.runFor(ofSeconds(20));

        promised(() -> assertThat(calledSlow).isEmpty());
    }

    @Test
    void norWhenTheyHaveAllBeenThinnerForTenMinutes() {
        makeAllLinksThinnerFor(Duration.ofMinutes(10));

        shuffleInto(follower, 1, ofSeconds(20));

        assertThatNothingMovesFor(ofSeconds(20));
    }

    @Test
    @ExpectedToFail(
            value = "A full link is judged by what the others carried up to ten minutes ago",
            withExceptions = BrokenPromise.class)
    void norForOne() {
        makeAllLinksThinnerFor(Duration.ofMinutes(1));
        assertThat(calledSlow).isEmpty();

        shuffleInto(follower, 1, ofSeconds(20));
        rehearsal.world.runFor(ofSeconds(20));

        promised(() -> assertThat(calledSlow).isEmpty());
    }

    private void makeAllLinksThinnerFor(Duration time) {
        for (NodeId node : cluster.nodes()) {
            shuffleInto(node, 1, ofSeconds(1));
            rehearsal.world.runFor(ofSeconds(2));
        }
        cluster.traffic.stop();
        cluster.nodes().forEach(node -> cluster.network.cap(node, 50 * MEGABIT));
        rehearsal.world.runFor(time);
    }

    @Test
    void norWhenOneNodeSendsToAll() {
        othersThan(follower).forEach(to -> stream(follower, to, 4, ofSeconds(20)));

        assertThatNothingMovesFor(ofSeconds(30));
    }

    /** Node 0 asks nodes 1 and 2 first, and carries too little itself to count as busy. */
    @Test
    void aNodeIsNotSlowBecauseThePeersThatItTimesAreBusy() {
        List<NodeId> busy = List.of(new NodeId(1), new NodeId(2));
        for (int from = 3; from < 7; from++) {
            for (NodeId to : busy) {
                stream(new NodeId(from), to, 4, ofSeconds(20));
            }
        }

        assertThatNothingMovesFor(ofSeconds(30));
    }

    /** Some of these end just as the long round trips have become the median. */
    @ParameterizedTest
    @ValueSource(ints = {1_500, 1_750, 2_000, 2_250})
    void aShortShuffleLeavesNoSuspicionBehind(int millis) {
        shuffleInto(follower, 8, ofMillis(millis));

        assertThatNothingMovesFor(ofSeconds(10));
    }

    /** The last is within the limit for links that have shown nothing, but an eighth of what these have. */
    @ParameterizedTest
    @CsvSource({"10, 4", "10, 40", "120, 4"})
    void aLinkThatIsCappedInTheMiddleOfAShuffleIsFoundWithinFiveSeconds(int megabits, int megabytesUnderWay) {
        for (NodeId node : cluster.nodes()) {
            shuffleInto(node, 1, ofSeconds(1));
            rehearsal.world.runFor(ofSeconds(1));
        }
        shuffleInto(follower, megabytesUnderWay, ofSeconds(20));
        assertThatNothingMovesFor(ofSeconds(10));

        cluster.network.cap(follower, megabits * MEGABIT);
        rehearsal.world.runFor(ofSeconds(5));
        if (cluster.state().generation().leaders().contains(follower)) {
            // It keeps them until an epoch stands still, or it has handed them over.
            assertThat(rehearsal.await(cluster.operator.status()).nodes())
                    .anyMatch(node ->
                            node.node() == follower.number() && node.slow().isPresent());
            rehearsal.world.runFor(ofSeconds(2));
            assertThat(cluster.audits.writes().longestUnseen()).isLessThan(Rehearsal.FRESHNESS);
        }

        assertThat(cluster.state().generation().leaders()).doesNotContain(follower);
        assertThat(calledSlow).isSubsetOf(follower);
    }

    /** The others' reports wait in that link too, and so come late and seem overdue. */
    @ParameterizedTest
    @ValueSource(ints = {100, 250, 500, 1_000, 1_400})
    void aCoordinatorWhoseLinkHoldsUpAllReportsHandsOverWithinFiveSeconds(int millisEachWay) {
        cluster.network.delay(coordinator, ofMillis(millisEachWay));
        rehearsal.world.runFor(ofSeconds(5));

        assertThat(cluster.log.leader().orElseThrow()).isNotEqualTo(coordinator);
        rehearsal.world.runFor(ofSeconds(20));
        assertThat(calledSlow).containsExactly(coordinator);
        assertThat(cluster.state().generation().leaders()).doesNotContain(coordinator);
    }

    @Test
    void readsDoNotWaitForItsFirstReportToItsSuccessor() {
        cluster.network.delay(coordinator, ofMillis(1_400));
        rehearsal.world.runUntil(
                "a successor",
                ofSeconds(10),
                () -> cluster.log
                        .leader()
                        .filter(leader -> !leader.equals(coordinator))
                        .isPresent());

        rehearsal.world.runFor(ofMillis(1_500));

        assertThat(relieved).containsExactly(coordinator);
    }

    /** The slow link sets everybody's pace, so it carries more than any other ever has. */
    @Test
    void aCappedLinkIsFoundThoughNoOtherHasShownMore() {
        cluster.network.cap(follower, 50 * MEGABIT);
        shuffleInto(follower, 1, ofSeconds(20));
        rehearsal.world.runFor(ofSeconds(5));

        assertThat(cluster.state().generation().leaders()).doesNotContain(follower);
    }

    @Test
    void aLinkThatHasBeenMendedIsTakenBackThoughCatchingUpFillsIt() {
        cluster.network.cap(follower, 50 * MEGABIT);
        shuffleInto(follower, 4, ofSeconds(60));
        rehearsal.world.runFor(ofSeconds(10));
        assertThat(cluster.state().generation().leaders()).doesNotContain(follower);

        cluster.network.cap(follower, 1_000 * MEGABIT);

        rehearsal.world.runUntil(
                "its shards back",
                ofSeconds(30),
                () -> cluster.state().generation().leaders().contains(follower));
    }

    private void assertThatNothingMovesFor(Duration time) {
        rehearsal.world.runFor(time);
        assertThat(calledSlow).isEmpty();
        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        assertThat(cluster.log.leader()).contains(coordinator);
    }

    private Stream<NodeId> othersThan(NodeId node) {
        return cluster.nodes().stream().filter(other -> !other.equals(node));
    }

    private void shuffleInto(NodeId to, int megabytesUnderWay, Duration time) {
        othersThan(to).forEach(from -> stream(from, to, megabytesUnderWay, time));
    }

    private void stream(NodeId from, NodeId to, int megabytesUnderWay, Duration time) {
        Duration end = rehearsal.world.now().plus(time);
        for (int piece = 0; piece < megabytesUnderWay * PIECES_IN_A_MEGABYTE; piece++) {
            // The senders' pieces are mixed in the queue, as TCP's packets would be.
            rehearsal.world.after(ofMillis(2L * piece), () -> sendUntil(end, from, to));
        }
    }

    private void sendUntil(Duration end, NodeId from, NodeId to) {
        if (rehearsal.world.now().compareTo(end) < 0) {
            var _ = cluster.network.at(from).call(to, ROWS, PIECE).thenRun(() -> sendUntil(end, from, to));
        }
    }
}
