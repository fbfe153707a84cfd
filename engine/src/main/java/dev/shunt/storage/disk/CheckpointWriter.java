package dev.shunt.storage.disk;

import dev.shunt.storage.StorageException;
import dev.shunt.storage.run.Cursor;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes a checkpoint's file: its manifest, then the changes of each layer in ascending order. */
public final class CheckpointWriter implements AutoCloseable {
    private final Path file;
    private final EnvOptions fileOptions = new EnvOptions().setAllowFallocate(false);
    private final SstFileWriter writer;

    public CheckpointWriter(RocksEnvironment environment, Path file) {
        this.file = file;
        this.writer = new SstFileWriter(fileOptions, environment.options());
    }

    public void begin(CheckpointManifest manifest) {
        try {
            writer.open(file.toString());
            writer.put(DiskKeys.manifest(), manifest.encode());
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** Adds the cursor's current entry, and gives its size before compression. */
    public int add(int layer, Cursor entry) {
        byte[] key = DiskKeys.blank(layer, entry.keyLength());
        entry.copyKey(key, DiskKeys.PREFIX_BYTES);
        try {
            if (entry.deleted()) {
                writer.delete(key);
                return key.length;
            }
            byte[] value = entry.value();
            writer.put(key, value);
            return key.length + value.length;
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /** Completes the file and flushes it to the disk. */
    public void finish() {
        try {
            writer.finish();
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private StorageException failure(RocksDBException cause) {
        return new StorageException("Cannot write " + file + ": " + cause.getMessage(), cause, false);
    }

    @Override
    public void close() {
        writer.close();
        fileOptions.close();
    }
}
