package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedGraph.SqlFile;
import dev.shunt.upgrade.released.ReleasedHistory.ViewChange;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * A migration that has neither gone live nor ended, as the request with which it can be queued again. One that had swapped, or
 * was being rolled back, is in the history instead.
 *
 * @param sources the whole graph as it was asked for. Others may have gone live since, so only {@code edits} says what it changes
 * @param edits absent if the files replace whatever is live
 * @param options for one that had begun, those with which the old build would have begun it again, and its budget
 * @param expected the plan that its author confirmed, if it has not begun
 * @param tables what it would have done when it was last planned
 */
public record UnfinishedMigration(
        long id,
        Stage stage,
        Request submission,
        List<SqlFile> sources,
        Optional<EditSet> edits,
        Choices options,
        boolean allowMassDrop,
        Optional<Expected> expected,
        List<ViewChange> tables,
        NamesReached footprint) {

    public enum Stage {
        /** It has never been admitted. */
        QUEUED,
        /** It was admitted, and was being built or waiting to begin again. */
        BEGUN,
        /** It was built, and waited for a person. */
        HELD
    }

    /** Who asked for it, when and how. {@code token} and {@code fingerprint} let a repeated request find it. */
    public record Request(
            String token,
            String fingerprint,
            String author,
            Optional<String> message,
            Optional<String> commit,
            boolean revert,
            boolean hold,
            long atMillis) {
        /** Release 0.2 logged requests that lacked these. */
        public Request {
            token = Objects.requireNonNullElse(token, "");
            author = Objects.requireNonNullElse(author, "");
        }
    }

    /** With no definitions, it only builds live views again. */
    public record EditSet(List<Edit> definitions, boolean tracked, boolean overwrite, List<Long> ownMigrations) {}

    public record Edit(String name, Optional<EditedText> before, Optional<EditedText> after) {}

    /** One statement without its semicolon, and what stands around it in its file. */
    public record EditedText(String path, String leading, String sql, String trailing) {}

    public record Choices(
            boolean fullRefresh,
            boolean allowRebuild,
            boolean allowDataLoss,
            Optional<Limits> budget,
            long retainMillis,
            boolean hold) {}

    public record Limits(
            Optional<Long> windowMillis,
            Optional<Long> diskBytes,
            Optional<Long> memoryBytes,
            Optional<Double> cpuShare,
            Optional<List<String>> mayGoStale) {}

    /** The tables and views in its footprint when it was last planned, and whether it was to build any state or stop any view. */
    public record NamesReached(
            Set<String> edited,
            Set<String> changed,
            Set<String> altered,
            Set<String> read,
            Set<String> inputs,
            Set<String> rebound,
            boolean builds,
            boolean stopsViews) {}

    public record Expected(long version, long lastMigration, String fingerprint, List<ViewChange> tables) {}
}
