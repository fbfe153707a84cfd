package dev.shunt.cli.track;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.Expectation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.PlainJson;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.value.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Where a folder keeps its base for one cluster: in {@code .shunt}, which git is told to ignore. */
public record BaseFile(Path path) {
    private static final String FOLDER = ".shunt";

    /**
     * @param files the folder's own text as far as it has been applied. Empty until the first apply has succeeded
     * @param pending migrations that the folder started, and whose end it has not seen, oldest first
     * @param feeds in a base that 0.4 or an earlier release wrote, one fingerprint of all of shunt.toml's declarations
     * @param declarations those of shunt.toml, as far as they have been applied
     * @param feedsAreOutdated whether a saved plan may have changed declarations since {@code feeds} was written
     * @param sourceTables of a dbt project, all that its sources have named. Empty in a base that an earlier release wrote last
     */
    public record Contents(
            List<SourceFile> files,
            List<Pending> pending,
            Optional<String> feeds,
            Optional<List<Declared>> declarations,
            Optional<Boolean> feedsAreOutdated,
            Optional<List<String>> sourceTables) {
        public Contents(
                List<SourceFile> files,
                List<Pending> pending,
                Optional<String> feeds,
                Optional<List<Declared>> declarations) {
            this(files, pending, feeds, declarations, Optional.empty(), Optional.empty());
        }

        public static Contents of(List<SourceFile> files) {
            return new Contents(files, List.of(), Optional.empty(), Optional.empty());
        }

        /** Empty if it has only {@code feeds}. */
        public Optional<List<Declared>> knownDeclarations() {
            return declarations.or(() -> feeds.isPresent() ? Optional.empty() : Optional.of(List.of()));
        }

        Contents with(List<SourceFile> nowFiles, List<Pending> nowPending) {
            return new Contents(nowFiles, nowPending, feeds, declarations, feedsAreOutdated, sourceTables);
        }

        Contents withOutdatedFeeds() {
            return new Contents(files, pending, feeds, declarations, Optional.of(true), sourceTables);
        }

        Contents withSourceTables(Set<String> named) {
            var all = new TreeSet<>(named);
            sourceTables.ifPresent(all::addAll);
            return new Contents(files, pending, feeds, declarations, feedsAreOutdated, Optional.of(List.copyOf(all)));
        }

        Contents declaring(List<Declared> edits) {
            return edits.isEmpty()
                    ? this
                    : knowing(Declared.byLabel(Lists.concatenate(declarations.orElse(List.of()), edits)));
        }

        /** Lists these, if it has only {@code feeds}, and that is their fingerprint. That stays, as the earlier command line reads it. */
        Contents recognizing(Declarations all) {
            return feeds.filter(known -> declarations.isEmpty()
                            && !feedsAreOutdated.orElse(false)
                            && known.equals(Expectation.fingerprintOf(
                                    all.sinks().isEmpty()
                                            ? List.of(all.sources())
                                            : List.of(all.sources(), all.sinks()))))
                    .map(_ -> knowing(all.fingerprints()))
                    .orElse(this);
        }

        private Contents knowing(Map<String, String> fingerprints) {
            return new Contents(
                    files,
                    pending,
                    feeds,
                    Optional.of(Declared.between(Map.of(), fingerprints)),
                    Optional.empty(),
                    sourceTables);
        }
    }

    /** @param token that of its request, for as long as no reply has told the migration's number */
    public record Pending(
            long migration, List<DefinitionEdit> edits, Optional<String> token, Optional<List<Declared>> declarations) {
        Pending numbered(long number) {
            return new Pending(number, edits, Optional.empty(), declarations);
        }
    }

    /** {@code file} is the graph's name if that is a single file, as a folder may hold several such graphs. */
    public static BaseFile of(Path folder, Optional<String> file, String graphId) {
        UUID key = UUID.nameUUIDFromBytes((graphId + file.orElse("")).getBytes(StandardCharsets.UTF_8));
        return new BaseFile(folder.resolve(FOLDER).resolve("base-" + key + ".json"));
    }

    /** Whether this is the base for that cluster, of a folder or else of one of these files. */
    public boolean isFor(String graphId, List<SourceFile> graph) {
        return Stream.concat(Stream.of(Optional.<String>empty()), graph.stream().map(file -> Optional.of(file.path())))
                .anyMatch(file ->
                        of(Path.of(""), file, graphId).path.getFileName().equals(path.getFileName()));
    }

    /** For any cluster. */
    static boolean mayExistIn(Path folder) {
        return Files.isDirectory(folder.resolve(FOLDER));
    }

    /** For any cluster, as one has no id before its first migration. */
    public static void checkWritableIn(Path folder) {
        new BaseFile(folder.resolve(FOLDER).resolve("base")).checkWritable();
    }

    /** To find out before a migration begins, while failing still changes nothing. */
    public void checkWritable() {
        try {
            Path folder = Files.createDirectories(path.getParent());
            Files.writeString(folder.resolve(".gitignore"), "*\n");
            Files.delete(Files.createTempFile(folder, "trial", ""));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot keep the folder's base in " + path.getParent() + ": " + e, e);
        }
    }

    public boolean exists() {
        return Files.exists(path);
    }

    /** Two commands may run in one folder at once, so it is read and written under a lock. */
    public Contents update(UnaryOperator<Contents> change) {
        try {
            Path folder = Files.createDirectories(path.getParent());
            try (var channel = FileChannel.open(
                            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = channel.lock()) {
                Contents before =
                        exists() ? PlainJson.read(Files.readString(path), Contents.class) : Contents.of(List.of());
                Contents after = change.apply(before);
                if (!after.equals(before)) {
                    Files.writeString(folder.resolve(".gitignore"), "*\n");
                    Files.move(
                            Files.writeString(folder.resolve("next"), PlainJson.write(after)),
                            path,
                            StandardCopyOption.ATOMIC_MOVE);
                }
                return after;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot keep the folder's base in " + path + ": " + e, e);
        }
    }
}
