package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Submission;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.stream.Stream;

/** A migration, running or queued, whose edits are not live and may come to be. */
record Unfinished(long id, Submission submission, List<DefinitionEdit> edits, List<DeclarationEdit> declarations) {
    static Stream<Unfinished> in(Journal journal) {
        return Stream.concat(
                journal.running().stream()
                        .filter(running -> !running.swapped() && !running.isUndoing())
                        .map(running -> new Unfinished(
                                running.migration().id(),
                                running.migration().submission(),
                                running.migration().edits(),
                                running.declarationEdits())),
                journal.queue().entries().stream()
                        .map(queued -> new Unfinished(
                                queued.id(),
                                queued.submission(),
                                queued.request().edits().orElseThrow().definitions(),
                                queued.request().declarationEdits())));
    }
}
