package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.Undo;
import dev.shunt.change.Phase;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory.Ended;
import dev.shunt.merge.PastMigration;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;

/** Finds the edits that undo a migration. They are merged like any others, which finds what later ones depend on. */
public final class Reversals {
    private Reversals() {}

    /** Without a number, they lead back to the version before the live one. */
    public static Undo of(Journal journal, Optional<Long> migration) {
        return migration.map(id -> ofMigration(journal, id)).orElseGet(() -> ofLastSwap(journal));
    }

    private static Undo ofLastSwap(Journal journal) {
        List<PastMigration> past = journal.wentLive();
        return journal.revertSources()
                .map(earlier -> new Undo(
                        Optional.empty(),
                        past.reversed().stream().findFirst().map(PastMigration::id),
                        new GraphText(journal.live().sources()).editsTo(new GraphText(earlier))))
                .orElseGet(() -> Undo.refused("There is no earlier version. Nothing was changed."));
    }

    private static Undo ofMigration(Journal journal, long id) {
        Optional<Ended> ended = journal.history().find(id);
        if (ended.isEmpty()) {
            boolean unfinished =
                    journal.running(id).isPresent() || journal.queue().find(id).isPresent();
            return Undo.refused(
                    unfinished
                            ? "Migration %d has not ended. To stop it, run shunt cancel %<d.".formatted(id)
                            : "The history has no migration %d. Nothing was changed.".formatted(id));
        }
        boolean wentLive = ended.get().report().phase() == Phase.DONE
                && !ended.get().report().tables().isEmpty();
        if (!wentLive || ended.get().edits().isEmpty()) {
            return Undo.refused("Migration %d %s. Nothing was changed."
                    .formatted(id, wentLive ? "has no definitions in the history any more" : "changed nothing"));
        }
        return new Undo(
                Optional.empty(),
                Optional.of(id),
                ended.get().edits().stream().map(DefinitionEdit::reversed).toList());
    }
}
