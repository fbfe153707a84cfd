package dev.shunt.replica;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What the system's cache holds of this node's replicas. The files with the most lookups for their size get their room first.
 * No method blocks, and cancelling a result ends its reading. See journal/landing-warm.md.
 */
public interface ShardCache {
    /** Of the files of the replica's checkpoints. */
    long bytesOf(ShardId shard);

    /**
     * Reads as much of these replicas as fits into memory, and says whether they are then there to stay.
     *
     * @param sharing all the shards that need the memory, with these
     */
    CompletableFuture<Boolean> prepare(Set<ShardId> shards, Set<ShardId> sharing);

    /** The same for shards that are led already. Their lookups go first, and each brings its neighbourhood along. */
    CompletableFuture<Boolean> takeOver(Set<ShardId> shards, Set<ShardId> sharing);

    /**
     * Slowly reads what these shards' leaders use of them, as far as there is room to spare. Gives the bytes that it read.
     *
     * @param led those that come first
     */
    CompletableFuture<Long> keepWarm(Set<ShardId> shards, Set<ShardId> led);

    /** Asks these shards' leaders which files they use. One that does not answer is taken to go on as before. */
    CompletableFuture<Void> learnFrom(Map<ShardId, NodeId> leaders);

    /** How many lookups a second would go to the disk for each, if this node had to lead it now. */
    CompletableFuture<Map<ShardId, Long>> missesASecond(Set<ShardId> shards);
}
