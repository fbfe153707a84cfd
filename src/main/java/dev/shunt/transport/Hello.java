package dev.shunt.transport;

import dev.shunt.topology.NodeId;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/** The first message on a connection. Its version comes first, so that any release can read that much. */
record Hello(UUID cluster, NodeId from, NodeId to) {
    static final int VERSION = 1;
    private static final int BYTES = 28;

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putInt(VERSION)
                .putInt(from.number())
                .putInt(to.number())
                .putLong(cluster.getMostSignificantBits())
                .putLong(cluster.getLeastSignificantBits())
                .array();
    }

    /** Empty if it is of another version. */
    static Optional<Hello> read(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (bytes.length != BYTES || input.getInt() != VERSION) {
            return Optional.empty();
        }
        var from = new NodeId(input.getInt());
        var to = new NodeId(input.getInt());
        return Optional.of(new Hello(new UUID(input.getLong(), input.getLong()), from, to));
    }
}
