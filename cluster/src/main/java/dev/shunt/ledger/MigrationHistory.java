package dev.shunt.ledger;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.merge.PastMigration;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The last migrations, in the order in which they ended. For those that went live, that is the order of the versions. */
public record MigrationHistory(List<Ended> entries) {
    static final MigrationHistory EMPTY = new MigrationHistory(List.of());

    private static final int MOST_ENTRIES = 200;
    private static final long MOST_CHARACTERS_OF_EDITS = 8 << 20;

    /** {@code edits} is empty unless it went live, and again once later ones have taken up the room. */
    public record Ended(String token, MigrationReport report, List<DefinitionEdit> edits, long atMillis) {
        /** As in {@link Submission}. */
        public Ended {
            token = Objects.requireNonNullElse(token, "");
        }
    }

    public List<MigrationReport> reports() {
        return entries.stream().map(Ended::report).toList();
    }

    public Optional<Ended> find(long migration) {
        return entries.stream().filter(ended -> ended.report.id() == migration).findFirst();
    }

    List<PastMigration> wentLive() {
        return entries.stream()
                .filter(ended -> ended.report.phase() == Phase.DONE && !ended.edits.isEmpty())
                .map(ended -> new PastMigration(
                        ended.report.id(), ended.report.author(), ended.atMillis, ended.report.message(), ended.edits))
                .toList();
    }

    MigrationHistory with(Ended last) {
        var kept = new ArrayList<>(List.of(last));
        long characters = 0;
        for (Ended ended : entries.reversed().subList(0, Math.min(entries.size(), MOST_ENTRIES - 1))) {
            characters +=
                    ended.edits.stream().mapToLong(MigrationHistory::lengthOf).sum();
            kept.add(
                    characters > MOST_CHARACTERS_OF_EDITS
                            ? new Ended(ended.token, ended.report, List.of(), ended.atMillis)
                            : ended);
        }
        return new MigrationHistory(List.copyOf(kept.reversed()));
    }

    MigrationHistory withRefusedSteps(int count) {
        if (entries.isEmpty()) {
            return this;
        }
        var amended = new ArrayList<>(entries);
        Ended last = amended.removeLast();
        MigrationReport report = last.report.withRefusedSteps(last.report.refusedSteps() + count);
        amended.add(new Ended(last.token, report, last.edits, last.atMillis));
        return new MigrationHistory(List.copyOf(amended));
    }

    private static int lengthOf(DefinitionEdit edit) {
        return edit.sqlBefore().orElse("").length() + edit.sqlAfter().orElse("").length();
    }
}
