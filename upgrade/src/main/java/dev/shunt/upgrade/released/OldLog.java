package dev.shunt.upgrade.released;

import com.fasterxml.jackson.core.JacksonException;
import dev.shunt.upgrade.released.ReleasedLog.Position;
import dev.shunt.upgrade.released.ReleasedLog.Voters;
import dev.shunt.upgrade.released.UnreadableFolderException.Reason;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;

/** A voter's log as the old build would have repaired it: the newest sound snapshot, and the entries that continue it. */
final class OldLog {
    private static final String SEGMENTS = "ratis/00000000-0000-0000-0000-000000000001/current";
    private static final Pattern SNAPSHOT = Pattern.compile("snapshot-(\\d{20})");
    private static final String PEER_PREFIX = "node-";

    /** The file has a checksum of the rest, then these two, and then the ledger. */
    private record SnapshotHead(Path path, Position last, LogEntryProto voters) {}

    private final Path folder;
    private final Optional<SnapshotHead> snapshot;
    private final List<Path> damagedSnapshots = new ArrayList<>();
    private final Position base;
    private final List<OldSegment> all;
    private final List<OldSegment> kept;

    private OldLog(Path folder) throws IOException {
        this.folder = folder;
        // A voter that took the lead on an old disk had spoilt its log, and marked it so.
        boolean condemned = Files.exists(folder.resolve("condemned"));
        snapshot = condemned ? Optional.empty() : newestSoundSnapshot();
        base = snapshot.map(SnapshotHead::last).orElse(Position.EMPTY);
        OldSegment.Flush unfinished = checked("flushing", 2 * Long.BYTES)
                .map(note -> new OldSegment.Flush(note.getLong(), note.getLong()))
                .orElse(OldSegment.Flush.NONE);
        all = condemned ? List.of() : OldSegment.allIn(folder.resolve(SEGMENTS), unfinished);
        kept = runThatContinuesTheSnapshot();
    }

    /** Empty if the node never had a vote. */
    static Optional<OldLog> in(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return Optional.empty();
        }
        var log = new OldLog(folder);
        return log.snapshot.isEmpty() && log.all.isEmpty() && !Files.exists(log.vote()) && !Files.exists(log.intact())
                ? Optional.empty()
                : Optional.of(log);
    }

    ReleasedLog summary() throws IOException {
        Position last = kept.stream()
                .flatMap(segment -> segment.entries().stream())
                .reduce(base, (earlier, later) -> later.index() > earlier.index() ? later : earlier);
        var voters = Stream.concat(
                        snapshot.map(SnapshotHead::voters).stream(),
                        kept.stream().flatMap(segment -> segment.voters().stream()))
                .max(Comparator.comparingLong(LogEntryProto::getIndex))
                .orElse(LogEntryProto.getDefaultInstance())
                .getConfigurationEntry();
        Optional<Long> term = termOfVote();
        return new ReleasedLog(
                Math.max(last.term(), term.orElse(0L)),
                last,
                new Voters(nodes(voters.getPeersList()), nodes(voters.getOldPeersList())),
                lossAfter(last.index(), term.isPresent()));
    }

    private Optional<String> lossAfter(long last, boolean hasVote) throws IOException {
        var losses = new ArrayList<String>();
        damagedSnapshots.stream()
                .filter(file -> Long.parseLong(file.getFileName().toString().replaceAll("\\D", "")) > last)
                .forEach(file -> losses.add(file + " is damaged"));
        all.stream()
                .filter(segment -> segment.heldEntriesAfter(last))
                .forEach(
                        segment -> losses.add(segment.path() + (segment.damaged() ? " is damaged" : " follows a gap")));
        checked("committed", Long.BYTES)
                .map(mark -> mark.getLong())
                .filter(mark -> mark > last)
                .ifPresent(mark -> losses.add("%s ends at entry %d, though %d was committed"
                        .formatted(folder.resolve(SEGMENTS), last, mark)));
        if (!hasVote) {
            losses.add(vote() + " is damaged");
        }
        if (!Files.exists(intact()) || Files.exists(folder.resolve("condemned"))) {
            losses.add(folder + " was empty or damaged, and has not caught up since");
        }
        return losses.stream().findFirst();
    }

    /** Applies the snapshot and the entries after it, committed or not, until the ledger has had enough. */
    OldLedger replay(Predicate<OldLedger> enough) throws IOException {
        Path file = snapshot.map(SnapshotHead::path).orElse(folder);
        try {
            OldLedger ledger = snapshot.isPresent() ? restore(file) : new OldLedger();
            for (OldSegment segment : kept) {
                file = segment.path();
                for (LogEntryProto entry :
                        segment.next() > base.index() ? segment.readEntries() : List.<LogEntryProto>of()) {
                    if (enough.test(ledger)) {
                        return ledger;
                    } else if (entry.getIndex() > base.index() && entry.hasStateMachineLogEntry()) {
                        ledger.apply(
                                entry.getTerm(),
                                entry.getStateMachineLogEntry().getLogData().toByteArray());
                    }
                }
            }
            return ledger;
        } catch (JacksonException | RuntimeException e) {
            // It passed its checksum, so either no released build wrote it, or the rules here are not theirs.
            throw new UnreadableFolderException(Reason.DAMAGED, file, "cannot be replayed: " + e, e);
        }
    }

    private static OldLedger restore(Path file) throws IOException {
        try (DataInputStream input = open(file)) {
            headOf(file, input);
            return OldLedger.restore(input);
        }
    }

    private Optional<SnapshotHead> newestSoundSnapshot() throws IOException {
        for (Path file :
                OldFiles.list(folder.resolve("snapshots"), SNAPSHOT).reversed().keySet()) {
            try (DataInputStream input = open(file);
                    DataInputStream again = open(file)) {
                if (Files.size(file) > Integer.BYTES && input.readInt() == OldFiles.checksum(input)) {
                    return Optional.of(headOf(file, again));
                }
            }
            damagedSnapshots.add(file);
        }
        return Optional.empty();
    }

    private static SnapshotHead headOf(Path file, DataInputStream input) throws IOException {
        input.skipNBytes(Integer.BYTES);
        return new SnapshotHead(
                file, new Position(input.readLong(), input.readLong()), LogEntryProto.parseDelimitedFrom(input));
    }

    private static DataInputStream open(Path file) throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    }

    /** The unbroken run of sound entries that has the snapshot's last, or starts right after it. */
    private List<OldSegment> runThatContinuesTheSnapshot() {
        var run = new ArrayList<OldSegment>();
        for (OldSegment segment : all) {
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

    /** On a full disk Ratis leaves an empty file, having told nobody of its new vote. The one before then stands. */
    private Optional<Long> termOfVote() throws IOException {
        Path file = Files.exists(vote()) && Files.size(vote()) == 0 ? folder.resolve("last-ballot") : vote();
        try {
            var properties = new Properties();
            properties.load(new ByteArrayInputStream(OldFiles.contents(file)));
            return Optional.of(Long.parseLong(properties.getProperty("term", "")))
                    .filter(_ -> properties.containsKey("votedFor"));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** A file of so many bytes and their checksum. One that is missing or damaged says nothing. */
    private Optional<ByteBuffer> checked(String name, int length) throws IOException {
        return Optional.of(ByteBuffer.wrap(OldFiles.contents(folder.resolve(name))))
                .filter(file -> file.limit() == length + Integer.BYTES
                        && file.getInt(length) == OldFiles.checksum(file.array(), 0, length));
    }

    private static Set<Integer> nodes(List<RaftPeerProto> peers) {
        return peers.stream()
                .map(peer -> Integer.parseInt(peer.getId().toStringUtf8().substring(PEER_PREFIX.length())))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Path vote() {
        return folder.resolve(SEGMENTS).resolve("raft-meta");
    }

    private Path intact() {
        return folder.resolve("intact");
    }
}
