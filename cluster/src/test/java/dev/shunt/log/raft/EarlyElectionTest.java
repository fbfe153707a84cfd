package dev.shunt.log.raft;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five voters, of which node 0 has led. Within its timeout, a voter refuses any pre-vote that it does not support early. */
class EarlyElectionTest {
    private static final long TERM = 3;
    private static final VoterSet VOTERS =
            VoterSet.of(IntStream.range(0, 5).mapToObj(NodeId::new).collect(toCollection(TreeSet::new)));

    /** For each follower, the nodes whose machines turn its connections down. */
    private final Map<Integer, Set<Integer>> refusedBy = new HashMap<>();

    private final Map<Integer, Long> lastIndexes = new HashMap<>();
    private final Map<Integer, EarlyElection> elections = new HashMap<>();

    /** Having no leader any more, they grant any pre-vote. */
    private final Set<Integer> candidates = new HashSet<>();

    @Test
    void nobodyStandsWhileTheLeaderIsOnlySilent() {
        assertThat(standing(1, 2, 3, 4)).isEmpty();
    }

    @Test
    void exactlyOneStandsOnceItsProcessHasEnded() {
        refuse(0, 1, 2, 3, 4);

        assertThat(standing(1, 2, 3, 4)).containsExactly(1);
    }

    @Test
    void itIsTheOneWithTheLongestLog() {
        refuse(0, 1, 2, 3, 4);
        lastIndexes.put(3, 101L);

        assertThat(standing(1, 2, 3, 4)).containsExactly(3);
    }

    @Test
    void nobodyStandsIfAnotherVoterStillReachesTheLeader() {
        refuse(0, 1, 2, 3);

        assertThat(standing(1, 2, 3, 4)).isEmpty();
    }

    @Test
    void anotherDeadVoterIsNotWaitedFor() {
        refuse(0, 2, 3, 4);
        refuse(1, 2, 3, 4);

        assertThat(standing(2, 3, 4)).containsExactly(2);
    }

    @Test
    void aMinorityDoesNotStand() {
        List.of(0, 1, 2).forEach(dead -> refuse(dead, 3, 4));

        assertThat(standing(3, 4)).isEmpty();
    }

    private void refuse(int node, int... callers) {
        IntStream.of(callers)
                .forEach(caller ->
                        refusedBy.computeIfAbsent(caller, _ -> new HashSet<>()).add(node));
    }

    private List<Integer> standing(int... followers) {
        return IntStream.of(followers)
                .filter(node -> {
                    boolean stands =
                            IntStream.range(0, 3).anyMatch(_ -> electionOf(node).shouldStand(stateOf(node)));
                    return stands && candidates.add(node);
                })
                .boxed()
                .toList();
    }

    private EarlyElection electionOf(int node) {
        return elections.computeIfAbsent(node, _ -> new EarlyElection(transportOf(node)));
    }

    private EarlyElection.Following stateOf(int node) {
        return new EarlyElection.Following(
                new NodeId(0), TERM, new LogPosition(TERM, lastIndexes.getOrDefault(node, 100L)), VOTERS);
    }

    private Transport transportOf(int node) {
        return (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(),
                new Class<?>[] {Transport.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "self" -> new NodeId(node);
                    case "silentPeers" -> Set.of();
                    case "isRefusedBy" ->
                        refusedBy.getOrDefault(node, Set.of()).contains(((NodeId) arguments[0]).number());
                    case "call" -> answer(((NodeId) arguments[0]).number(), Candidacy.parse((byte[]) arguments[2]));
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private CompletableFuture<byte[]> answer(int voter, Candidacy candidacy) {
        boolean granted = candidates.contains(voter) || electionOf(voter).supports(candidacy, stateOf(voter));
        return CompletableFuture.completedFuture(candidacy.answer(granted, TERM));
    }
}
