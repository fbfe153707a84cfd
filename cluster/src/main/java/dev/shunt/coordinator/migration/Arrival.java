package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.change.MigrationReport;
import dev.shunt.ledger.Journal;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What was live when a request was first sent. A folder without a base takes the place of the whole graph, but only of that one: if
 * the request has to wait, it must not undo what others make live meanwhile.
 */
record Arrival(ApplyRequest request, long version) {
    static Arrival of(ApplyRequest request, Journal journal) {
        return new Arrival(
                request, request.sentAtVersion().orElse(journal.live().number()));
    }

    /** Why these edits must not be made; empty if they may. The author's own earlier requests are the author's to take back. */
    Optional<String> refusalOf(List<DefinitionEdit> edits, Journal journal) {
        if (request.plan().edits().isPresent()) {
            return Optional.empty();
        }
        Set<Long> later = LaterEdits.since(version, journal).stream()
                .map(MigrationReport::id)
                .collect(Collectors.toSet());
        return journal.wentLive().stream()
                .filter(past -> later.contains(past.id()) && !past.author().equals(request.author()))
                .flatMap(past -> edits.stream()
                        .filter(edit -> past.editOf(edit.name()).isPresent())
                        .map(edit -> "While this waited, %s was changed in %s.\nNothing was changed. Plan again."
                                .formatted(edit.name(), past.inWords())))
                .findFirst();
    }
}
