package dev.shunt.protocol;

import dev.shunt.topology.ShardId;
import java.util.List;

/**
 * Which of a node's replicas are not known to be in its memory.
 *
 * @param unread those that it has not read, as they are not due to it or it is still reading
 * @param onDisk those that it has read as far as they fit, and then found partly missing, or too large to stay
 */
public record Warmth(List<ShardId> unread, List<ShardId> onDisk) {
    public static final int LEVEL = 7;

    public static final Warmth ALL_IN_MEMORY = new Warmth(List.of(), List.of());
}
