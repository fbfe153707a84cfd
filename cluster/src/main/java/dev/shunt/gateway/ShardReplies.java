package dev.shunt.gateway;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;

/** Waits for the leaders of shards. A slow one may keep its link alive for long after others have taken over. */
final class ShardReplies {
    private static final long MILLIS_BETWEEN_LOOKS = 50;

    private static final long MILLIS_OF_PATIENCE = 2_000;

    private ShardReplies() {}

    /**
     * A transaction cannot be run again for its client, so it stays with a relieved node that still
     * answers, until it has waited two seconds in all.
     */
    static Predicate<NodeId> withPatience(Predicate<NodeId> isRelieved) {
        var waited = new AtomicLong();
        return node -> waited.addAndGet(MILLIS_BETWEEN_LOOKS) >= MILLIS_OF_PATIENCE && isRelieved.test(node);
    }

    /**
     * Gives the patience for each scan of a snapshot, by the nodes that it asks. Only those that begin on a relieved node share one: a
     * scan that took long while all was well says nothing of a node that is relieved later.
     */
    static Function<Collection<NodeId>, Predicate<NodeId>> patienceOfScans(Predicate<NodeId> isRelieved) {
        Predicate<NodeId> shared = withPatience(isRelieved);
        return nodes -> nodes.stream().anyMatch(isRelieved) ? shared : withPatience(isRelieved);
    }

    /** @throws ExecutionException also once the node is {@linkplain Pins#isRelieved relieved} */
    static <T> T await(NodeId node, Future<T> reply, Predicate<NodeId> isRelieved)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                return reply.get(MILLIS_BETWEEN_LOOKS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                if (isRelieved.test(node)) {
                    throw new ExecutionException(new IOException("it is slow or silent, and its shards have moved"));
                }
            }
        }
    }
}
