package dev.shunt.sources;

import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.FilledColumns;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.GraphVersion;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * What sources need to know of the running migrations.
 *
 * @param widenedTables those to which they add columns, with those
 * @param isSwapping whether a new version cannot be read yet
 * @param shareByTable see {@link FilledColumns#shareFor}
 */
public record RunningChanges(
        Supplier<List<Catalog.Writable>> widenedTables,
        BooleanSupplier isSwapping,
        ToDoubleFunction<String> shareByTable,
        Supplier<GraphVersion> live,
        Supplier<Optional<Instant>> floorOfTime) {
    public static RunningChanges in(Supplier<Journal> journal) {
        return new RunningChanges(
                () -> journal.get().widenedTables(),
                () -> journal.get().swapping().isPresent(),
                table -> FilledColumns.shareFor(table, journal.get()),
                () -> journal.get().live(),
                () -> journal.get().floorOfTime());
    }
}
