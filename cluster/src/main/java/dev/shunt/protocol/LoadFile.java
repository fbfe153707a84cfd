package dev.shunt.protocol;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.zip.CRC32C;

/** What the log knows of one file of a load: a {@link ChangeBlock} for some shards, flushed on {@code holders}. */
public record LoadFile(Name name, int rows, int bytes, int checksum, List<ShardId> shards, List<NodeId> holders) {
    /** About what one of these takes in the log. */
    public static final int RECORD_BYTES = 128;

    /** A load's files are numbered in the order in which they are applied. */
    public record Name(long load, int number) {}

    /** A file that nobody holds yet. */
    public static LoadFile of(Name name, ChangeBlock changes, List<ShardId> shards) {
        return new LoadFile(
                name, changes.rows(), changes.bytes().length, checksumOf(changes.bytes()), shards, List.of());
    }

    public boolean matches(byte[] contents) {
        return contents.length == bytes && checksumOf(contents) == checksum;
    }

    public LoadFile heldBy(List<NodeId> nodes) {
        return new LoadFile(name, rows, bytes, checksum, shards, nodes);
    }

    public boolean isDurableIn(ClusterShape shape) {
        return shape.isDurable(holders.stream().filter(shape.nodes()::contains).toList());
    }

    private static int checksumOf(byte[] contents) {
        var checksum = new CRC32C();
        checksum.update(contents);
        return (int) checksum.getValue();
    }
}
