package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.ReleasedState.Shape;
import dev.shunt.upgrade.released.UnreadableFolderException.Reason;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The folder of one node of a released build. Nothing may write to it while it is read, so the caller holds its lock. */
public final class ReleasedFolder {
    public static final int FORMAT = 5;

    private static final Pattern ANY_OWNER = Pattern.compile("format (\\d{1,9}), .+");
    private static final Pattern OWNER =
            Pattern.compile("format 5, node-(\\d{1,9}) of cluster (.+) with (\\d{1,9}) shards and (\\d{1,9}) founders");
    private static final Pattern SHARD = Pattern.compile("shard-(\\d{1,9})");
    private static final Pattern NOT_SCRATCH = Pattern.compile("(?!scratch$).+");

    private final Path path;
    private final FolderSummary.Owner owner;
    private final Set<String> founding;

    private ReleasedFolder(Path path, FolderSummary.Owner owner, Set<String> founding) {
        this.path = path;
        this.owner = owner;
        this.founding = founding;
    }

    /**
     * Reads only the files that say whose it is. Empty if it holds no data: it is missing or new, or its node never reached a
     * cluster.
     *
     * @throws UnreadableFolderException if it is in another format, or damage hides whose it is
     */
    public static Optional<ReleasedFolder> open(Path path) throws IOException {
        List<Path> copies = List.of(path.resolve("founding"), path.resolve("founding.copy"));
        for (Path copy : copies) {
            Optional<String> line = OldFiles.checkedLine(copy);
            if (line.isPresent()) {
                int tab = line.get().lastIndexOf('\t');
                FolderSummary.Owner owner =
                        ownerIn(copy, tab < 0 ? line.get() : line.get().substring(0, tab));
                List<String> words = List.of(line.get().substring(tab + 1).split(" ", -1));
                boolean hasJoined = !Set.of("unknown", "proposed").contains(words.getFirst());
                return hasJoined || hasData(path)
                        ? Optional.of(new ReleasedFolder(path, owner, new TreeSet<>(words.subList(1, words.size()))))
                        : Optional.empty();
            }
        }
        Path plain = path.resolve("identity");
        if (!hasData(path)) {
            return Optional.empty();
        }
        FolderSummary.Owner owner =
                ownerIn(plain, new String(OldFiles.contents(plain), StandardCharsets.UTF_8).strip());
        var folder = new ReleasedFolder(path, owner, Set.of());
        Optional<Path> damaged = copies.stream().filter(Files::exists).findFirst();
        // An only node has no other to mislead, and no other copy of its data.
        if (damaged.isPresent()
                && folder.shape().map(shape -> shape.places().size()).orElse(owner.founders()) > 1) {
            throw UnreadableFolderException.damaged(
                    damaged.get(), "neither copy says which cluster this folder belongs to");
        }
        return Optional.of(folder);
    }

    /** For a folder whose identity is known from an earlier {@link #summary}, and whose files for that may have been replaced. */
    public static ReleasedFolder reopen(Path path, FolderSummary.Owner owner, Set<String> founding) {
        return new ReleasedFolder(path, owner, founding);
    }

    private static FolderSummary.Owner ownerIn(Path file, String line) throws UnreadableFolderException {
        Matcher owner = OWNER.matcher(line);
        if (owner.matches()) {
            return new FolderSummary.Owner(
                    Integer.parseInt(owner.group(1)),
                    owner.group(2),
                    Integer.parseInt(owner.group(3)),
                    Integer.parseInt(owner.group(4)));
        }
        Matcher format = ANY_OWNER.matcher(line);
        if (format.matches() && Integer.parseInt(format.group(1)) != FORMAT) {
            throw new UnreadableFolderException(
                    Reason.OTHER_FORMAT, file, "says disk format " + format.group(1) + ", and not " + FORMAT, null);
        }
        throw UnreadableFolderException.damaged(file, "it does not say which node this folder belongs to");
    }

    private static boolean hasData(Path path) throws IOException {
        return Stream.of("log", "shape", "users").map(path::resolve).anyMatch(Files::exists)
                || !OldFiles.list(path.resolve("shards"), NOT_SCRATCH).isEmpty()
                || !OldFiles.list(path.resolve("loads"), NOT_SCRATCH).isEmpty();
    }

    public FolderSummary.Owner owner() {
        return owner;
    }

    /** The newest that the node was told of, for finding the others before a log is chosen. A damaged one counts as none. */
    public Optional<Shape> shape() throws IOException {
        Optional<String> json = OldFiles.checkedLine(path.resolve("shape"));
        return json.isEmpty() ? Optional.empty() : Optional.of(OldCodec.readJson(json.get(), Shape.class));
    }

    /** Verifies the whole log. Damage to it is no failure here, but part of the answer. */
    public FolderSummary summary() throws IOException {
        Optional<OldLog> log = OldLog.in(path.resolve("log"));
        boolean wasNamedAtBirth = founding.stream().anyMatch(token -> !token.startsWith("late-"));
        return new FolderSummary(
                owner,
                founding,
                wasNamedAtBirth ? Optional.empty() : graphId(log),
                log.isPresent() ? Optional.of(log.get().summary()) : Optional.empty());
    }

    /** The end of a log may never be committed. But a swap is logged only once the entry that drew the id has been. */
    private Optional<String> graphId(Optional<OldLog> log) throws IOException {
        if (log.isPresent()) {
            Optional<String> logged = log.get()
                    .replay(ledger -> ledger.committedGraphId().isPresent())
                    .committedGraphId();
            if (logged.isPresent()) {
                return logged;
            }
        }
        return OldFiles.checkedLine(path.resolve("graph"));
    }

    /** Applies all of this node's log by the old rules. That is right only for the newest log among a majority of the voters, as a leader with it would have committed all of it. */
    public ReleasedState replay() throws IOException {
        Path folder = path.resolve("log");
        return OldLog.in(folder)
                .orElseThrow(() -> new UnreadableFolderException(Reason.NOT_HELD, folder, "has no log", null))
                .replay(_ -> false)
                .state();
    }

    /** This node's copy of a load's file, verified. */
    public byte[] read(FileOfLoad file) throws IOException {
        Path copy = path.resolve(CommittedTail.pathOf(file));
        if (!Files.exists(copy)) {
            throw new UnreadableFolderException(Reason.NOT_HELD, copy, "is missing", null);
        }
        byte[] contents = Files.readAllBytes(copy);
        if (!file.matches(contents)) {
            throw UnreadableFolderException.damaged(copy, "it fails its checksum");
        }
        return contents;
    }

    /**
     * A shard's files, which may be behind or damaged.
     *
     * @param doubted whether the old build had put them apart, as nothing showed whose they are. They then count only
     *     if their {@linkplain ReleasedReplica#digest digest} agrees with another node's
     */
    public record ShardCopy(int shard, boolean doubted) {}

    /** It opens none of them. */
    public List<ShardCopy> shards() throws IOException {
        var copies = new ArrayList<ShardCopy>();
        for (boolean doubted : List.of(false, true)) {
            OldFiles.list(shardsFolder(doubted), SHARD)
                    .values()
                    .forEach(name -> copies.add(new ShardCopy(Integer.parseInt(name.group(1)), doubted)));
        }
        return copies;
    }

    /**
     * Opens a copy as it stands at the checkpoint. At {@link CheckpointName#ORIGIN} every shard is empty, and needs none.
     *
     * @param scratch a folder of the caller's, outside the old files. RocksDB's library is unpacked there, and checkpoints that
     *     were only staged are applied there, which takes as much room as their files until the replica is closed
     * @throws UnreadableFolderException if the copy does not hold the checkpoint, or is damaged
     */
    public ReleasedReplica replica(ShardCopy copy, CheckpointName checkpoint, Path scratch) throws IOException {
        Path folder = shardsFolder(copy.doubted).resolve("shard-" + copy.shard);
        return new ReleasedReplica(OldDatabase.open(folder, checkpoint, scratch), copy.shard, owner.shardCount());
    }

    private Path shardsFolder(boolean doubted) {
        return path.resolve(doubted ? "shards/unverified" : "shards");
    }
}
