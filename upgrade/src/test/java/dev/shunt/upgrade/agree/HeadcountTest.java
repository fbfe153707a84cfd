package dev.shunt.upgrade.agree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeadcountTest {
    private static final Provenance OURS = Provenance.of(Set.of("a", "b"), Optional.empty());
    private static final Provenance THEIRS = Provenance.of(Set.of("c"), Optional.empty());

    private final SortedMap<NodeId, Standing> standings = new TreeMap<>();
    private final SortedMap<NodeId, Founding> others = new TreeMap<>();
    private SortedSet<NodeId> nodes = first(3);
    private VoterSet voters = VoterSet.of(nodes);

    @Test
    void onlyTheNodeWithTheNewestLogProposes() {
        logs(10, 12, 12);

        assertThat(decide(1)).isEqualTo(new Decision.Propose(from(12)));
        assertThat(List.of(decide(0), decide(2))).allMatch(Decision.Wait.class::isInstance);
    }

    @Test
    void twoOfThreeVotersWaitAsOneMayBeAnOldCopy() {
        logs(10, 10);
        assertThat(decide(0)).isInstanceOf(Decision.Wait.class);

        others.put(new NodeId(2), Founding.UNKNOWN);
        assertThat(decide(0)).isEqualTo(new Decision.Propose(from(10)));
    }

    @Test
    void aNodeThatHadLostItsVoteIsNotNeeded() {
        voters = VoterSet.of(first(2));
        logs(10, 10);

        assertThat(decide(0)).isEqualTo(new Decision.Propose(from(10)));
        assertThat(new Headcount(new NodeId(0), nodes, standings, others).decide(true))
                .isInstanceOf(Decision.Wait.class);
    }

    @Test
    void butItStandsInForOneOfTheLastTwoThatHasLostItsDisk() {
        voters = VoterSet.of(new TreeSet<>(first(3).tailSet(new NodeId(1))));
        logs(8, 10);
        others.put(new NodeId(2), Founding.UNKNOWN);
        voters = VoterSet.of(nodes);

        assertThat(decide(1)).isEqualTo(new Decision.Propose(from(10)));
    }

    @Test
    void fourOfFiveVotersAreEnough() {
        nodes = first(5);
        voters = VoterSet.of(nodes);
        logs(10, 10, 10);
        assertThat(decide(0)).isInstanceOf(Decision.Wait.class);

        logs(10, 10, 10, 10);
        assertThat(decide(0)).isEqualTo(new Decision.Propose(from(10)));
    }

    @Test
    void anAttemptStartsOnceMostVotersHaveJoined() {
        logs(10, 10, 9);
        join(0, from(10), Stage.JOINED);
        assertThat(decide(2)).isEqualTo(new Decision.Join(from(10)));

        join(2, from(10), Stage.JOINED);
        assertThat(decide(2)).isEqualTo(new Decision.Start(from(10), false));
    }

    @Test
    void anAttemptIsGivenUpIfTheOldReleaseHasRunSince() {
        logs(10, 20, 20);
        join(0, from(10), Stage.FENCED);
        join(1, from(10), Stage.JOINED);
        join(2, from(10), Stage.JOINED);
        assertThat(decide(1)).isEqualTo(new Decision.Propose(from(20)));

        join(1, from(20), Stage.JOINED);
        assertThat(decide(0)).isEqualTo(new Decision.Join(from(20)));
    }

    @Test
    void anAttemptThatMayHaveEndedIsKeptThoughALongerLogTurnsUp() {
        logs(10, 10, 11);
        join(0, from(10), Stage.FENCED);
        join(1, from(10), Stage.FENCED);
        join(2, from(11), Stage.JOINED);

        assertThat(List.of(decide(0), decide(2))).containsOnly(new Decision.Start(from(10), false));
    }

    @Test
    void oldCopiesJoinTheClusterThatWasConvertedFromThem() {
        logs(10, 10);
        others.put(new NodeId(2), from(12).founding());

        assertThat(decide(0))
                .isEqualTo(new Decision.Start(new Attempt(new LogPosition(1, 12), VoterSet.UNKNOWN, OURS), true));
    }

    @Test
    void aStandInDoesNotKeepAnAttemptThatTheOldReleaseHasOvertaken() {
        logs(20, 20);
        others.put(new NodeId(2), from(10).founding());

        assertThat(decide(0)).isEqualTo(new Decision.Propose(from(20)));
    }

    @Test
    void aTwinsFolderIsRefusedHoweverLongItsLog() {
        logs(10, 10);
        put(2, THEIRS, 99);

        assertThat(decide(2)).isInstanceOf(Decision.Refuse.class);
        assertThat(decide(0)).isInstanceOf(Decision.Wait.class);
    }

    @Test
    void aFolderIsRefusedByATwinThatWasConvertedOrFoundedAnew() {
        logs(10);
        others.put(new NodeId(1), new Attempt(new LogPosition(1, 10), voters, THEIRS).founding());
        others.put(new NodeId(2), Founding.Known.draw());

        assertThat(decide(0)).isInstanceOf(Decision.Refuse.class);
    }

    @Test
    void clustersWithoutNamesAreToldApartByTheirGraphs() {
        Provenance own = Provenance.of(Set.of(), Optional.of("one"));
        put(0, own, 10);
        put(1, own, 10);
        put(2, Provenance.of(Set.of(), Optional.of("another")), 99);
        assertThat(decide(2)).isInstanceOf(Decision.Refuse.class);

        put(2, Provenance.of(Set.of(), Optional.empty()), 99);
        assertThat(decide(2)).isNotInstanceOf(Decision.Propose.class);
        assertThat(decide(0)).isEqualTo(new Decision.Propose(new Attempt(new LogPosition(1, 10), voters, own)));
    }

    private Decision decide(int node) {
        return new Headcount(new NodeId(node), nodes, standings, others).decide(false);
    }

    private Attempt from(long index) {
        return new Attempt(new LogPosition(1, index), voters, OURS);
    }

    private void logs(long... ends) {
        IntStream.range(0, ends.length).forEach(node -> put(node, OURS, ends[node]));
    }

    private void put(int node, Provenance provenance, long end) {
        var log = new Standing.Log(new LogPosition(1, end), voters);
        var shape = new ClusterShape(List.of(), 1);
        standings.put(
                new NodeId(node), new Standing(provenance, Optional.of(log), shape, Optional.empty(), Stage.JOINED));
    }

    private void join(int node, Attempt attempt, Stage stage) {
        standings.compute(
                new NodeId(node),
                (_, own) -> new Standing(own.provenance(), own.log(), own.shape(), Optional.of(attempt), stage));
    }

    private static SortedSet<NodeId> first(int count) {
        return IntStream.range(0, count).mapToObj(NodeId::new).collect(Collectors.toCollection(TreeSet::new));
    }
}
