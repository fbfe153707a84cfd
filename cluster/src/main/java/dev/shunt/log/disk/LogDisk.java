package dev.shunt.log.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.shunt.log.DigestMark;
import dev.shunt.log.LogApplier;
import dev.shunt.log.trust.LogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's folder. Repair turns a damaged disk into an old one, which the voter must cope with anyway, and removes the
 * file {@code intact} to remember that it knows.
 */
public final class LogDisk {
    /** Ratis names its folder after the group. The transport already keeps clusters apart. */
    public static final UUID GROUP = new UUID(0, 1);

    private static final Logger LOG = LoggerFactory.getLogger(LogDisk.class);

    private final Path folder;
    private final Path segments;
    private final Snapshots snapshots;
    private final FlushIntent flushes;
    private final CommitMark committed;
    private volatile Optional<Path> syncedSegment = Optional.empty();

    /** What a sound disk holds. {@code voters} is the last entry that set the voters. */
    public record Contents(
            long term,
            LogPosition last,
            Optional<LogEntryProto> voters,
            Optional<SnapshotFile> snapshot,
            boolean intact) {}

    public LogDisk(Path folder) {
        this.folder = folder.toAbsolutePath();
        segments = ratisFolder().resolve(GROUP.toString()).resolve("current");
        snapshots = new Snapshots(this.folder.resolve("snapshots"));
        flushes = new FlushIntent(this.folder.resolve("flushing"));
        committed = new CommitMark(this.folder.resolve("committed"));
    }

    public Path ratisFolder() {
        return folder.resolve("ratis");
    }

    public Snapshots snapshots() {
        return snapshots;
    }

    public FlushIntent flushes() {
        return flushes;
    }

    public CommitMark committed() {
        return committed;
    }

    public void formatIfUnused() throws IOException {
        if (!Files.exists(intact())
                && PersistedVote.read(persistedVote()).map(PersistedVote::term).orElse(0L) == 0) {
            format();
        }
    }

    public void format() throws IOException {
        Durable.createFolder(segments);
        new PersistedVote(0, "").write(persistedVote());
        markIntact();
    }

    /** A crash in between leaves a log that does not continue the snapshot, which {@link #repair} drops too. */
    public void replaceLogWith(SnapshotFile received) throws IOException {
        committed.clearIfBeyond(received.last().index());
        snapshots.publish(received);
        for (LogSegment segment : LogSegment.readAll(segments).reversed()) {
            Files.delete(segment.path());
        }
        syncNames();
    }

    /** Leaves a snapshot and a log that continues it, either of which may be missing. Ratis must not be running. */
    public Contents repair() throws IOException {
        discardIfCondemned();
        undoFailedVote();
        var damaged = new ArrayList<Path>();
        Optional<SnapshotFile> snapshot = snapshots.newestSound(damaged);
        LogPosition base = snapshot.map(SnapshotFile::last).orElse(LogPosition.EMPTY);
        List<LogSegment> all = LogSegment.readAll(segments, flushes.read());
        List<LogSegment> log = logThatContinues(base, all);
        List<LogSegment> dropped =
                all.stream().filter(segment -> !log.contains(segment)).toList();
        Optional<PersistedVote> persistedVote = PersistedVote.read(persistedVote());
        LogPosition last = log.stream()
                .flatMap(segment -> segment.entries().stream())
                .reduce(base, (earlier, later) -> later.index() > earlier.index() ? later : earlier);

        boolean voteLost = persistedVote.isEmpty() && Files.exists(intact());
        Optional<LogEntryProto> voters = lastVoters(snapshot, log);
        boolean markLost = !committed.load() && promisesAMark();
        boolean endLost = committed.covers(last.index() + 1)
                || (markLost && voters.map(LogDisk::namesASoleVoter).orElse(last.equals(LogPosition.EMPTY)));
        boolean lost = all.stream().anyMatch(segment -> segment.heldEntriesAfter(last.index()))
                || damaged.stream().anyMatch(file -> Snapshots.lastIndexOf(file) > last.index())
                || endLost
                || voteLost;
        if (lost) {
            LOG.warn(
                    "The log in {} is damaged, and may have lost entries or votes. Other voters make that good;"
                            + " if there are none, see shunt vouch",
                    folder);
            markNotIntact();
        }
        if (voteLost && Files.exists(persistedVote())) {
            // A copy, because the file itself shows that this disk has been used.
            damaged.add(Files.copy(persistedVote(), folder.resolve("raft-meta"), REPLACE_EXISTING));
        }
        for (LogSegment segment : log) {
            if (segment.damaged() || (endLost && segment.equals(log.getLast()))) {
                // A copy, because its sound start stays in use.
                damaged.add(
                        Files.copy(segment.path(), folder.resolve(segment.path().getFileName()), REPLACE_EXISTING));
                Durable.sync(damaged.getLast());
            }
        }
        if (!damaged.isEmpty() || dropped.stream().anyMatch(segment -> lost || segment.damaged())) {
            dropped.forEach(segment -> damaged.add(segment.path()));
            setAside(damaged);
        }
        for (LogSegment segment : dropped) {
            Files.deleteIfExists(segment.path());
        }
        for (LogSegment segment : log) {
            segment.settle();
        }
        committed.clearIfBeyond(last.index());
        flushes.restartAfter(last.index());
        long term = Math.max(last.term(), persistedVote.map(PersistedVote::term).orElse(0L));
        return new Contents(term, last, voters, snapshot, Files.exists(intact()));
    }

    /** Gives the applier what a repair would keep, committed or not, until it has had enough. Changes nothing. */
    public void replay(LogApplier applier, BooleanSupplier enough) throws IOException {
        Optional<SnapshotFile> snapshot = snapshots.newestSound(new ArrayList<>());
        if (snapshot.isPresent()) {
            try (InputStream state = snapshot.get().openState()) {
                applier.restore(state);
            }
        }
        if (enough.getAsBoolean()) {
            return;
        }
        LogPosition base = snapshot.map(SnapshotFile::last).orElse(LogPosition.EMPTY);
        for (LogSegment segment : logThatContinues(base, LogSegment.readAll(segments))) {
            for (LogEntryProto entry : segment.readEntries()) {
                byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
                if (entry.getIndex() > base.index() && entry.hasStateMachineLogEntry() && !DigestMark.is(bytes)) {
                    var _ = applier.apply(entry.getTerm(), bytes);
                    if (enough.getAsBoolean()) {
                        return;
                    }
                }
            }
        }
    }

    /** Only its commit mark can tell such a voter that its log has lost its end. */
    private static boolean namesASoleVoter(LogEntryProto voters) {
        return voters.getConfigurationEntry().getPeersCount() == 1
                || voters.getConfigurationEntry().getOldPeersCount() == 1;
    }

    /** Earlier releases left the file {@code intact} empty, and did not always keep a mark. */
    private boolean promisesAMark() throws IOException {
        return Files.exists(intact()) && Files.size(intact()) > 0;
    }

    private static Optional<LogEntryProto> lastVoters(Optional<SnapshotFile> snapshot, List<LogSegment> log) {
        return Stream.concat(
                        snapshot.map(SnapshotFile::voters).stream(),
                        log.stream().flatMap(segment -> segment.voters().stream()))
                .max(Comparator.comparingLong(LogEntryProto::getIndex));
    }

    /** The segments with the unbroken run of sound entries that holds the entry {@code base} or starts right after it, if there is one. */
    private static List<LogSegment> logThatContinues(LogPosition base, List<LogSegment> all) {
        var run = new ArrayList<LogSegment>();
        for (LogSegment segment : all) {
            boolean useless = segment.damaged() && segment.entries().isEmpty();
            if (!run.isEmpty() && (useless || segment.start() != run.getLast().next())) {
                if (run.getLast().next() > base.index()) {
                    break;
                }
                run.clear();
            }
            if (!useless) {
                run.add(segment);
            }
        }
        boolean continues = !run.isEmpty()
                && (run.getFirst().start() == base.index() + 1
                        || run.stream().anyMatch(segment -> segment.entries().contains(base)));
        return continues ? run : List.of();
    }

    /**
     * Writes the files that Ratis reads first. The voter's vote is spent in every term up to {@code term}, as it may
     * have cast one there and forgotten.
     */
    public void prepare(Contents contents, long term, String self) throws IOException {
        Durable.createFolder(segments);
        long newest = Math.max(term, contents.term());
        Optional<PersistedVote> kept = PersistedVote.read(persistedVote())
                .filter(persistedVote -> persistedVote.term() == newest
                        && !persistedVote.votedFor().isEmpty());
        kept.orElse(new PersistedVote(newest, self)).write(persistedVote());
        syncNames();
        // Ratis's own record of the voters has no checksum, and may be ahead of a log that was repaired.
        Path voters = segments.resolve("raft-meta.conf");
        Files.deleteIfExists(voters);
        if (contents.snapshot().isPresent()) {
            Files.write(voters, contents.snapshot().get().voters().toByteArray());
        }
        syncedSegment = Optional.empty();
    }

    /** Ratis must not be running, and must be in an earlier term. */
    public void castVote(long term, String candidate) throws IOException {
        Durable.createFolder(segments);
        new PersistedVote(term, candidate).write(persistedVote());
    }

    public void markIntact() throws IOException {
        if (!Files.exists(intact())) {
            committed.create();
            Durable.write(intact(), new byte[] {1});
        }
    }

    /** Has the next repair, even after a crash, give up the log and the snapshots. It keeps the term. */
    public void condemn() throws IOException {
        Durable.write(condemned(), new byte[0]);
    }

    /** Ratis flushes files but not their folder, so a vote or a new segment could vanish in a power cut. */
    public synchronized void syncNames() throws IOException {
        Durable.sync(segments);
        if (linkUnlessEmpty(persistedVote(), lastVote())) {
            Durable.sync(folder);
        }
    }

    /**
     * When the disk is full, Ratis puts an empty file in the persisted vote's place. It has then told nobody of what it meant to
     * write, so the persisted vote before still holds all that this voter has promised.
     */
    private synchronized void undoFailedVote() throws IOException {
        if (Files.exists(persistedVote())
                && Files.size(persistedVote()) == 0
                && linkUnlessEmpty(lastVote(), persistedVote())) {
            LOG.warn("A persisted vote in {} could not be written, and the one before is back in its place", folder);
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
                    .filter(path -> path.getFileName().toString().startsWith(LogSegment.OPEN_PREFIX))
                    .findAny();
            syncNames();
        }
    }

    /** After a truncation, a new segment may take the name of the one that was synced. */
    public void logTruncated(long firstRemoved) throws IOException {
        flushes.truncatedFrom(firstRemoved);
        syncedSegment = Optional.empty();
        committed.clearIfBeyond(firstRemoved - 1);
    }

    private void discardIfCondemned() throws IOException {
        if (Files.exists(condemned())) {
            markNotIntact();
            var files = new ArrayList<>(Durable.list(folder.resolve("snapshots")));
            LogSegment.readAll(segments).forEach(segment -> files.add(segment.path()));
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

    private Path persistedVote() {
        return segments.resolve("raft-meta");
    }

    private Path lastVote() {
        return folder.resolve("last-ballot");
    }

    private Path condemned() {
        return folder.resolve("condemned");
    }

    private Path intact() {
        return folder.resolve("intact");
    }
}
