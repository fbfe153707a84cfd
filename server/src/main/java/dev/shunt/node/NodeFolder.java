package dev.shunt.node;

import dev.shunt.admin.Json;
import dev.shunt.codec.Codec;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Founding;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Everything that one node keeps on disk. A running node holds its lock. */
public record NodeFolder(Path path) {
    public Path output() {
        return path.resolve("node.log");
    }

    /** Where a node keeps its data while an {@link Importer} needs what the folder held before, and until its next start. */
    public Path staging() {
        return path.resolve("import");
    }

    /** An {@link Importer}'s note and its copy, which outlast its {@link #staging}. Without them, a folder of that name is somebody else's. */
    public List<Path> importNotes() {
        return List.of(path.resolve("conversion"), path.resolve("conversion.copy"));
    }

    /** Makes the folder that of a node of this release and founding. */
    public void identify(NodeSettings settings, Founding founding) throws IOException {
        new FolderIdentity(this, settings).save(founding);
    }

    /** Whether a node has begun a log here, as it does when it founds a cluster. */
    public boolean hasLog() {
        return Files.exists(log());
    }

    /** The lock, unlike a process id, cannot be left over from a crash or a copy of the disk. */
    public boolean isInUse() throws IOException {
        if (!Files.exists(lockFile())) {
            return false;
        }
        try (var channel = FileChannel.open(lockFile(), StandardOpenOption.READ)) {
            return isHeldByANode(channel);
        }
    }

    /** A node's lock is exclusive. Whoever only looks takes a shared one for a moment, and so is not mistaken for a node. */
    private static boolean isHeldByANode(FileChannel channel) throws IOException {
        try (FileLock look = channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true)) {
            return look == null;
        }
    }

    public Optional<ProcessHandle> process() throws IOException {
        return isInUse()
                ? ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                : Optional.empty();
    }

    /** The newest shape that the node was told of. A damaged one counts as none, as other nodes will tell it again. */
    public Optional<ClusterShape> shape() throws IOException {
        return new CheckedFile(shapeFile()).read().map(json -> Json.read(json, ClusterShape.class));
    }

    /** As {@link ClusterShape#renumber}, unless that would make this node another. */
    public List<Peer> renumber(List<Peer> named, NodeId self) throws IOException {
        // An earlier release's shape is for the conversion to read.
        return (FolderIdentity.isOfThisFormat(this) ? shape() : Optional.<ClusterShape>empty())
                .map(shape -> shape.renumber(named))
                .filter(peers -> peers.get(self.number()).id().equals(self))
                .orElse(named);
    }

    public void save(ClusterShape shape) throws IOException {
        new CheckedFile(shapeFile()).write(Json.write(shape));
    }

    Optional<Users> users() throws IOException {
        return new CheckedFile(usersFile())
                .read()
                .map(text -> Codec.decode(Base64.getDecoder().decode(text), Users.class));
    }

    void save(Users users) throws IOException {
        new CheckedFile(usersFile()).write(Base64.getEncoder().encodeToString(Codec.encode(users)));
    }

    Path log() {
        return data().resolve("log");
    }

    Path canary() {
        return path.resolve("canary");
    }

    Path loads() {
        return data().resolve("loads");
    }

    Path scratch() {
        return path.resolve("scratch");
    }

    Path shards() {
        return data().resolve("shards");
    }

    /** Takes the folder for this process, unless it has somebody else's files. */
    FileLock lock() throws IOException {
        ForeignFiles.refuseIn(path);
        Files.createDirectories(path);
        FileChannel channel = FileChannel.open(
                lockFile(), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock();
        while (lock == null) {
            if (isHeldByANode(channel)) {
                throw new IOException("another node is running in " + path);
            }
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            lock = channel.tryLock();
        }
        CheckedFile.replace(pidFile(), Long.toString(ProcessHandle.current().pid()));
        return lock;
    }

    /** Refuses a folder that belongs to another node, cluster or format. The caller holds the lock. */
    Founding claim(NodeSettings settings) throws IOException {
        Founding founding = new FolderIdentity(this, settings).verify();
        if (settings.firstStart() && settings.peers().size() == 1 && founding instanceof Founding.Known) {
            // No peer could stop it, so the flag must not stay in a script.
            throw new IOException(("%s has a cluster already. Start this node without --first-start, which would found"
                            + " a second, empty cluster whenever its disk is missing.")
                    .formatted(path));
        }
        if (settings.credentials().isPresent()) {
            closeToOthers();
        }
        return founding;
    }

    /** Whether any cluster has left something here. A node that never voted has no log. */
    boolean hasData() throws IOException {
        return Stream.of(log(), shapeFile(), usersFile()).anyMatch(Files::exists)
                || hasMoreThanScratch(shards())
                || hasMoreThanScratch(loads());
    }

    private static boolean hasMoreThanScratch(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.anyMatch(entry -> !entry.endsWith("scratch"));
        }
    }

    /** Leaves the node with an empty disk, and gives the folder that now has its data. */
    Path setDataAside() throws IOException {
        Path aside = Files.createTempDirectory(path, "unidentified-");
        for (Path data : List.of(log(), shards(), loads(), shapeFile(), usersFile())) {
            if (Files.exists(data)) {
                Files.move(data, aside.resolve(data.getFileName()));
            }
        }
        CheckedFile.flushFolder(aside);
        CheckedFile.flushFolder(path);
        return aside;
    }

    /** The log and the shards hold verifiers and rows, which others on the machine must log in for. */
    private void closeToOthers() throws IOException {
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        if (!Files.getPosixFilePermissions(path).equals(ownerOnly)) {
            Files.setPosixFilePermissions(path, ownerOnly);
        }
    }

    private Path data() {
        return Files.isDirectory(staging()) && importNotes().stream().anyMatch(Files::exists) ? staging() : path;
    }

    private Path shapeFile() {
        return data().resolve("shape");
    }

    private Path usersFile() {
        return data().resolve("users");
    }

    private Path lockFile() {
        return path.resolve("lock");
    }

    private Path pidFile() {
        return path.resolve("pid");
    }
}
