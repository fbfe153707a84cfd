package dev.shunt.storage.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.rocksdb.Checkpoint;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** One replica's RocksDB. One thread uses it at a time, while any may read its {@linkplain #version versions}. */
public final class ShardDatabase implements AutoCloseable {
    private final RocksDB database;
    private final DiskFailures failures;
    private final Reclaimer reclaimer;
    private final SpareManifests spares;
    private final Set<DiskVersion> versions = ConcurrentHashMap.newKeySet();
    private CheckpointManifest manifest;

    private ShardDatabase(RocksDB database, DiskFailures failures, CheckpointManifest manifest, Path folder) {
        this.database = database;
        this.failures = failures;
        this.manifest = manifest;
        this.reclaimer = new Reclaimer(database, failures, this::hasVersionBefore);
        spares = new SpareManifests(folder);
        spares.keep(manifest, database.getLatestSequenceNumber());
    }

    /** Makes an empty database. It is a separate step, so that one that lost its files never opens as empty. */
    public static void create(RocksEnvironment environment, Path folder) {
        try (Options options = new Options(environment.options()).setCreateIfMissing(true)) {
            RocksDB.open(options, folder.toString()).closeE();
        } catch (RocksDBException e) {
            throw new StorageException("Cannot create " + folder + ": " + e.getMessage(), e, false);
        }
    }

    /** {@code onDamage} hears of all damage, on whichever thread finds it, and must not block. */
    public static ShardDatabase open(RocksEnvironment environment, Path folder, Consumer<StorageException> onDamage) {
        DiskFailures failures = new DiskFailures(folder, onDamage);
        RocksDB database;
        try {
            RocksManifest.check(folder);
            database = RocksDB.open(environment.options(), folder.toString());
        } catch (RocksDBException e) {
            throw failures.of("open", e);
        }
        try {
            return new ShardDatabase(database, failures, readManifest(database), folder);
        } catch (RocksDBException e) {
            database.close();
            throw failures.of("read", e);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    static CheckpointManifest readManifest(RocksDB database) throws RocksDBException {
        byte[] bytes = database.get(DiskKeys.manifest());
        return bytes == null ? CheckpointManifest.EMPTY : CheckpointManifest.decode(bytes);
    }

    public CheckpointId checkpoint() {
        return manifest.id();
    }

    /** The present contents. The caller is their first holder. */
    public DiskVersion version() {
        DiskVersion version = new DiskVersion(database, manifest, failures, versions::remove);
        versions.add(version);
        return version;
    }

    /** Atomically and durably takes over the file of a checkpoint whose parent is the present one. */
    public void ingest(Path file) {
        try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            options.setMoveFiles(true).setWriteGlobalSeqno(false);
            database.ingestExternalFile(List.of(file.toString()), options);
        } catch (RocksDBException e) {
            throw failures.of("add " + file.getFileName() + " to", e);
        }
        CheckpointManifest before = manifest;
        try {
            manifest = readManifest(database);
        } catch (RocksDBException e) {
            // The contents have moved on, and would otherwise pass for the checkpoint before.
            throw failures.damage("read", e);
        }
        versions.forEach(DiskVersion::stopKeepingIterators);
        reclaimer.afterIngest(before, manifest);
        spares.keep(manifest, database.getLatestSequenceNumber());
    }

    private boolean hasVersionBefore(long checkpoint) {
        return versions.stream().anyMatch(version -> version.manifest().id().number() < checkpoint);
    }

    /** Makes a copy in a new folder on the same file system, mostly of hard links. */
    public void export(Path folder) {
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(folder.toString());
        } catch (RocksDBException e) {
            throw failures.of("export", e);
        }
    }

    /** Reads all entries. It is the same for all replicas at one checkpoint, however they have compacted. */
    public String digest() {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        digest.update(manifest.encode());
        DiskVersion version = version();
        try {
            for (int layer : manifest.layout().layers()) {
                try (Cursor entries = version.cursor(layer, KeyRange.ALL)) {
                    while (entries.next()) {
                        digest.update(ByteBuffer.allocate(3 * Integer.BYTES)
                                .putInt(layer)
                                .putInt(entries.keyLength())
                                .putInt(entries.valueLength())
                                .array());
                        digest.update(entries.key());
                        digest.update(entries.value());
                    }
                }
            }
        } finally {
            version.release();
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    public boolean isEmpty() {
        DiskVersion version = version();
        try {
            return manifest.layout().layers().stream().noneMatch(layer -> {
                try (Cursor entries = version.cursor(layer, KeyRange.ALL)) {
                    return entries.next();
                }
            });
        } finally {
            version.release();
        }
    }

    /** Reads every block, and fails if one is damaged. */
    public void verify() {
        try {
            database.verifyChecksum();
        } catch (RocksDBException e) {
            throw failures.of("verify", e);
        }
    }

    /** The files that hold its rows just now. */
    public List<Path> files() {
        return database.getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.path(), file.fileName()))
                .toList();
    }

    /** Whether every block of one of the {@link #files} can be read. Any thread may ask. */
    public static boolean isSound(RocksEnvironment environment, Path file) {
        try (SstFileReader reader = new SstFileReader(environment.options())) {
            reader.open(file.toString());
            reader.verifyChecksum();
            return true;
        } catch (RocksDBException _) {
            return false;
        }
    }

    /** Ends all versions too, whoever holds them. */
    @Override
    public void close() {
        versions.forEach(DiskVersion::end);
        reclaimer.close();
        database.close();
    }
}
