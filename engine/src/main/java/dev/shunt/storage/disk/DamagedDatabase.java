package dev.shunt.storage.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/** A copy of a replica's database that has bad blocks. It is only read, so no compaction meets them. */
public final class DamagedDatabase implements AutoCloseable {
    private final RocksDB database;
    private final CheckpointId checkpoint;

    private DamagedDatabase(RocksDB database, CheckpointId checkpoint) {
        this.database = database;
        this.checkpoint = checkpoint;
    }

    /** Throws if the damage hides which files or which checkpoint it has. */
    public static DamagedDatabase open(RocksEnvironment environment, Path folder) {
        RocksDB database = null;
        try {
            RocksManifest.check(folder);
            database = RocksDB.openReadOnly(environment.options(), folder.toString());
            return new DamagedDatabase(
                    database, ShardDatabase.readManifest(database).id());
        } catch (RocksDBException e) {
            if (database != null) {
                database.close();
            }
            throw new DiskFailures(folder, _ -> {}).of("open", e);
        }
    }

    public CheckpointId checkpoint() {
        return checkpoint;
    }

    /**
     * Writes one checkpoint file with every entry, each range of keys from a copy that can read all of it. Nothing is
     * skipped, as a bad block may hold a key's newest value, or its deletion. So this throws if some key lies within a bad
     * block's range in every copy. The manifest is the first copy's.
     */
    public static void merge(RocksEnvironment environment, List<DamagedDatabase> copies, Path file) {
        try (var fileOptions = new EnvOptions().setAllowFallocate(false);
                var writer = new SstFileWriter(fileOptions, environment.options())) {
            writer.open(file.toString());
            writer.put(
                    DiskKeys.manifest(),
                    ShardDatabase.readManifest(copies.getFirst().database).encode());
            var merge = new Merge(writer);
            for (int turn = 0; !merge.goOnWith(copies.get(turn % copies.size())); turn++) {
                if (merge.failuresHere == copies.size()) {
                    throw new StorageException("Some keys cannot be read in any replica");
                }
            }
            writer.finish();
        } catch (RocksDBException e) {
            throw new StorageException("Cannot write " + file + ": " + e.getMessage(), e, false);
        }
    }

    @Override
    public void close() {
        database.close();
    }

    private static final class Merge {
        private final SstFileWriter writer;
        /** All keys before it have been written. */
        private byte[] next = DiskKeys.start(1);

        private int failuresHere;

        Merge(SstFileWriter writer) {
            this.writer = writer;
        }

        /** Says whether it has reached the end. An iterator stops as soon as any of its files cannot be read. */
        boolean goOnWith(DamagedDatabase copy) throws RocksDBException {
            try (var uncached = new ReadOptions().setFillCache(false);
                    RocksIterator entries = copy.database.newIterator(uncached)) {
                for (entries.seek(next); entries.isValid(); entries.next()) {
                    byte[] key = entries.key();
                    writer.put(key, entries.value());
                    next = Arrays.copyOf(key, key.length + 1);
                    failuresHere = 0;
                }
                return hasEnded(entries);
            }
        }

        private boolean hasEnded(RocksIterator entries) {
            try {
                entries.status();
                return true;
            } catch (RocksDBException _) {
                failuresHere++;
                return false;
            }
        }
    }
}
