package dev.shunt.coordinator.traffic;

import dev.shunt.admin.RestoreFence;
import dev.shunt.admin.RestoreTable;
import dev.shunt.algebra.ClockTables;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.WritePart;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps clients from writing during a restore, which loads the backup's rows anew if it is run again. */
final class RestoredTables {
    private long version = -1;
    private Optional<String> marker = Optional.empty();

    /** By their fingerprints. Only the restore writes to its gate, and only the cluster to the clock's table. */
    private Set<Long> passes = Set.of();

    Optional<String> refusalOf(WritePart part, GraphVersion live) {
        if (version != live.number()) {
            version = live.number();
            Map<String, Catalog.Writable> tables = live.catalog().tables();
            marker = RestoreTable.MARKER.nameIn(live.sources());
            Optional<String> gate = RestoreTable.GATE.nameIn(live.sources());
            passes = tables.keySet().stream()
                    .filter(table -> gate.equals(Optional.of(table)) || table.equals(ClockTables.TICKS))
                    .map(table -> WritePart.fingerprint(tables.get(table)))
                    .collect(Collectors.toSet());
        }
        return marker.filter(_ -> part.commitIf().filter(this::areOfAClient).isPresent())
                .map(table -> "the write was not committed: " + RestoreFence.unfinished(table));
    }

    /** A restore loads nothing once there is a source. */
    private boolean areOfAClient(WritePart.Conditions conditions) {
        return conditions.sourceOffset().isEmpty()
                && Arrays.stream(conditions.tables()).noneMatch(passes::contains);
    }
}
