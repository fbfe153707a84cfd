package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.ledger.Journal;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds a request that takes back an edit which is not live yet. Beside the live graph that looks like no edit, so it would
 * succeed and then be undone. It is refused and not queued, as the earlier edit may drop what no later one can bring back.
 * A hold does not count, since it goes live only if somebody asks again.
 */
final class Retractions {
    private Retractions() {}

    static Optional<String> refusal(ApplyRequest request, PlannedChange planned, Journal journal) {
        List<Unfinished> others = Unfinished.in(journal)
                .filter(other -> !other.submission().hold() && !other.edits().isEmpty())
                .toList();
        if (others.isEmpty()) {
            return Optional.empty();
        }
        // For these it waits its turn, and is merged again.
        Set<String> edited = planned.edits().stream().map(DefinitionEdit::name).collect(Collectors.toSet());
        return others.stream()
                .flatMap(other -> other.edits().stream()
                        .filter(edit -> !edited.contains(edit.name()))
                        .filter(takenBackBy(request, planned, other))
                        .map(edit -> inWords(other, edit.name())))
                .findFirst();
    }

    /** For a request that would attach to a migration, and so takes back all else that its folder has sent. */
    static Optional<String> refusalToAttach(ApplyRequest request, long migration, Journal journal) {
        List<Unfinished> own = Unfinished.in(journal)
                .filter(other -> other.id() != migration && !other.submission().hold())
                .filter(other -> request.plan()
                        .edits()
                        .map(edits -> edits.ownMigrations().contains(other.id()))
                        .orElseGet(
                                () -> request.author().equals(other.submission().author())))
                .toList();
        if (own.isEmpty()) {
            return Optional.empty();
        }
        var folder = new GraphText(request.plan().sources());
        // What an earlier one does to these is overwritten anyway.
        Set<String> edited = Unfinished.in(journal)
                .filter(other -> other.id() == migration)
                .flatMap(attached -> attached.edits().stream().map(DefinitionEdit::name))
                .collect(Collectors.toSet());
        return own.stream()
                .flatMap(other -> other.edits().stream()
                        .filter(edit -> other.id() > migration
                                ? !folder.sqlOf(edit.name()).equals(edit.sqlAfter())
                                : !edited.contains(edit.name())
                                        && folder.sqlOf(edit.name()).equals(edit.sqlBefore()))
                        .map(edit -> inWords(other, edit.name())))
                .findFirst();
    }

    static String inWords(Unfinished other, String name) {
        return ("Migration %d by %s is running or queued, and will change %s to something else."
                        + " Nothing was changed. Stop it with shunt cancel %1$d, or wait for it, and apply again.")
                .formatted(other.id(), other.submission().author(), name);
    }

    private static Predicate<DefinitionEdit> takenBackBy(
            ApplyRequest request, PlannedChange planned, Unfinished other) {
        Predicate<DefinitionEdit> reversed = edit -> planned.requested().definitions().stream()
                .anyMatch(own -> own.name().equals(edit.name())
                        && own.sqlBefore().equals(edit.sqlAfter())
                        && own.sqlAfter().equals(edit.sqlBefore()));
        boolean whole = request.plan().edits().isEmpty();
        boolean sameAuthor = request.author().equals(other.submission().author());
        // A command that was killed may not have noted its migration, so before "no changes" the name is enough.
        // A folder without a base that has other edits keeps what others make live meanwhile.
        boolean speaksForAll = planned.requested().ownMigrations().contains(other.id())
                || (planned.edits().isEmpty() && (whole || sameAuthor))
                || (whole && sameAuthor);
        if (request.plan().sources().isEmpty() || !speaksForAll) {
            return reversed;
        }
        var folder = new GraphText(request.plan().sources());
        return reversed.or(edit -> folder.sqlOf(edit.name()).equals(edit.sqlBefore()));
    }
}
