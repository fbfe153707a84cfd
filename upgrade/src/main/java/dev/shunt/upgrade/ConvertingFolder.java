package dev.shunt.upgrade;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.shunt.codec.Codec;
import dev.shunt.node.CheckedFile;
import dev.shunt.node.NodeFolder;
import dev.shunt.node.NodeSettings;
import dev.shunt.topology.ClusterShape;
import dev.shunt.upgrade.agree.Attempt;
import dev.shunt.upgrade.agree.Provenance;
import dev.shunt.upgrade.agree.Stage;
import dev.shunt.upgrade.released.FolderSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a conversion does to a node's folder. Each step is noted first, and can be repeated after a crash. */
final class ConvertingFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ConvertingFolder.class);
    private static final List<String> OLD_DATA = List.of("log", "shards", "loads", "shape", "users", "graph");

    /**
     * It has the old identity too, as a fence replaces the files of that.
     *
     * @param isExpendable whether the new cluster is known to have all that the old files do
     */
    record Note(
            FolderSummary.Owner owner,
            Provenance provenance,
            Attempt attempt,
            boolean beginsLog,
            Stage stage,
            boolean isExpendable) {
        Note at(Stage next, boolean expendable) {
            return new Note(owner, provenance, attempt, beginsLog, next, expendable);
        }
    }

    private final NodeSettings settings;
    private final NodeFolder node;
    private final List<CheckedFile> noteFiles;
    private volatile Optional<Note> note;

    ConvertingFolder(NodeSettings settings) throws IOException {
        this.settings = settings;
        node = new NodeFolder(settings.folder());
        noteFiles = node.importNotes().stream().map(CheckedFile::new).toList();
        note = readNote();
    }

    private Optional<Note> readNote() throws IOException {
        for (CheckedFile file : noteFiles) {
            Optional<String> text = file.read();
            if (text.isPresent()) {
                return Optional.of(Codec.decode(Base64.getDecoder().decode(text.get()), Note.class));
            }
        }
        if (noteFiles.stream().map(CheckedFile::path).anyMatch(Files::exists)) {
            throw new IOException(noteFiles.getFirst().path()
                    + " and its copy are damaged. Start this node on an empty folder, and keep this one.");
        }
        return Optional.empty();
    }

    Optional<Note> note() {
        return note;
    }

    void requireStagingToBeOurs() throws Unconvertible {
        if (note.isEmpty() && Files.exists(node.staging())) {
            throw new Unconvertible("the conversion needs the name " + node.staging() + ". Move that elsewhere");
        }
    }

    Path scratch() {
        return node.path().resolve("conversion-scratch");
    }

    /** What an earlier attempt has left counts as free. */
    long freeBytes() throws IOException {
        long staged = 0;
        if (Files.exists(node.staging())) {
            try (Stream<Path> files = Files.walk(node.staging())) {
                staged = files.mapToLong(file -> file.toFile().length()).sum();
            }
        }
        return staged + Files.getFileStore(node.path()).getUsableSpace();
    }

    /**
     * Throws away what any other attempt has left.
     *
     * @param isBeyond whether the old log is longer than the one that is converted, as it may have become since the last start
     */
    void stage(Note wanted, boolean isBeyond, ClusterShape shape) throws IOException {
        if (note.filter(noted -> noted.attempt.isSameAs(wanted.attempt)).isEmpty()) {
            if (note.isPresent()) {
                LOG.warn("The old release has run since a conversion began here, so that one is thrown away.");
            }
            delete(node.staging());
            save(wanted);
        } else if (note.orElseThrow().isExpendable && isBeyond) {
            save(note.orElseThrow().at(note.orElseThrow().stage, false));
        }
        Files.createDirectories(node.staging());
        if (node.shape().isEmpty()) {
            node.save(shape);
        }
        CheckedFile.flushFolder(node.path());
    }

    /** From now on the old release refuses the folder. */
    synchronized void fence(boolean expendable) throws IOException {
        Note now = note.orElseThrow();
        if (!now.stage.reaches(Stage.OVER)) {
            save(now.at(Stage.FENCED, now.isExpendable || expendable));
            node.identify(settings, now.attempt.founding());
        }
    }

    /** For an import that has ended. */
    synchronized void clear() throws IOException {
        Note now = note.orElseThrow();
        if (now.stage == Stage.CLEARED) {
            return;
        }
        save(now.at(Stage.OVER, now.isExpendable));
        node.identify(settings, now.attempt.founding());
        if (now.isExpendable) {
            for (String name : OLD_DATA) {
                delete(node.path().resolve(name));
            }
        } else {
            Path kept = Files.createDirectories(node.path().resolve("unconverted"));
            move(
                    OLD_DATA.stream()
                            .map(node.path()::resolve)
                            .filter(Files::exists)
                            .toList(),
                    kept);
            LOG.warn(
                    "This node's old files were not used, and nothing shows that the cluster has all that they hold."
                            + " They are now in {}, which can be deleted if nothing is missing.",
                    kept);
        }
        deleteScratch();
        save(now.at(Stage.CLEARED, now.isExpendable));
    }

    /** Leaves an ordinary folder. No node may be running in it. */
    void settle() throws IOException {
        clear();
        if (Files.exists(node.staging())) {
            try (Stream<Path> entries = Files.list(node.staging())) {
                move(entries.toList(), node.path());
            }
            delete(node.staging());
        }
        for (CheckedFile file : noteFiles.reversed()) {
            delete(file.path());
        }
    }

    void deleteScratch() throws IOException {
        delete(scratch());
    }

    private void save(Note next) throws IOException {
        for (CheckedFile file : noteFiles) {
            file.write(Base64.getEncoder().encodeToString(Codec.encode(next)));
        }
        note = Optional.of(next);
    }

    private static void move(List<Path> entries, Path folder) throws IOException {
        for (Path entry : entries) {
            Files.move(entry, folder.resolve(entry.getFileName()));
        }
        CheckedFile.flushFolder(folder);
    }

    private void delete(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            CheckedFile.flushFolder(node.path());
        }
    }
}
