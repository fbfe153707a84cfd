package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.UnreadableFolderException.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.rocksdb.CompactionStyle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/**
 * A replica's RocksDB at one checkpoint, as numbered spaces of keys and values.
 *
 * <p>A key on disk is a layer's number and then the key. Layer 0 has only the manifest, which names the checkpoint and each space's
 * layers: its overlays from the top down, and then its base. An overlay stores a deletion as an empty value, and every other
 * value behind one extra byte.
 */
final class OldDatabase implements AutoCloseable {
    private static final Pattern DATABASE = Pattern.compile("db-(\\d{1,18})");
    private static final Pattern STAGED =
            Pattern.compile("g(\\d{1,18})n(\\d{1,18})-after-g(\\d{1,18})n(\\d{1,18})-(\\p{XDigit}{8})\\.staged");
    private static final Pattern TABLE_FILE = Pattern.compile("\\d+\\.sst");
    private static final Pattern FILE_LIST = Pattern.compile("CURRENT|MANIFEST-\\d+");
    private static final Pattern ANY_FILE = Pattern.compile(".*");

    /** RocksDB would otherwise keep every file open, with its index in memory. */
    private static final int MOST_OPEN_FILES = 64;

    /** The old files, which failures name. */
    private final Path source;

    private final Options options = new Options()
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setDisableAutoCompactions(true)
            .setAllowFAllocate(false)
            .setMaxOpenFiles(MOST_OPEN_FILES);
    private final ReadOptions reads = new ReadOptions().setVerifyChecksums(true);
    private final Map<Integer, List<Integer>> layers = new HashMap<>();
    private CheckpointName checkpoint = CheckpointName.ORIGIN;

    /** Null while there is none. */
    private RocksDB database;

    private Optional<Path> copy = Optional.empty();

    private OldDatabase(Path source) {
        this.source = source;
    }

    static OldDatabase open(Path replica, CheckpointName wanted, Path scratch) throws IOException {
        NativeLibraryLoader.getInstance()
                .loadLibrary(Files.createDirectories(scratch).toAbsolutePath().toString());
        RocksDB.loadLibrary();
        // One that replaces another gets a higher number.
        Optional<Path> newest = OldFiles.list(replica, DATABASE).entrySet().stream()
                .max(Comparator.comparingLong(
                        found -> Long.parseLong(found.getValue().group(1))))
                .map(Map.Entry::getKey);
        var opened = new OldDatabase(newest.orElse(replica));
        try {
            opened.reach(replica, newest.isPresent(), wanted, scratch);
            return opened;
        } catch (IOException | RuntimeException e) {
            opened.close();
            throw e;
        }
    }

    private void reach(Path replica, boolean exists, CheckpointName wanted, Path scratch) throws IOException {
        try {
            if (exists) {
                OldFileList.verify(source);
                database = RocksDB.openReadOnly(options, source.toString());
                readManifest();
            }
            List<Path> staged = stagedFilesTo(wanted, replica);
            if (!staged.isEmpty()) {
                ingestInto(Files.createTempDirectory(scratch, "replica-"), staged);
            }
        } catch (RocksDBException e) {
            throw failure(e);
        }
        if (!checkpoint.equals(wanted)) {
            throw damaged("its staged files lead to " + checkpoint + ", and not to " + wanted);
        }
    }

    /** A checkpoint counted once its file was staged, so the database may be several behind the log. */
    private List<Path> stagedFilesTo(CheckpointName wanted, Path replica) throws IOException {
        var byName = new HashMap<CheckpointName, Map.Entry<Path, Matcher>>();
        OldFiles.list(replica, STAGED).entrySet().forEach(file -> byName.put(nameAt(file.getValue(), 1), file));
        var files = new ArrayList<Path>();
        for (CheckpointName step = wanted; !step.equals(checkpoint); ) {
            Map.Entry<Path, Matcher> file = byName.remove(step);
            if (file == null) {
                throw new UnreadableFolderException(
                        wanted.precedes(checkpoint) ? Reason.AHEAD : Reason.NOT_HELD,
                        replica,
                        "is at checkpoint %d of generation %d, and does not hold checkpoint %d of generation %d"
                                .formatted(
                                        checkpoint.number(),
                                        checkpoint.generation(),
                                        wanted.number(),
                                        wanted.generation()),
                        null);
            }
            try (InputStream input = Files.newInputStream(file.getKey())) {
                if (OldFiles.checksum(input)
                        != Integer.parseUnsignedInt(file.getValue().group(5), 16)) {
                    throw UnreadableFolderException.damaged(file.getKey(), "it fails its checksum");
                }
            }
            files.addFirst(file.getKey());
            step = nameAt(file.getValue(), 3);
        }
        return files;
    }

    private static CheckpointName nameAt(Matcher file, int group) {
        return new CheckpointName(Long.parseLong(file.group(group)), Long.parseLong(file.group(group + 1)));
    }

    /**
     * RocksJava shows no deletions in a file that stands alone, so only a database can apply one. This one has copies of the staged
     * files, and symbolic links to the old ones, which RocksDB never opens for writing.
     */
    private void ingestInto(Path folder, List<Path> staged) throws IOException, RocksDBException {
        copy = Optional.of(folder);
        for (Path file : OldFiles.list(source, FILE_LIST).keySet()) {
            Files.copy(file, folder.resolve(file.getFileName()));
        }
        for (Path file : OldFiles.list(source, TABLE_FILE).keySet()) {
            Files.createSymbolicLink(folder.resolve(file.getFileName()), file.toAbsolutePath());
        }
        closeDatabase();
        database = RocksDB.open(options.setCreateIfMissing(true), folder.toString());
        try (var ingestion = new IngestExternalFileOptions()) {
            for (Path file : staged) {
                database.ingestExternalFile(
                        List.of(file.toString()), ingestion.setMoveFiles(false).setWriteGlobalSeqno(false));
            }
        }
        readManifest();
    }

    private void readManifest() throws RocksDBException, IOException {
        byte[] manifest = database.get(reads, keyIn(0, new byte[0]));
        if (manifest == null) {
            return;
        }
        ByteBuffer input = ByteBuffer.wrap(manifest);
        if (input.getInt() != ReleasedFolder.FORMAT) {
            throw new UnreadableFolderException(Reason.OTHER_FORMAT, source, "is not in disk format 5", null);
        }
        checkpoint = new CheckpointName(input.getLong(), input.getLong());
        int _ = input.getInt(); // The next free layer.
        layers.clear();
        for (int spaces = input.getInt(); spaces > 0; spaces--) {
            layers.put(
                    input.getInt(),
                    IntStream.generate(input::getInt)
                            .limit(input.getInt())
                            .boxed()
                            .toList());
        }
    }

    Optional<byte[]> get(int space, byte[] key) throws IOException {
        List<Integer> chain = layers.getOrDefault(space, List.of());
        try {
            for (int level = 0; level < chain.size(); level++) {
                byte[] stored = database.get(reads, keyIn(chain.get(level), key));
                if (stored != null) {
                    return valueOf(stored, level, chain.size());
                }
            }
            return Optional.empty();
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private static Optional<byte[]> valueOf(byte[] stored, int level, int levels) {
        if (level == levels - 1) {
            return Optional.of(stored);
        }
        return stored.length == 0 ? Optional.empty() : Optional.of(Arrays.copyOfRange(stored, 1, stored.length));
    }

    /** The entries whose keys start with the prefix. A space that the checkpoint lacks has none. */
    SpaceScan scan(int space, byte[] prefix) throws IOException {
        var scan = new SpaceScan();
        try {
            for (int layer : layers.getOrDefault(space, List.of())) {
                scan.add(keyIn(layer, prefix));
            }
            return scan;
        } catch (IOException e) {
            scan.close();
            throw e;
        }
    }

    /** Merges the layers of a space, in the order of the keys. */
    final class SpaceScan implements AutoCloseable {
        private final List<RocksIterator> iterators = new ArrayList<>();
        private final List<byte[]> prefixes = new ArrayList<>();

        /** The key that each iterator is at, or null at its end. */
        private final List<byte[]> keys = new ArrayList<>();

        private void add(byte[] prefix) throws IOException {
            iterators.add(database.newIterator(reads));
            prefixes.add(prefix);
            iterators.getLast().seek(prefix);
            keys.add(keyAt(keys.size()));
        }

        private byte[] keyAt(int level) throws IOException {
            RocksIterator iterator = iterators.get(level);
            if (!iterator.isValid()) {
                try {
                    // An iterator that met a bad block looks as if it had reached the end.
                    iterator.status();
                    return null;
                } catch (RocksDBException e) {
                    throw failure(e);
                }
            }
            byte[] key = iterator.key();
            byte[] prefix = prefixes.get(level);
            return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
                    ? Arrays.copyOfRange(key, Integer.BYTES, key.length)
                    : null;
        }

        /** Null at the end. */
        Map.Entry<byte[], byte[]> next() throws IOException {
            while (keys.stream().anyMatch(Objects::nonNull)) {
                byte[] least = Collections.min(keys, Comparator.nullsLast(Arrays::compareUnsigned));
                Optional<byte[]> value = Optional.empty();
                for (int level = keys.size() - 1; level >= 0; level--) {
                    if (Arrays.equals(keys.get(level), least)) {
                        value = valueOf(iterators.get(level).value(), level, keys.size());
                        iterators.get(level).next();
                        keys.set(level, keyAt(level));
                    }
                }
                if (value.isPresent()) {
                    return Map.entry(least, value.get());
                }
            }
            return null;
        }

        @Override
        public void close() {
            iterators.forEach(RocksIterator::close);
        }
    }

    long diskBytes(int space) {
        long bytes = 0;
        for (int layer : layers.getOrDefault(space, List.of())) {
            try (var from = new Slice(keyIn(layer, new byte[0]));
                    var until = new Slice(keyIn(layer + 1, new byte[0]))) {
                bytes += database.getApproximateSizes(
                                List.of(new Range(from, until)), SizeApproximationFlag.INCLUDE_FILES)[0];
            }
        }
        return bytes;
    }

    private static byte[] keyIn(int layer, byte[] key) {
        return ByteBuffer.allocate(Integer.BYTES + key.length)
                .putInt(layer)
                .put(key)
                .array();
    }

    UnreadableFolderException damaged(String how) {
        return UnreadableFolderException.damaged(source, how);
    }

    /** A lack of room for the copy says nothing against the old files. RocksDB may blame the wrong one, so each is read alone. */
    private IOException failure(RocksDBException cause) throws IOException {
        if (cause.getStatus() != null && cause.getStatus().getSubCode() == Status.SubCode.NoSpace) {
            return new IOException("Cannot read " + source + ": " + cause.getMessage(), cause);
        }
        for (Path file : OldFiles.list(source, TABLE_FILE).keySet()) {
            try (var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                reader.verifyChecksum();
            } catch (RocksDBException own) {
                return UnreadableFolderException.damaged(file, own);
            }
        }
        return UnreadableFolderException.damaged(source, cause);
    }

    private void closeDatabase() {
        if (database != null) {
            database.close();
            database = null;
        }
    }

    @Override
    public void close() throws IOException {
        closeDatabase();
        reads.close();
        options.close();
        if (copy.isPresent()) {
            for (Path file : OldFiles.list(copy.get(), ANY_FILE).keySet()) {
                Files.delete(file);
            }
            Files.deleteIfExists(copy.get());
        }
    }
}
