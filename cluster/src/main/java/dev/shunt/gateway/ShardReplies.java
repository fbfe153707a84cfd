package dev.shunt.gateway;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** Waits for the leaders of shards. A slow one may keep its link alive for long after others have taken over. */
final class ShardReplies {
    private static final long MILLIS_BETWEEN_LOOKS = 50;

    private ShardReplies() {}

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
