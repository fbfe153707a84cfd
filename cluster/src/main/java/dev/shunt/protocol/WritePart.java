package dev.shunt.protocol;

import dev.shunt.codec.Codec;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * One piece of a transaction, small enough for a log entry. Pieces are sent in order, and the last one commits.
 *
 * @param oldestOpen no transaction of this gateway with a lower sequence number is still being tried
 * @param totalBytes the size of all the pieces, which is reserved when the first is admitted
 */
public record WritePart(
        Id transaction,
        long oldestOpen,
        int index,
        long totalBytes,
        ChangeBlock changes,
        Optional<Conditions> commitIf) {
    /** {@code gateway} is drawn at random each time a node starts. */
    public record Id(long gateway, long sequence) {}

    /**
     * @param tables a {@link #fingerprint} of each table definition that the rows were checked against
     * @param load the rows, if they are in files and not in the pieces
     * @param oldest for each table with a retention that gets rows
     */
    public record Conditions(
            long[] tables,
            KeysRead reads,
            Optional<SourceOffset> sourceOffset,
            Optional<LoadManifest> load,
            Deletions deletions,
            @Since(6) Optional<List<Oldest>> oldest) {
        public Conditions(
                long[] tables,
                KeysRead reads,
                Optional<SourceOffset> sourceOffset,
                Optional<LoadManifest> load,
                Deletions deletions) {
            this(tables, reads, sourceOffset, load, deletions, Optional.empty());
        }

        public Conditions(
                long[] tables, KeysRead reads, Optional<SourceOffset> sourceOffset, Optional<LoadManifest> load) {
            this(tables, reads, sourceOffset, load, Deletions.NONE);
        }

        public Conditions(long[] tables, KeysRead reads) {
            this(tables, reads, Optional.empty(), Optional.empty());
        }
    }

    /** The position of the earliest time among the rows that a transaction writes to a table. It must not be behind the frontier of expiry. */
    public record Oldest(String table, int store, long position) {}

    /** A collision can only refuse a write that could have been let in. */
    public static long keyHash(StoreId table, byte[] key) {
        return keyHash(table.number(), Partitioner.hash(key, key.length));
    }

    static long keyHash(int table, long hashOfKey) {
        return hashOfKey + table * 0x9E3779B97F4A7C15L;
    }

    public static long fingerprint(Catalog.Writable table) {
        byte[] definition = Codec.encode(table);
        return Partitioner.hash(definition, definition.length);
    }

    public Optional<LoadManifest> load() {
        return commitIf.flatMap(Conditions::load);
    }

    /** For a part that commits a load. */
    public WritePart with(LoadManifest load) {
        return new WritePart(
                transaction,
                oldestOpen,
                index,
                totalBytes,
                changes,
                commitIf.map(own -> new Conditions(
                        own.tables, own.reads, own.sourceOffset, Optional.of(load), own.deletions, own.oldest)));
    }

    public Optional<Deletions> deletions() {
        return commitIf.map(Conditions::deletions);
    }

    public int size() {
        return changes.bytes().length
                + deletions()
                        .map(all -> Long.BYTES
                                * (all.keys().hashCount() + 2 * all.counted().hashes().length))
                        .orElse(0)
                + load().map(load -> (int) load.files().count() * LoadFile.RECORD_BYTES
                                + Long.BYTES * load.keys().hashCount())
                        .orElse(0)
                + commitIf.map(conditions -> 2 * Long.BYTES * conditions.reads().hashes().length)
                        .orElse(0);
    }
}
