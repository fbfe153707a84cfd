package dev.shunt.expiry;

import dev.shunt.admin.RestoreTable;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What expiry needs to know of the live graph.
 *
 * @param expiring its tables that have a retention
 * @param objections says why the rows of one must not expire all the same
 */
record LiveTables(
        long version,
        List<Catalog.Writable> expiring,
        boolean isRestoring,
        Function<Catalog.Writable, Optional<String>> objections) {
    static LiveTables of(GraphVersion live, Function<Catalog.Writable, Optional<String>> objections) {
        return new LiveTables(
                live.number(), expiringIn(live.catalog()), markerIn(live).isPresent(), objections);
    }

    /** By name. */
    static List<Catalog.Writable> expiringIn(Catalog version) {
        return version.tables().values().stream()
                .filter(table -> table.definition().expiry().isPresent())
                .sorted(Comparator.comparing(table -> table.definition().name()))
                .toList();
    }

    /** The table that shows a restore to be unfinished. */
    static Optional<TableDefinition> markerIn(GraphVersion live) {
        return live.catalog().tables().keySet().stream().anyMatch(RestoreTable.MARKER::mayBeNamed)
                ? RestoreTable.MARKER.nameIn(live.sources()).flatMap(live.catalog()::table)
                : Optional.empty();
    }
}
