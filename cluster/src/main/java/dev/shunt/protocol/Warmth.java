package dev.shunt.protocol;

import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.Map;

/**
 * Which of a node's replicas are not known to be in its memory.
 *
 * @param unread those that it has not read, as they are not due to it or it is still reading
 * @param onDisk those that it has read as far as they fit, and then found partly missing, or too large to stay
 * @param reading whether it leads shards that it had to take unread, and is still bringing them into memory
 * @param missesASecond for the shards that it follows, how many of their leaders' lookups would have to go to its disk
 */
public record Warmth(List<ShardId> unread, List<ShardId> onDisk, boolean reading, Map<ShardId, Long> missesASecond) {
    public static final int LEVEL = 7;

    public static final Warmth ALL_IN_MEMORY = new Warmth(List.of(), List.of(), false, Map.of());
}
