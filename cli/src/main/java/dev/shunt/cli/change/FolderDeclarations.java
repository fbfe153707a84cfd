package dev.shunt.cli.change;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceApi.MergedDeclarations;
import dev.shunt.cli.track.BaseFile;
import dev.shunt.cli.track.Declared;
import dev.shunt.client.AdminClient;
import dev.shunt.value.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The sources and sinks of a folder, and those that it was edited from.
 *
 * @param wanted absent if the live ones are to stay as they are
 * @param base and the others are as in {@link SourceApi.MergeDeclarations}
 */
record FolderDeclarations(
        Optional<Declarations> wanted,
        Optional<Map<String, String>> base,
        boolean baseIsUnknown,
        List<Long> ownMigrations) {
    static FolderDeclarations withoutBase(Optional<Declarations> wanted) {
        return new FolderDeclarations(wanted, Optional.empty(), false, List.of());
    }

    static FolderDeclarations since(Declarations old, Optional<Declarations> wanted) {
        return new FolderDeclarations(wanted, Optional.of(old.fingerprints()), false, List.of());
    }

    static FolderDeclarations since(BaseFile.Contents base, Optional<Declarations> wanted, List<Long> ownMigrations) {
        Optional<Map<String, String>> known = base.knownDeclarations().map(Declared::byLabel);
        return new FolderDeclarations(wanted, known, known.isEmpty(), ownMigrations);
    }

    /** What the folder's base takes once the change is live. */
    List<Declared> ownEdits(MergedDeclarations merged) {
        return Stream.concat(sinceBase().stream(), merged.edits().stream().map(Declared::of))
                .distinct()
                .toList();
    }

    private List<Declared> sinceBase() {
        return wanted.map(all -> Declared.between(base.orElse(Map.of()), all.fingerprints()))
                .orElse(List.of());
    }

    MergedDeclarations merge(boolean overwrite, String author, AdminClient client) {
        if (wanted.isEmpty()) {
            return MergedDeclarations.NONE;
        }
        try {
            return client.mergeDeclarations(new SourceApi.MergeDeclarations(
                    wanted.get(), base, baseIsUnknown, ownMigrations, overwrite, author));
        } catch (IllegalStateException failure) {
            // A node of feature level 4 has no such procedure, and tells that only to admins.
            if (hasState(failure, SqlState.UNDEFINED_FUNCTION) || hasState(failure, SqlState.INSUFFICIENT_PRIVILEGE)) {
                return atLevelFour(wanted.get(), client);
            }
            throw failure;
        }
    }

    static Optional<String> wordOfKept(MergedDeclarations merged) {
        return Optional.of(String.join(", ", merged.keeps()))
                .filter(labels -> !labels.isEmpty())
                .map("These stay as they are live, though shunt.toml differs: %s."::formatted);
    }

    static boolean hasState(IllegalStateException failure, SqlState state) {
        return failure.getCause() instanceof SQLException refusal
                && state.code().equals(refusal.getSQLState());
    }

    private MergedDeclarations atLevelFour(Declarations all, AdminClient client) {
        boolean isUnchanged = (base.isPresent() && sinceBase().isEmpty())
                || client.planSources(all).changes().isEmpty();
        return isUnchanged
                ? MergedDeclarations.NONE
                : MergedDeclarations.of(new Problem(Problem.Kind.REFUSED, SourceApi.UPGRADE_FIRST));
    }
}
