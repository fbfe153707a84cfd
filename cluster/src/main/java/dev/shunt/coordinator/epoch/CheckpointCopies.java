package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.replica.Followers;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Chooses the nodes to which a generation's leaders send their checkpoints. */
record CheckpointCopies(LeaderTerm term, Roster roster, List<NodeId> leaders) {
    boolean canBeDurable() {
        SortedSet<NodeId> usable = roster.usable();
        return !roster.lacksNodesForThirdCopies()
                && term.shape().shards().stream()
                        .allMatch(shard -> term.shape().isDurable(roster.holders(shard, copies(shard, usable))));
    }

    Map<ShardId, Followers> followers(NodeId leader, SortedSet<NodeId> usable) {
        var followers = new TreeMap<ShardId, Followers>();
        for (ShardId shard : term.shape().shards()) {
            if (leaders.get(shard.number()).equals(leader)) {
                followers.put(shard, followersOf(shard, leader, usable));
            }
        }
        return followers;
    }

    /** A slow node is sent nothing unless its copy is needed. It fetches what it lacks at its own pace. */
    private Followers followersOf(ShardId shard, NodeId leader, SortedSet<NodeId> usable) {
        SortedSet<NodeId> all = copies(shard, usable);
        all.remove(leader);
        var sufficient = new TreeSet<>(all);
        sufficient.removeIf(follower -> !term.shape().isDurable(List.of(leader, follower)));
        if (roster.holders(shard, sufficient).stream().anyMatch(follower -> !roster.isSlow(follower))) {
            all.removeIf(roster::isSlow);
            sufficient.removeIf(roster::isSlow);
        }
        // A cluster on two hosts may go on with one, but waits for the other for as long as that is there.
        var elsewhere = new TreeSet<>(sufficient);
        elsewhere.removeIf(follower -> term.shape().hostCount(List.of(leader, follower)) == 1);
        List<NodeId> spares = sparesOf(shard, leader, all, usable);
        return new Followers(
                all,
                roster.holders(shard, elsewhere).isEmpty() ? sufficient : elsewhere,
                spares.stream().findFirst(),
                Optional.of(spares)
                        .filter(_ -> term.shape().outlivesTwoDisks())
                        .map(first -> withAllOthers(first, leader, usable)));
    }

    /** Rather a slow node than none, and one that is away may come back. */
    private List<NodeId> withAllOthers(List<NodeId> first, NodeId leader, SortedSet<NodeId> usable) {
        return Stream.of(first, usable, term.shape().staying())
                .<NodeId>flatMap(Collection::stream)
                .distinct()
                .filter(node -> !node.equals(leader))
                .toList();
    }

    /** Each shard tries the nodes in another order, so that those of an absent node fall to many. */
    private List<NodeId> sparesOf(ShardId shard, NodeId leader, SortedSet<NodeId> followers, SortedSet<NodeId> usable) {
        var others = new TreeSet<>(followers);
        others.add(leader);
        var candidates = new ArrayList<>(term.shape().staying());
        candidates.removeIf(node ->
                !usable.contains(node) || others.contains(node) || roster.isSlow(node) || roster.isStopping(node));
        Collections.rotate(candidates, shard.number());
        return candidates.stream()
                .sorted(Comparator.<NodeId>comparingLong(node -> term.shape().neighbours(node, others))
                        .thenComparing(node -> !roster.hasFilesOf(node, shard)))
                .toList();
    }

    /** A replica that is being moved stays up to date in its old place until the new ones have caught up. */
    private SortedSet<NodeId> copies(ShardId shard, SortedSet<NodeId> usable) {
        var copies = new TreeSet<>(term.state().placement().of(shard));
        copies.retainAll(usable);
        if (roster.holders(shard, copies).size() < term.shape().replicaCount()
                && !term.state().checkpoint().id().equals(CheckpointId.ORIGIN)) {
            copies.addAll(roster.holders(shard, usable));
        }
        copies.add(leaders.get(shard.number()));
        return copies;
    }
}
