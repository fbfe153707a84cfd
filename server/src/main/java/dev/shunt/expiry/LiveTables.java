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
        Function<TableDefinition, Optional<String>> objections) {
    static LiveTables of(GraphVersion live, Function<TableDefinition, Optional<String>> objections) {
        return new LiveTables(
                live.number(),
                live.catalog().tables().values().stream()
                        .filter(table -> table.definition().expiry().isPresent())
                        .sorted(Comparator.comparing(table -> table.definition().name()))
                        .toList(),
                live.catalog().tables().keySet().stream().anyMatch(RestoreTable.MARKER::mayBeNamed)
                        && RestoreTable.MARKER.nameIn(live.sources()).isPresent(),
                objections);
    }
}
