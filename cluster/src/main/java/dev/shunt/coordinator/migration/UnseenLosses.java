package dev.shunt.coordinator.migration;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.tables.PeriodChanges;
import dev.shunt.planner.tables.TotalsChanges;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a queued migration from dropping data that came while it waited. {@code --allow-data-loss} was given for the tables
 * as they were, so it holds only for one that is still the same table, with the text that its edit started from.
 */
final class UnseenLosses {
    private UnseenLosses() {}

    /** Why the request must not go from the live version to the next; empty if it may. */
    static Optional<String> of(QueuedMigration entry, GraphVersion live, GraphVersion next) {
        List<Catalog.Writable> losing = Stream.concat(
                        live.catalog().tables().values().stream()
                                .filter(table ->
                                        !ClockTables.has(table.definition().name()) && losesData(table, next)),
                        TotalsChanges.between(live.catalog(), next.catalog()).stream()
                                .map(TotalsChanges.Loss::totals))
                .toList();
        if (losing.isEmpty()) {
            return Optional.empty();
        }
        var liveText = new GraphText(live.sources());
        return losing.stream()
                .filter(table -> !wasSeen(table, entry, liveText))
                .map(table -> ("It would lose data of table %s, which is no longer as this change found it."
                                + "\nNothing was changed. Plan again.")
                        .formatted(table.definition().name()))
                .findFirst();
    }

    private static boolean losesData(Catalog.Writable table, GraphVersion next) {
        return next.catalog()
                .counterpartOf(table)
                .filter(later -> keepsAll(table, later)
                        && PeriodChanges.lossBetween(table, later).isEmpty())
                .isEmpty();
    }

    private static boolean keepsAll(Catalog.Writable table, Catalog.Writable later) {
        Map<Integer, String> had = table.namesByFirstSlot();
        had.values().removeIf(TableDefinition::isRowId);
        return later.store().id().equals(table.store().id())
                ? later.namesByFirstSlot().keySet().containsAll(had.keySet())
                : later.namesByFirstSlot().values().containsAll(had.values());
    }

    private static boolean wasSeen(Catalog.Writable table, QueuedMigration entry, GraphText live) {
        String name = table.definition().name();
        return entry.claim().footprint().readStores().contains(table.store().id())
                && entry.request().edits().orElseThrow().definitions().stream()
                        .anyMatch(edit ->
                                edit.name().equals(name) && edit.sqlBefore().equals(live.sqlOf(name)));
    }
}
