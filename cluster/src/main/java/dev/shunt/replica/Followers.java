package dev.shunt.replica;

import dev.shunt.topology.NodeId;
import dev.shunt.value.Since;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;

/**
 * The nodes to which a shard's leader sends a checkpoint.
 *
 * @param sufficient those of which any one, together with the leader, makes it durable
 * @param spare a node without a replica, which keeps the third copy of the new files if no follower does
 * @param thirdCopyOn present if two copies will not do: the nodes to ask in turn, until one more has the new files
 */
public record Followers(
        SortedSet<NodeId> all,
        SortedSet<NodeId> sufficient,
        Optional<NodeId> spare,
        @Since(5) Optional<List<NodeId>> thirdCopyOn) {
    /** Followers that are well finish within this of each other, so nearly every checkpoint has all its copies. */
    public static final Duration GRACE = Duration.ofMillis(400);

    public Followers(SortedSet<NodeId> all, SortedSet<NodeId> sufficient) {
        this(all, sufficient, Optional.empty());
    }

    public Followers(SortedSet<NodeId> all, SortedSet<NodeId> sufficient, Optional<NodeId> spare) {
        this(all, sufficient, spare, Optional.empty());
    }

    /** For files that go ahead. Whoever takes the third copy of their checkpoint fetches those that it lacks. */
    Followers withoutInsisting() {
        return new Followers(all, sufficient, spare);
    }
}
