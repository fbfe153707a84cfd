package dev.shunt.referee;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;

/** One client's connection, which moves {@code stride} nodes on after any error. */
final class Link {
    private final Cluster cluster;
    private final int stride;
    private final int timeoutSeconds;
    private int node;
    private Connection connection;

    Link(Cluster cluster, int node, int stride, int timeoutSeconds) {
        this.cluster = cluster;
        this.node = node;
        this.stride = stride;
        this.timeoutSeconds = timeoutSeconds;
    }

    /** Null if this node does not answer; call again. */
    Connection tryConnect() {
        try {
            if (connection == null) connection = cluster.connect(node, timeoutSeconds);
        } catch (SQLException e) {
            moveOn();
        }
        return connection;
    }

    void moveOn() {
        try {
            if (connection != null) connection.abort(Runnable::run);
        } catch (SQLException e) {
            // It is being discarded anyway.
        }
        connection = null;
        node += stride;
        LockSupport.parkNanos(50_000_000);
    }
}
