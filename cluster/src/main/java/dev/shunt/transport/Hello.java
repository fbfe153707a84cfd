package dev.shunt.transport;

import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;

/** The first message on a connection. Its formats come first, so that any release can read that much. */
record Hello(UUID cluster, NodeId from, NodeId to) {
    private static final int BYTES = 28;

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putShort((short) Format.WIRE.version())
                .putShort((short) Format.DISK.version())
                .putInt(from.number())
                .putInt(to.number())
                .putLong(cluster.getMostSignificantBits())
                .putLong(cluster.getLeastSignificantBits())
                .array();
    }

    /** Why the bytes cannot be read, if they cannot. Nodes send each other entries and files, so both formats count. */
    static Optional<String> refusal(byte[] bytes) {
        Optional<String> malformed = Optional.of("the caller does not greet as a node does");
        if (bytes.length < 2 * Short.BYTES) {
            return malformed;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return Format.WIRE
                .refusal("the caller", input.getShort())
                .or(() -> Format.DISK.refusal("the caller", input.getShort()))
                .or(() -> malformed.filter(_ -> bytes.length != BYTES));
    }

    /** For bytes that have no {@link #refusal}. */
    static Hello read(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes).position(2 * Short.BYTES);
        var from = new NodeId(input.getInt());
        var to = new NodeId(input.getInt());
        return new Hello(new UUID(input.getLong(), input.getLong()), from, to);
    }
}
