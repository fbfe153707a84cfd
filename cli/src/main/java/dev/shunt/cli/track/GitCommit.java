package dev.shunt.cli.track;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The commit that a folder is checked out at, for the history. */
public final class GitCommit {
    private static final String HEAD = "# branch.oid ";
    private static final long PATIENCE_SECONDS = 2;

    private GitCommit() {}

    /** It ends in "-dirty" if the folder differs from it. Empty outside a repository, or if git does not say in time. */
    public static CompletableFuture<Optional<String>> of(Path folder) {
        Path absolute = folder.toAbsolutePath();
        if (Stream.iterate(absolute, Objects::nonNull, Path::getParent)
                .noneMatch(each -> Files.exists(each.resolve(".git")))) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CompletableFuture.supplyAsync(
                        () -> ask(absolute),
                        task -> Thread.ofPlatform().daemon().start(task))
                .completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    private static Optional<String> ask(Path folder) {
        try {
            Process git = new ProcessBuilder(
                            "git", "--no-optional-locks", "status", "--porcelain=v2", "--branch", "--", ".")
                    .directory(folder.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            List<String> lines = git.inputReader(StandardCharsets.UTF_8).readAllLines();
            String dirty = lines.stream().allMatch(line -> line.startsWith("#")) ? "" : "-dirty";
            return lines.stream()
                    .filter(line -> line.startsWith(HEAD) && !line.endsWith("(initial)"))
                    .map(line -> line.substring(HEAD.length()) + dirty)
                    .findFirst();
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
