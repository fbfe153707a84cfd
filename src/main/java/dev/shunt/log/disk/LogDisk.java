package dev.shunt.log.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.shunt.log.trust.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A seat's folder. Repair turns a damaged disk into an old one, which the seat must cope with anyway, and removes the
 * file {@code intact} to remember that it knows.
 */
public final class LogDisk {
    /** Ratis names its folder after the group. The transport already keeps clusters apart. */
    public static final UUID GROUP = new UUID(0, 1);

    private static final Logger LOG = LoggerFactory.getLogger(LogDisk.class);

    private final Path folder;
    private final Path segments;
    private final Snapshots snapshots;
    private volatile Optional<Path> syncedSegment = Optional.empty();

    /** What a sound disk holds. {@code seats} is the last entry that set the seats. */
    public record Contents(
            long term, Position last, Optional<LogEntryProto> seats, Optional<SnapshotFile> snapshot, boolean intact) {}

    public LogDisk(Path folder) {
        this.folder = folder.toAbsolutePath();
        segments = ratisFolder().resolve(GROUP.toString()).resolve("current");
        snapshots = new Snapshots(this.folder.resolve("snapshots"));
    }

    public Path ratisFolder() {
        return folder.resolve("ratis");
    }

    public Snapshots snapshots() {
        return snapshots;
    }

    public boolean wasEverUsed() {
        return Files.exists(ballot()) || Files.exists(intact());
    }

    public void format() throws IOException {
        Durable.createFolder(segments);
        new Ballot(0, "").write(ballot());
        markIntact();
    }

    /** A crash in between leaves a log that does not continue the snapshot, which {@link #repair} drops too. */
    public void replaceLogWith(SnapshotFile received) throws IOException {
        snapshots.publish(received);
        for (Segment segment : Segment.readAll(segments).reversed()) {
            Files.delete(segment.path());
        }
        syncNames();
    }

    /** Leaves a snapshot and a log that continues it, either of which may be missing. Ratis must not be running. */
    public Contents repair() throws IOException {
        discardIfCondemned();
        undoFailedBallot();
        var damaged = new ArrayList<Path>();
        Optional<SnapshotFile> snapshot = snapshots.newestSound(damaged);
        Position base = snapshot.map(SnapshotFile::last).orElse(Position.EMPTY);
        List<Segment> all = Segment.readAll(segments);
        List<Segment> log = logThatContinues(base, all);
        List<Segment> dropped =
                all.stream().filter(segment -> !log.contains(segment)).toList();
        Optional<Ballot> ballot = Ballot.read(ballot());
        Position last = log.stream()
                .flatMap(segment -> segment.entries().stream())
                .reduce(base, (earlier, later) -> later.index() > earlier.index() ? later : earlier);

        boolean voteLost = ballot.isEmpty() && Files.exists(intact());
        boolean lost = dropped.stream().anyMatch(segment -> segment.heldEntriesAfter(last.index()))
                || damaged.stream().anyMatch(file -> Snapshots.lastIndexOf(file) > last.index())
                || voteLost;
        if (lost) {
            LOG.warn("The log in {} has lost entries or votes, which only the other seats can make good", folder);
            markNotIntact();
        }
        if (voteLost && Files.exists(ballot())) {
            // A copy, because the file itself shows that this disk has been used.
            damaged.add(Files.copy(ballot(), folder.resolve("raft-meta"), REPLACE_EXISTING));
        }
        if (!damaged.isEmpty() || dropped.stream().anyMatch(segment -> lost || segment.damaged())) {
            dropped.forEach(segment -> damaged.add(segment.path()));
            setAside(damaged);
        }
        for (Segment segment : dropped) {
            Files.deleteIfExists(segment.path());
        }
        for (Segment segment : log) {
            segment.settle();
        }
        long term = Math.max(last.term(), ballot.map(Ballot::term).orElse(0L));
        return new Contents(term, last, lastSeats(snapshot, log), snapshot, Files.exists(intact()));
    }

    private static Optional<LogEntryProto> lastSeats(Optional<SnapshotFile> snapshot, List<Segment> log) {
        return Stream.concat(
                        snapshot.map(SnapshotFile::seats).stream(),
                        log.stream().flatMap(segment -> segment.seats().stream()))
                .max(Comparator.comparingLong(LogEntryProto::getIndex));
    }

    /** The unbroken run of sound segments that holds the entry {@code base} or starts right after it, if there is one. */
    private static List<Segment> logThatContinues(Position base, List<Segment> all) {
        var run = new ArrayList<Segment>();
        for (Segment segment : all) {
            if (!run.isEmpty()
                    && (segment.damaged() || segment.start() != run.getLast().next())) {
                if (run.getLast().next() > base.index()) {
                    break;
                }
                run.clear();
            }
            if (!segment.damaged()) {
                run.add(segment);
            }
        }
        boolean continues = !run.isEmpty()
                && (run.getFirst().start() == base.index() + 1
                        || run.stream().anyMatch(segment -> segment.entries().contains(base)));
        return continues ? run : List.of();
    }

    /**
     * Writes the files that Ratis reads first. The seat's vote is spent in every term up to {@code term}, as it may
     * have cast one there and forgotten.
     */
    public void prepare(Contents contents, long term, String self) throws IOException {
        Durable.createFolder(segments);
        long newest = Math.max(term, contents.term());
        Optional<Ballot> kept = Ballot.read(ballot())
                .filter(ballot -> ballot.term() == newest && !ballot.votedFor().isEmpty());
        kept.orElse(new Ballot(newest, self)).write(ballot());
        syncNames();
        // Ratis's own record of the seats has no checksum, and may be ahead of a log that was repaired.
        Path seats = segments.resolve("raft-meta.conf");
        Files.deleteIfExists(seats);
        if (contents.snapshot().isPresent()) {
            Files.write(seats, contents.snapshot().get().seats().toByteArray());
        }
        syncedSegment = Optional.empty();
    }

    /** Ratis must not be running, and must be in an earlier term. */
    public void castVote(long term, String candidate) throws IOException {
        Durable.createFolder(segments);
        new Ballot(term, candidate).write(ballot());
    }

    public void markIntact() throws IOException {
        if (!Files.exists(intact())) {
            Durable.write(intact(), new byte[0]);
        }
    }

    /** Has the next repair, even after a crash, give up the log and the snapshots. It keeps the term. */
    public void condemn() throws IOException {
        Durable.write(condemned(), new byte[0]);
    }

    /** Ratis flushes files but not their folder, so a vote or a new segment could vanish in a power cut. */
    public synchronized void syncNames() throws IOException {
        Durable.sync(segments);
        if (linkUnlessEmpty(ballot(), lastBallot())) {
            Durable.sync(folder);
        }
    }

    /**
     * When the disk is full, Ratis puts an empty file in the ballot's place. It has then told nobody of what it meant to
     * write, so the ballot before still holds all that this seat has promised.
     */
    private synchronized void undoFailedBallot() throws IOException {
        if (Files.exists(ballot()) && Files.size(ballot()) == 0 && linkUnlessEmpty(lastBallot(), ballot())) {
            LOG.warn("A ballot in {} could not be written, and the one before is back in its place", folder);
            Durable.sync(segments);
        }
    }

    /** A link, unlike a copy, needs no room on the disk. Says whether anything changed. */
    private boolean linkUnlessEmpty(Path file, Path name) throws IOException {
        if (!Files.exists(file) || (Files.exists(name) && Files.isSameFile(file, name))) {
            return false;
        }
        Path link = folder.resolve("link");
        Files.deleteIfExists(link);
        Files.createLink(link, file);
        if (Files.size(link) == 0) {
            Files.delete(link);
            return false;
        }
        Files.move(link, name, ATOMIC_MOVE);
        return true;
    }

    /** Cheap enough to call before each flush of the log: a segment is renamed when the next one is made. */
    public void syncNamesIfSegmentIsNew() throws IOException {
        if (syncedSegment.filter(Files::exists).isEmpty()) {
            syncedSegment = Durable.list(segments).stream()
                    .filter(path -> path.getFileName().toString().startsWith(Segment.OPEN_PREFIX))
                    .findAny();
            syncNames();
        }
    }

    /** After a truncation, a new segment may take the name of the one that was synced. */
    public void logTruncated() {
        syncedSegment = Optional.empty();
    }

    private void discardIfCondemned() throws IOException {
        if (Files.exists(condemned())) {
            markNotIntact();
            var files = new ArrayList<>(Durable.list(folder.resolve("snapshots")));
            Segment.readAll(segments).forEach(segment -> files.add(segment.path()));
            setAside(files);
            syncNames();
            Files.delete(condemned());
            Durable.sync(folder);
        }
    }

    private void markNotIntact() throws IOException {
        Files.deleteIfExists(intact());
        Durable.sync(folder);
    }

    /** Keeps the files of the latest damage, as they may be the only copy. */
    private void setAside(List<Path> files) throws IOException {
        Path aside = Files.createDirectories(folder.resolve("damaged"));
        LOG.warn("Moving {} unusable files to {}", files.size(), aside);
        for (Path earlier : Durable.list(aside)) {
            Files.delete(earlier);
        }
        for (Path file : files) {
            Files.move(file, aside.resolve(file.getFileName()), REPLACE_EXISTING);
        }
    }

    private Path ballot() {
        return segments.resolve("raft-meta");
    }

    private Path lastBallot() {
        return folder.resolve("last-ballot");
    }

    private Path condemned() {
        return folder.resolve("condemned");
    }

    private Path intact() {
        return folder.resolve("intact");
    }
}
