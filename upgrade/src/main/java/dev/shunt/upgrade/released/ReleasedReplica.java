package dev.shunt.upgrade.released;

import dev.shunt.value.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One shard's base rows at one checkpoint. For one thread; any number of replicas may be open.
 *
 * <p>A table takes three of the shard's spaces. A block's number is never used twice.
 *
 * <pre>
 * directory  0, then 0 and the last key that a block may hold, or 1 -> the block's number, and its counts
 * blocks     block's number                                         -> its rows, packed by column
 * pending    block's number, primary key                            -> the row, or nothing for a deletion
 * </pre>
 */
public final class ReleasedReplica implements AutoCloseable {
    private final OldDatabase database;
    private final int shard;
    private final int shardCount;

    ReleasedReplica(OldDatabase database, int shard, int shardCount) {
        this.database = database;
        this.shard = shard;
        this.shardCount = shardCount;
    }

    /** Rows in the order of their keys. It holds one block in memory, and must be closed before its replica is. */
    public final class TableRows implements AutoCloseable {
        private final ReleasedTable table;
        private final OldDatabase.SpaceScan directory;
        private Iterator<Map.Entry<byte[], byte[]>> block = Collections.emptyIterator();

        private TableRows(ReleasedTable table) throws IOException {
            this.table = table;
            directory = database.scan(~(3 * table.store()), new byte[0]);
        }

        /** Null at the end. It is never a deletion, and has only the slots that there were when it was written. */
        public CommittedTail.RowWrite next() throws IOException {
            while (!block.hasNext()) {
                Map.Entry<byte[], byte[]> listing = directory.next();
                if (listing == null) {
                    return null;
                }
                block = rowsOf(table, listing.getValue()).entrySet().iterator();
            }
            Map.Entry<byte[], byte[]> row = block.next();
            var write = new CommittedTail.RowWrite(table.store(), row.getKey(), row.getValue());
            if (write.shard(shardCount) != shard) {
                throw database.damaged("it has rows of shard " + write.shard(shardCount));
            }
            return write;
        }

        @Override
        public void close() {
            directory.close();
        }
    }

    /** A table that was created after the checkpoint has none. Each part of a file is verified as it is read. */
    public TableRows rows(ReleasedTable table) throws IOException {
        return new TableRows(table);
    }

    /** A hash of these tables' rows, which is the same for all replicas of a shard at one checkpoint. It reads, and so verifies, all. */
    public String digest(List<ReleasedTable> tables) throws IOException {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        for (ReleasedTable table : tables) {
            try (TableRows rows = rows(table)) {
                for (CommittedTail.RowWrite row = rows.next(); row != null; row = rows.next()) {
                    digest.update(CommittedTail.pack(List.of(row)));
                }
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    /** About what a table's rows take on this disk, compressed. */
    public long diskBytes(ReleasedTable table) {
        return database.diskBytes(~(3 * table.store() + 1)) + database.diskBytes(table.store());
    }

    private SortedMap<byte[], byte[]> rowsOf(ReleasedTable table, byte[] listing) throws IOException {
        var input = new ByteReader(listing);
        byte[] number =
                ByteBuffer.allocate(Long.BYTES).putLong(input.readVarLong()).array();
        int count = input.readVarInt();
        boolean hasPending = input.readVarInt() > 0;
        var rows = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
        if (count > 0) {
            byte[] block = database.get(~(3 * table.store() + 1), number)
                    .orElseThrow(() -> database.damaged("a block of the table " + table.name() + " is missing"));
            new OldBlock(block).forEach(table.keySlots(), rows::put);
        }
        if (rows.size() != count) {
            throw database.damaged("a block of the table " + table.name() + " has other rows than its listing says");
        }
        if (hasPending) {
            try (OldDatabase.SpaceScan pending = database.scan(table.store(), number)) {
                for (var change = pending.next(); change != null; change = pending.next()) {
                    rows.put(
                            Arrays.copyOfRange(change.getKey(), Long.BYTES, change.getKey().length), change.getValue());
                }
            }
            rows.values().removeIf(row -> row.length == 0);
        }
        return rows;
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}
