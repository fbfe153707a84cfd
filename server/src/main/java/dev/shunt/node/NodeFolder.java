package dev.shunt.node;

import dev.shunt.admin.Json;
import dev.shunt.codec.Codec;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** Everything that one node keeps on disk. A running node holds its lock. */
public record NodeFolder(Path path) {
    private static final Pattern FORMAT = Pattern.compile("format (\\d{1,9}),.*");

    public Path output() {
        return path.resolve("node.log");
    }

    /** The lock, unlike a process id, cannot be left over from a crash or a copy of the disk. */
    public boolean isInUse() throws IOException {
        if (!Files.exists(lockFile())) {
            return false;
        }
        try (var channel = FileChannel.open(lockFile(), StandardOpenOption.WRITE)) {
            return channel.tryLock() == null;
        }
    }

    public Optional<ProcessHandle> process() throws IOException {
        return isInUse()
                ? ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                : Optional.empty();
    }

    /** The newest shape that the node was told of. A damaged one counts as none, as other nodes will tell it again. */
    public Optional<ClusterShape> shape() throws IOException {
        return readChecked(shapeFile()).map(json -> Json.read(json, ClusterShape.class));
    }

    void save(ClusterShape shape) throws IOException {
        writeChecked(shapeFile(), Json.write(shape));
    }

    Optional<Users> users() throws IOException {
        return readChecked(usersFile())
                .map(text -> Codec.decode(Base64.getDecoder().decode(text), Users.class));
    }

    void save(Users users) throws IOException {
        writeChecked(usersFile(), Base64.getEncoder().encodeToString(Codec.encode(users)));
    }

    Path log() {
        return path.resolve("log");
    }

    Path canary() {
        return path.resolve("canary");
    }

    Path loads() {
        return path.resolve("loads");
    }

    Path scratch() {
        return path.resolve("scratch");
    }

    Path shards() {
        return path.resolve("shards");
    }

    /** Takes the folder for this process, and refuses one that belongs to another node, cluster or format. */
    FileLock claim(NodeSettings settings) throws IOException {
        Files.createDirectories(path);
        FileLock lock = FileChannel.open(lockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                .tryLock();
        if (lock == null) {
            throw new IOException("another node is running in " + path);
        }
        String identity =
                "format %d, %s of %s".formatted(Format.DISK.version(), settings.self(), settings.clusterIdentity());
        Path identityFile = path.resolve("identity");
        if (!Files.exists(identityFile)) {
            replace(identityFile, identity);
        }
        String found = Files.readString(identityFile).strip();
        Matcher format = FORMAT.matcher(found);
        Optional<String> refusal = format.matches()
                ? Format.DISK.refusal("The folder " + path, Integer.parseInt(format.group(1)))
                : Optional.empty();
        if (refusal.isPresent()) {
            throw new IOException(refusal.get());
        } else if (!found.equals(identity)) {
            throw new IOException("%s holds %s, and not %s".formatted(path, found, identity));
        }
        replace(pidFile(), Long.toString(ProcessHandle.current().pid()));
        return lock;
    }

    private static Optional<String> readChecked(Path file) throws IOException {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        String[] lines = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).split("\n", -1);
        return Optional.of(lines[0]).filter(line -> lines.length > 1 && lines[1].equals(checksum(line)));
    }

    private static void writeChecked(Path file, String line) throws IOException {
        replace(file, line + "\n" + checksum(line));
    }

    private static void replace(Path file, String line) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        Files.writeString(
                next,
                line + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        try (var folder = FileChannel.open(file.toAbsolutePath().getParent(), StandardOpenOption.READ)) {
            folder.force(true);
        }
    }

    private static String checksum(String line) {
        var checksum = new CRC32C();
        checksum.update(line.getBytes(StandardCharsets.UTF_8));
        return Long.toHexString(checksum.getValue());
    }

    private Path shapeFile() {
        return path.resolve("shape");
    }

    private Path usersFile() {
        return path.resolve("users");
    }

    private Path lockFile() {
        return path.resolve("lock");
    }

    private Path pidFile() {
        return path.resolve("pid");
    }
}
