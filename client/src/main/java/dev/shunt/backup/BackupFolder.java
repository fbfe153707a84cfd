package dev.shunt.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.admin.Backup;
import dev.shunt.admin.FileBackup;
import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.codec.Sha256;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A backup's files. Their checksums are written last, in the format of {@code sha256sum}, so a folder without them is
 * unfinished. Files may be created from any thread.
 */
public final class BackupFolder {
    private static final String CHECKSUMS = "SHA256SUMS";
    private static final String MANIFEST = "manifest.json";
    private static final String HISTORY = "history.json";
    /** Release 0.4 numbered the files in the digits of its locale. */
    private static final Pattern CHECKSUM_LINE = Pattern.compile("([0-9a-f]{64})  (\\w[\\w\\p{Nd}.-]*)");

    /** The part of a manifest that every release can read. */
    private record Preamble(int format) {}

    private final Path path;
    private final Function<Manifest, Backup.Contents> restated;
    private final Map<String, String> checksums = new ConcurrentSkipListMap<>();
    private final Queue<Path> created = new ConcurrentLinkedQueue<>();

    public BackupFolder(Path path) {
        this(path, Manifest::contents);
    }

    /** {@code restated} gives what to restore for what was saved, perhaps by an earlier release. */
    public BackupFolder(Path path, Function<Manifest, Backup.Contents> restated) {
        this.path = path;
        this.restated = restated;
    }

    /** It will hold every row and what proves the users' passwords, so only its owner may enter a new one. */
    void claim() throws IOException {
        if (!Files.exists(path)) {
            Files.createDirectories(path.toAbsolutePath().getParent());
            Files.createDirectory(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        try (Stream<Path> files = Files.list(path)) {
            if (files.findAny().isPresent()) {
                throw new IOException(path + " is not empty. A backup needs a folder of its own.");
            }
        }
    }

    /** Like {@link #claim}, for the nodes to write into. What an unfinished backup has left there is used again. */
    FileBackup.Target claimForNodes(String id, Optional<Path> earlier) throws IOException {
        if (earlier.isPresent()) {
            new BackupFolder(earlier.get()).readChecksums();
        }
        if (!Files.exists(path.resolve(FileBackup.UNFINISHED)) || Files.exists(path.resolve(CHECKSUMS))) {
            boolean isNew = !Files.exists(path);
            claim();
            if (isNew) {
                openToWritersOfTheParent();
            }
        }
        Files.writeString(path.resolve(FileBackup.UNFINISHED), id);
        return new FileBackup.Target(
                id, absolutePath(), earlier.map(other -> other.toAbsolutePath().toString()));
    }

    /** The nodes may run as another user, who has been given the parent, as its owner or through its group. */
    private void openToWritersOfTheParent() throws IOException {
        PosixFileAttributes parent = Files.readAttributes(path.toAbsolutePath().getParent(), PosixFileAttributes.class);
        PosixFileAttributeView own =
                Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        try {
            if (parent.permissions().contains(PosixFilePermission.GROUP_WRITE)
                    && !parent.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
                own.setGroup(parent.group());
                own.setPermissions(PosixFilePermissions.fromString("rwxrwx---"));
            }
            own.setOwner(parent.owner());
        } catch (FileSystemException _) {
            // Only root may give a folder away. A node that cannot enter it says so.
        }
    }

    /** The id of the backup that has last begun here, and has not finished. */
    Optional<String> unfinishedBackup() throws IOException {
        Path note = path.resolve(FileBackup.UNFINISHED);
        return Files.exists(note) ? Optional.of(Files.readString(note)) : Optional.empty();
    }

    String absolutePath() {
        return path.toAbsolutePath().toString();
    }

    /** Takes the runs that the nodes have written for this manifest, and deletes what they wrote for points that were lost. */
    private void adopt(Manifest manifest) throws IOException {
        if (!Files.readString(path.resolve(FileBackup.UNFINISHED)).equals(manifest.id())) {
            throw new IOException("Another backup has taken over " + path);
        }
        manifest.copies().forEach(copy -> checksums.put(copy.file(), copy.sha256()));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                path, "{*.run,*.part,%s,%s,%s.next}".formatted(MANIFEST, HISTORY, CHECKSUMS))) {
            for (Path file : files) {
                if (!checksums.containsKey(file.getFileName().toString())) {
                    Files.deleteIfExists(file);
                }
            }
        }
        for (String name : checksums.keySet()) {
            requirePresent(name);
        }
    }

    /** Closing the stream flushes the file to its disk, and notes its checksum. */
    OutputStream create(String name) throws IOException {
        var file = FileChannel.open(path.resolve(name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        created.add(path.resolve(name));
        return new DigestOutputStream(Channels.newOutputStream(file), Sha256.digest()) {
            @Override
            public void close() throws IOException {
                try (file) {
                    file.force(true);
                }
                checksums.put(name, HexFormat.of().formatHex(getMessageDigest().digest()));
            }
        };
    }

    void finish(Manifest manifest, MigrationApi.History history) throws IOException {
        if (manifest.runs().isPresent()) {
            adopt(manifest);
        }
        write(HISTORY, Json.writeIndented(history));
        write(MANIFEST, Json.writeIndented(manifest));
        String unfinished = CHECKSUMS + ".next";
        write(
                unfinished,
                checksums.entrySet().stream()
                        .map(file -> file.getValue() + "  " + file.getKey())
                        .collect(Collectors.joining("\n")));
        syncFolder();
        Files.move(path.resolve(unfinished), path.resolve(CHECKSUMS), StandardCopyOption.ATOMIC_MOVE);
        created.add(path.resolve(CHECKSUMS));
        syncFolder();
        Files.deleteIfExists(path.resolve(FileBackup.UNFINISHED));
    }

    /** Deletes the files that this object has created, and no others. */
    void discard() throws IOException {
        for (Path file = created.poll(); file != null; file = created.poll()) {
            Files.deleteIfExists(file);
        }
        checksums.clear();
    }

    /** Reads every file, and refuses a backup that is unfinished, damaged or of another format. */
    public Manifest check() throws IOException {
        readChecksums();
        String json = new String(read(MANIFEST), UTF_8);
        Optional<String> refusal =
                Format.BACKUP.refusal("The backup in " + path, Json.read(json, Preamble.class).format);
        if (refusal.isPresent()) {
            throw new IOException(refusal.get());
        }
        Manifest manifest = Json.read(json, Manifest.class);
        var files = new ConcurrentLinkedQueue<>(List.of(HISTORY));
        manifest.pieces().forEach(piece -> files.add(piece.file()));
        manifest.copies().forEach(copy -> files.add(copy.file()));
        Callable<Void> checker = () -> {
            for (String file = files.poll(); file != null; file = files.poll()) {
                requirePresent(file);
                requireChecksum(file, Sha256.of(path.resolve(file)));
            }
            return null;
        };
        Jobs.runAll(Collections.nCopies(Math.min(4, Runtime.getRuntime().availableProcessors()), checker));
        return manifest.with(restated.apply(manifest));
    }

    /** Gives no byte of a file that does not match its checksum. */
    byte[] read(String name) throws IOException {
        requirePresent(name);
        byte[] bytes = Files.readAllBytes(path.resolve(name));
        requireChecksum(name, Sha256.of(bytes));
        return bytes;
    }

    private void requirePresent(String name) throws IOException {
        if (!checksums.containsKey(name) || !Files.isRegularFile(path.resolve(name))) {
            throw damaged(name + " is missing");
        }
    }

    private void requireChecksum(String name, String found) throws IOException {
        if (!found.equals(checksums.get(name))) {
            throw damaged(name + " does not match its checksum");
        }
    }

    private void readChecksums() throws IOException {
        if (!Files.exists(path.resolve(CHECKSUMS))) {
            throw new IOException(
                    "%s has no %s, so it is no backup or one that was never finished.".formatted(path, CHECKSUMS));
        }
        for (String line : new String(Files.readAllBytes(path.resolve(CHECKSUMS)), UTF_8)
                .lines()
                .toList()) {
            Matcher parts = CHECKSUM_LINE.matcher(line);
            if (!parts.matches()) {
                throw damaged(CHECKSUMS + " cannot be read");
            }
            checksums.put(parts.group(2), parts.group(1));
        }
    }

    private void write(String name, String text) throws IOException {
        try (OutputStream file = create(name)) {
            file.write((text + "\n").getBytes(UTF_8));
        }
    }

    private void syncFolder() throws IOException {
        try (var folder = FileChannel.open(path, StandardOpenOption.READ)) {
            folder.force(true);
        }
    }

    private IOException damaged(String how) {
        return new IOException("The backup in %s is damaged: %s.".formatted(path, how));
    }
}
