package dev.shunt.upgrade;

import dev.shunt.node.Importer;
import dev.shunt.node.NodeSettings;
import dev.shunt.transport.Founding;
import dev.shunt.upgrade.ConvertingFolder.Note;
import dev.shunt.upgrade.agree.Attempt;
import dev.shunt.upgrade.agree.Provenance;
import dev.shunt.upgrade.agree.Stage;
import dev.shunt.upgrade.released.FolderSummary;
import dev.shunt.upgrade.released.ReleasedFolder;
import dev.shunt.upgrade.released.UnreadableFolderException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Looks at a node's folder before the node starts, and has it take part in a conversion if it is a released build's. */
public final class Conversion implements Importer {
    @Override
    public Optional<Start> prepare(NodeSettings settings) throws IOException {
        var folder = new ConvertingFolder(settings);
        Optional<Note> note = folder.note();
        try {
            Optional<ReleasedFolder> old = note.isPresent()
                    ? note.map(noted -> ReleasedFolder.reopen(
                            settings.folder(), noted.owner(), noted.provenance().tokens()))
                    : open(settings.folder());
            if (old.isEmpty()) {
                return Optional.empty();
            }
            requireOwner(settings, old.get().owner());
            if (note.filter(noted -> noted.stage().reaches(Stage.OVER)).isPresent()) {
                folder.settle();
                return Optional.empty();
            }
            requireRocksDb();
            folder.requireStagingToBeOurs();
            FolderSummary summary = old.get().summary();
            Provenance provenance =
                    note.map(Note::provenance).orElseGet(() -> Provenance.of(summary.founding(), summary.graphId()));
            return Optional.of(new Participant(settings, folder, old.get(), provenance, summary.log()).agree());
        } catch (Unconvertible | UnreadableFolderException refusal) {
            folder.deleteScratch();
            throw new IOException(Participant.refusalOf(settings, refusal), refusal);
        }
    }

    @Override
    public boolean hasFounded(Founding founding) {
        return Attempt.behind(founding).isPresent();
    }

    /** Empty for any folder but one with a released build's data. The node judges those. */
    private static Optional<ReleasedFolder> open(Path path) throws IOException {
        Path plain = path.resolve("identity");
        boolean saysItIsOld = Files.exists(plain)
                && new String(Files.readAllBytes(plain), StandardCharsets.UTF_8)
                        .startsWith("format " + ReleasedFolder.FORMAT + ",");
        try {
            Optional<ReleasedFolder> old = ReleasedFolder.open(path);
            if (old.isEmpty() && saysItIsOld) {
                for (String name : List.of("founding", "founding.copy", "identity")) {
                    Files.deleteIfExists(path.resolve(name));
                }
            }
            return old;
        } catch (UnreadableFolderException unreadable) {
            if (unreadable.reason() == UnreadableFolderException.Reason.OTHER_FORMAT
                    || (!saysItIsOld && Files.exists(path.resolve("founding")))) {
                return Optional.empty();
            }
            throw unreadable;
        }
    }

    /** It is over half the size of all libraries, and serves only to read these folders, so the archive leaves it out. */
    private static void requireRocksDb() throws Unconvertible {
        if (Conversion.class.getResource("/org/rocksdb/RocksDB.class") == null) {
            throw new Unconvertible("that needs RocksDB, which is shipped beside the release's archive."
                    + " Copy rocksdbjni-*.jar into the release's folder lib on every node, and start them again");
        }
    }

    private static void requireOwner(NodeSettings settings, FolderSummary.Owner owner) throws Unconvertible {
        var expected = new FolderSummary.Owner(
                settings.self().number(),
                settings.founding().name(),
                settings.founding().shardCount(),
                settings.founding().founders());
        if (!owner.equals(expected)) {
            throw new Unconvertible("it holds %s, and not %s".formatted(describe(owner), describe(expected)));
        }
    }

    private static String describe(FolderSummary.Owner owner) {
        return "node-%s of cluster %s with %s shards and %s founders"
                .formatted(owner.node(), owner.cluster(), owner.shardCount(), owner.founders());
    }
}
