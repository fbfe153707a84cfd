package dev.shunt.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.ledger.Placement;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 16", "3, 1, 6", "5, 1, 30", "40, 1, 40", "40, 5, 40", "40, 40, 160", "6, 3, 12"})
    void spreadsReplicasAndLeadersEvenlyOverDistinctHosts(int nodes, int hosts, int shards) {
        ClusterShape shape = shape(nodes, hosts, shards);
        Placement placement = place(shape, Placement.NONE, new TreeSet<>(shape.nodes()));

        for (List<NodeId> replicas : placement.replicas()) {
            assertThat(replicas).hasSize(Math.min(3, nodes)).doesNotHaveDuplicates();
            assertThat(replicas.stream().map(shape::hostOf).distinct()).hasSize(Math.min(3, hosts));
        }
        List<NodeId> leaders = placement.replicas().stream().map(List::getFirst).toList();
        List<NodeId> copies =
                placement.replicas().stream().flatMap(List::stream).toList();
        for (NodeId node : shape.nodes()) {
            assertThat(Collections.frequency(leaders, node)).isEqualTo(shards / nodes);
            assertThat(Collections.frequency(copies, node) - copies.size() / nodes)
                    .isBetween(-1, 1);
        }
        assertThat(place(shape, placement, new TreeSet<>(shape.nodes()))).isEqualTo(placement);
    }

    @ParameterizedTest
    @CsvSource({"5, 1, 30", "40, 5, 40"})
    void aLostNodeCostsLittleMoreThanItsOwnReplicas(int nodes, int hosts, int shards) {
        ClusterShape shape = shape(nodes, hosts, shards);
        var eligible = new TreeSet<>(shape.nodes());
        Placement before = place(shape, Placement.NONE, eligible);
        NodeId lost = eligible.removeFirst();
        Placement after = place(shape, before, eligible);

        long moved = shape.shards().stream()
                .mapToLong(shard -> after.of(shard).stream()
                        .filter(node -> !before.of(shard).contains(node))
                        .count())
                .sum();
        assertThat(after.replicas())
                .allSatisfy(replicas -> assertThat(replicas).hasSize(3).doesNotContain(lost));
        assertThat(moved).isLessThanOrEqualTo(3L * shards / nodes + 2);
    }

    @ParameterizedTest
    @CsvSource({"5, 5, 30", "9, 3, 36", "40, 40, 160"})
    void aNodeThatReturnsBeforeItsReplicasAreMadeAgainGetsThemBack(int nodes, int hosts, int shards) {
        ClusterShape shape = shape(nodes, hosts, shards);
        var all = new TreeSet<>(shape.nodes());
        Placement before = place(shape, Placement.NONE, all);
        NodeId away = all.first();
        ShardFiles.Locator files = (node, shard) -> !before.of(shard).contains(node)
                ? ShardFiles.NONE
                : node.equals(away) ? ShardFiles.BEHIND : ShardFiles.CURRENT;
        Placement without = PlacementPolicy.place(shape, before, all.tailSet(away, false), files);
        Placement after = PlacementPolicy.place(shape, without, all, files);

        assertThat(shape.shards())
                .filteredOn(shard -> !before.of(shard).containsAll(after.of(shard)))
                .hasSizeLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"40, 160", "3, 160", "5, 160", "3, 640", "40, 1280"})
    void fewThreesOfFortyNodesHoldAWholeShard(int hosts, int shards) {
        ClusterShape shape = shape(40, hosts, shards);
        Placement placement = place(shape, Placement.NONE, new TreeSet<>(shape.nodes()));

        assertThat(copysets(placement) / (40 * 39 * 38 / 6.0)).isLessThan(0.004);
        assertThat(placement.replicas()).allMatch(nodes -> shape.hostCount(nodes) == 3);
        for (NodeId lost : shape.nodes()) {
            List<NodeId> leaders = PlacementPolicy.leaders(placement.replicas().stream()
                    .map(nodes ->
                            nodes.stream().filter(node -> !node.equals(lost)).toList())
                    .toList());
            assertThat(shape.nodes()).allMatch(node -> Collections.frequency(leaders, node) <= shards / 40 + 1);
        }
    }

    /** A node is in two sets, so it has four partners, of which each can then take one of its four shards. */
    @ParameterizedTest
    @CsvSource({"40", "3"})
    void nearlyEveryNodeLeadsNoMoreThanTwoShardsOfASet(int hosts) {
        ClusterShape shape = shape(40, hosts, 160);
        List<List<NodeId>> replicas =
                place(shape, Placement.NONE, new TreeSet<>(shape.nodes())).replicas();

        List<List<Object>> led = replicas.stream()
                .map(nodes -> List.of(nodes.getFirst(), Set.copyOf(nodes)))
                .toList();
        assertThat(led.stream()
                        .filter(each -> Collections.frequency(led, each) > 2)
                        .distinct())
                .hasSizeLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"40", "3"})
    void aNodeThatReplacesALostOneTakesItsPlaceInTheSets(int hosts) {
        ClusterShape shape = shape(40, hosts, 160);
        var all = new TreeSet<>(shape.nodes());
        Placement before = place(shape, Placement.NONE, all);
        Placement without = place(shape, before, all.tailSet(all.first(), false));

        assertThat(copysets(place(shape, without, all))).isLessThanOrEqualTo(copysets(before) + 2);
    }

    /** Four shards for each founder is the default. */
    @ParameterizedTest
    @CsvSource({"1, 3, 1", "3, 9, 1", "3, 3, 1", "3, 3, 6", "5, 15, 1", "5, 5, 10", "6, 3, 3", "13, 3, 1", "13, 39, 26"
    })
    void everyNodeLeadsWhenAClusterHasGrownToThreeTimesItsFounders(int founders, int hosts, int addedAtOnce) {
        Placement placement = Placement.NONE;
        for (int nodes = founders; nodes <= 3 * founders; nodes += addedAtOnce) {
            ClusterShape shape = shape(nodes, hosts, 4 * founders);
            Placement before = placement;
            placement = PlacementPolicy.place(
                    shape,
                    before,
                    new TreeSet<>(shape.nodes()),
                    (node, shard) -> before.of(shard).contains(node) ? ShardFiles.CURRENT : ShardFiles.NONE);

            List<NodeId> leaders = PlacementPolicy.leaders(placement.replicas());
            for (NodeId node : shape.nodes()) {
                assertThat(Collections.frequency(leaders, node))
                        .as("%s of %d", node, nodes)
                        .isBetween(shape.shardCount() / nodes, Math.ceilDiv(shape.shardCount(), nodes));
            }
        }
    }

    private static long copysets(Placement placement) {
        return placement.replicas().stream().map(TreeSet::new).distinct().count();
    }

    static Placement place(ClusterShape shape, Placement current, SortedSet<NodeId> eligible) {
        return PlacementPolicy.place(shape, current, eligible, (_, _) -> ShardFiles.NONE);
    }

    static ClusterShape shape(int nodes, int hosts, int shards) {
        return new ClusterShape(
                IntStream.range(0, nodes)
                        .mapToObj(node -> new Peer(new NodeId(node), "host-" + node % hosts, "127.0.0.1", node))
                        .toList(),
                shards);
    }
}
