package dev.shunt.engine.build;

import java.util.Map;

/**
 * How many more rows each shard may scan in the background, for each migration that is being built. A row counts once for
 * each input that takes it.
 *
 * @param rowsByMigration the engine knows a migration by its first fill, as a plan's numbers follow one another
 * @param pauses in an epoch's order, that scans only finish the pieces that they have begun, until another epoch says otherwise
 */
public record ScanGrant(Map<Integer, Long> rowsByMigration, boolean pauses) {
    public static final ScanGrant NONE = new ScanGrant(Map.of());

    public ScanGrant(Map<Integer, Long> rowsByMigration) {
        this(rowsByMigration, false);
    }

    public ScanGrant pausing() {
        return new ScanGrant(rowsByMigration, true);
    }

    /** For a dataflow with one migration. */
    public static ScanGrant of(long rows) {
        return new ScanGrant(Map.of(0, rows));
    }

    public int migrationOf(int fill) {
        return rowsByMigration.keySet().stream()
                .filter(first -> first <= fill)
                .max(Integer::compare)
                .orElse(0);
    }
}
