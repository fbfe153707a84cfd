package dev.shunt.storage.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/** A copy of a replica's database that has bad blocks. It is only read, so no compaction meets them. */
public final class DamagedDatabase implements AutoCloseable {
    private final Options options;
    private final RocksDB database;
    private final CheckpointManifest manifest;
    /** Files that may have newer entries for keys up to this one are left out. It is empty if none is. */
    private final byte[] unknownUpTo;

    private DamagedDatabase(Options options, RocksDB database, CheckpointManifest manifest, byte[] unknownUpTo) {
        this.unknownUpTo = unknownUpTo;
        this.options = options;
        this.database = database;
        this.manifest = manifest;
    }

    /**
     * Changes the folder. Throws if the damage hides which files or which checkpoint it has. A list whose files are all there
     * goes first, as the others may only be out of date.
     */
    public static DamagedDatabase open(RocksEnvironment environment, Path folder) throws IOException {
        var spares = new SpareManifests(folder);
        List<SpareManifests.FileList> lists = spares.lists();
        String failure = "it has no list of its files";
        for (boolean needsAllFiles : List.of(true, false)) {
            for (SpareManifests.FileList list : lists) {
                spares.use(list);
                try {
                    return open(new Options(environment.options()).setParanoidChecks(needsAllFiles), folder, spares);
                } catch (RocksDBException e) {
                    failure = e.getMessage();
                }
            }
        }
        throw new StorageException("Cannot open " + folder + ": " + failure, null, true);
    }

    /**
     * A file that cannot be opened fails each read of its range of keys. In level 0 it fails all scans, so there it is left
     * out, and its range is remembered.
     */
    private static DamagedDatabase open(Options options, Path folder, SpareManifests spares)
            throws RocksDBException, IOException {
        RocksDB database = null;
        try {
            RocksManifest.check(folder);
            database = RocksDB.openReadOnly(options, folder.toString());
            CheckpointManifest manifest = manifestOf(database, spares);
            List<LiveFileMetaData> files = database.getLiveFilesMetaData();
            List<LiveFileMetaData> lost = files.stream()
                    .filter(file -> file.level() == 0 && !opens(options, Path.of(file.path(), file.fileName())))
                    .toList();
            if (!lost.isEmpty()) {
                database.close();
                for (LiveFileMetaData file : lost) {
                    RocksManifest.dropFromLevelZero(
                            folder, Long.parseLong(file.fileName().replaceAll("\\D", "")));
                }
                database = RocksDB.openReadOnly(options, folder.toString());
                if (database.getLiveFilesMetaData().size() != files.size() - lost.size()) {
                    throw new RocksDBException("a file that is lost cannot be left out");
                }
            }
            byte[] unknownUpTo = lost.stream()
                    .map(LiveFileMetaData::largestKey)
                    .max(Arrays::compareUnsigned)
                    .orElse(new byte[0]);
            return new DamagedDatabase(options, database, manifest, unknownUpTo);
        } catch (RocksDBException | IOException | RuntimeException e) {
            if (database != null) {
                database.close();
            }
            options.close();
            throw e;
        }
    }

    private static boolean opens(Options options, Path file) {
        try (var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            return true;
        } catch (RocksDBException _) {
            return false;
        }
    }

    private static CheckpointManifest manifestOf(RocksDB database, SpareManifests spares)
            throws RocksDBException, IOException {
        try {
            return ShardDatabase.readManifest(database);
        } catch (RocksDBException e) {
            return spares.checkpointAt(database.getLatestSequenceNumber()).orElseThrow(() -> e);
        }
    }

    public CheckpointId checkpoint() {
        return manifest.id();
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
            writer.put(DiskKeys.manifest(), copies.getFirst().manifest.encode());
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
        options.close();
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
            if (Arrays.compareUnsigned(next, copy.unknownUpTo) <= 0) {
                failuresHere++;
                return false;
            }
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
