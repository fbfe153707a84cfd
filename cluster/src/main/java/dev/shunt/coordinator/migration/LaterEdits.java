package dev.shunt.coordinator.migration;

import dev.shunt.admin.Expectation;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.Rebuild;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds out whether a definition that a plan edits has been edited since the plan was made. A merge compares only texts,
 * and a table with the same text may be another, with somebody else's rows.
 */
final class LaterEdits {
    private LaterEdits() {}

    /** True also if the history no longer tells. Migrations that the author had started, and knew of, do not count. */
    static boolean overlap(Expectation expected, Edits edits, Journal journal) {
        if (madeVersions(journal).size() < journal.live().number() - expected.version()) {
            return true;
        }
        // A plan lists a table that it renames only under its new name.
        var edited = new HashSet<>(editedNames(expected.tables()));
        edits.definitions().forEach(edit -> edited.add(edit.name()));
        return since(expected.version(), journal).stream()
                .filter(report -> !edits.ownMigrations().contains(report.id()))
                .anyMatch(report -> !Collections.disjoint(edited, editedNames(report.tables())));
    }

    /** The migrations that went live after that version, whenever they began. */
    static List<MigrationReport> since(long version, Journal journal) {
        List<MigrationReport> all = madeVersions(journal);
        int versions = Math.clamp(journal.live().number() - version, 0, all.size());
        return all.subList(all.size() - versions, all.size()).stream()
                .filter(report -> report.phase() != Phase.ROLLED_BACK && report.phase() != Phase.ROLLING_BACK)
                .toList();
    }

    /** One for each of the latest versions, in their order. */
    private static List<MigrationReport> madeVersions(Journal journal) {
        var reports = new ArrayList<>(journal.history().reports());
        reports.removeIf(report -> !hasGoneLive(report) && !hasComeBack(report));
        journal.swapping()
                .ifPresent(current ->
                        reports.add(current.report(current.migration().startedAtMillis())));
        return reports;
    }

    private static boolean hasGoneLive(MigrationReport report) {
        return report.phase() == Phase.DONE && !report.tables().isEmpty();
    }

    /** The way back from a rebuild makes a version too. One that was cancelled in the queue lists no work, and needed none. */
    private static boolean hasComeBack(MigrationReport report) {
        return report.phase() == Phase.ROLLED_BACK && !report.work().isEmpty() && Rebuild.isListedIn(report.tables());
    }

    private static Set<String> editedNames(List<TableChange> tables) {
        return tables.stream()
                .filter(table -> table.action() != TableChange.Action.DOWNSTREAM)
                .map(TableChange::name)
                .collect(Collectors.toSet());
    }
}
