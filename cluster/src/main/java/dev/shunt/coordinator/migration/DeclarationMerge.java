package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceApi.MergeDeclarations;
import dev.shunt.admin.SourceApi.MergedDeclarations;
import dev.shunt.change.MigrationReport;
import dev.shunt.ledger.Journal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the edits that a {@code shunt.toml} makes to the live sources and sinks. Each is merged by itself, as a view is. */
public record DeclarationMerge(Journal journal, Declarations live, MergeDeclarations request) {
    public MergedDeclarations result() {
        Map<Boolean, List<DeclarationEdit>> differences =
                live.editsTo(request.wanted()).stream().collect(Collectors.partitioningBy(this::isOwnEdit));
        List<DeclarationEdit> edits = differences.get(true);
        return retraction()
                .or(() ->
                        edits.stream().flatMap(edit -> conflict(edit).stream()).findFirst())
                .map(why -> MergedDeclarations.of(new Problem(Problem.Kind.REFUSED, why)))
                .orElseGet(() -> new MergedDeclarations(
                        Optional.empty(),
                        edits,
                        differences.get(false).stream()
                                .map(DeclarationEdit::label)
                                .toList()));
    }

    private boolean isOwnEdit(DeclarationEdit difference) {
        return request.base().isEmpty() || !inBase(difference).equals(difference.fingerprint());
    }

    private Optional<String> inBase(DeclarationEdit edit) {
        return request.base().map(base -> base.get(edit.label()));
    }

    /** Where the base does not tell what the author has seen, the edit may replace only the author's own work. */
    private Optional<String> conflict(DeclarationEdit edit) {
        if (request.overwrite() || (request.base().isPresent() && inBase(edit).equals(edit.replaces()))) {
            return Optional.empty();
        }
        Optional<MigrationReport> last = lastToEdit(edit.label(), journal);
        if (last.filter(report -> report.author().equals(request.author()) && Preparation.wasOne(report, journal))
                .isPresent()) {
            // No base has what was declared on the way to the author's own declaration.
            return Optional.empty();
        }
        Optional<String> why;
        if (inBase(edit).isPresent()) {
            why = Optional.of("You and somebody else have both edited %s.%s"
                    .formatted(
                            edit.label(),
                            last.map(report -> " It was changed in %s.".formatted(inWords(report)))
                                    .orElse("")));
        } else if (request.baseIsUnknown() && edit.fingerprint().isEmpty()) {
            why = Optional.of("shunt.toml lacks %s, and the folder's base does not tell whether you removed it."
                    .formatted(edit.label()));
        } else if (last.isEmpty()
                && edit.replaces().isPresent()
                && (request.baseIsUnknown() || leavesSomethingOut(edit))) {
            why = Optional.of(
                    "This would %s %s, which may be somebody else's: the history does not say who declared it."
                            .formatted(edit.fingerprint().isEmpty() ? "remove" : "replace", edit.label()));
        } else {
            why = last.filter(report -> !report.author().equals(request.author()))
                    .map(report -> "This would undo the change to %s in %s.".formatted(edit.label(), inWords(report)));
        }
        return why.map(
                words -> words
                        + "\nNothing was changed. Bring the live declaration into your shunt.toml, or have yours win with --overwrite.");
    }

    /** Whether it removes a declaration, or parts a table from the table or topic that feeds it. */
    private boolean leavesSomethingOut(DeclarationEdit edit) {
        return edit.fingerprint().isEmpty()
                || edit.source()
                        .filter(spec -> !spec.tables()
                                .entrySet()
                                .containsAll(
                                        live.sources().get(edit.name()).tables().entrySet()))
                        .isPresent();
    }

    /** As in {@link Retractions}: the folder no longer has what it sent with a migration that has yet to swap. */
    private Optional<String> retraction() {
        Map<String, String> wanted = request.wanted().fingerprints();
        return Unfinished.in(journal)
                .filter(other -> request.ownMigrations().contains(other.id())
                        || (request.base().isEmpty()
                                && other.submission().author().equals(request.author())))
                .flatMap(other -> other.declarations().stream()
                        .filter(edit -> !edit.fingerprint().equals(Optional.ofNullable(wanted.get(edit.label()))))
                        .map(edit -> Retractions.inWords(other, edit.label())))
                .findFirst();
    }

    static Optional<MigrationReport> lastToEdit(String label, Journal journal) {
        return LaterEdits.since(0, journal).reversed().stream()
                .filter(report ->
                        report.tables().stream().anyMatch(line -> line.name().equals(label)))
                .findFirst();
    }

    static String inWords(MigrationReport report) {
        return "migration %d by %s".formatted(report.id(), report.author());
    }
}
