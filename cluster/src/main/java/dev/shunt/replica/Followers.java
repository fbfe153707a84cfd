package dev.shunt.replica;

import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The nodes to which a shard's leader sends a checkpoint.
 *
 * @param sufficient those of which any one, together with the leader, makes it durable
 */
public record Followers(SortedSet<NodeId> all, SortedSet<NodeId> sufficient) {
    /** Followers that are well finish within this of each other, so nearly every checkpoint has all its copies. */
    public static final Duration GRACE = Duration.ofMillis(400);

    /**
     * Completes when all have answered, or the grace after a sufficient one has said yes.
     *
     * @param replies whether each follower holds it; none may fail
     * @param afterGrace runs a task once the {@link #GRACE} has passed
     */
    public CompletableFuture<Void> awaitEnough(
            Map<NodeId, CompletableFuture<Boolean>> replies, Consumer<Runnable> afterGrace) {
        CompletableFuture<Void> waited =
                CompletableFuture.allOf(replies.values().toArray(CompletableFuture[]::new));
        for (NodeId follower : sufficient) {
            var _ = replies.get(follower).thenAccept(holds -> {
                if (holds && !waited.isDone()) {
                    afterGrace.accept(() -> waited.complete(null));
                }
            });
        }
        return waited;
    }

    /** Those that have said yes so far. */
    public static SortedSet<NodeId> holders(Map<NodeId, CompletableFuture<Boolean>> replies) {
        var holders = new TreeSet<>(replies.keySet());
        holders.removeIf(follower -> !replies.get(follower).getNow(false));
        return holders;
    }
}
