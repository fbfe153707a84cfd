package dev.shunt.security;

import java.time.Duration;

/** Where a node learns who the users are. */
public interface UserSource {
    /**
     * The users as they were at most {@code age} ago, or the last that this node knew if it is cut off. May block for a
     * moment, and throws CLUSTER_UNAVAILABLE if it has never known any.
     */
    Users noOlderThan(Duration age);

    /** Waits until a coordinator has told the users at most {@code age} ago, or throws CLUSTER_UNAVAILABLE. */
    default void confirm(Duration age, Duration patience) {}

    /** The newest that this node or any that answers remembers, for when there is no coordinator to ask. May block, and throws if too few remember any. */
    default Users newestAmongNodes() {
        return noOlderThan(Duration.ZERO);
    }
}
