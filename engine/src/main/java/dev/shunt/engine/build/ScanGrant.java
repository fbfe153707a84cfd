package dev.shunt.engine.build;

import java.util.Map;
import java.util.Set;

/**
 * How many more rows each shard may scan in the background, for each migration that is being built. A row counts once for
 * each input that takes it.
 *
 * @param rowsByMigration the engine knows a migration by its first fill, as a plan's numbers follow one another
 * @param paced the migrations that have only a share of the processors
 * @param pauses in an epoch's order, that scans only finish the pieces that they have begun, until another epoch says otherwise
 */
public record ScanGrant(Map<Integer, Long> rowsByMigration, Set<Integer> paced, boolean pauses) {
    public static final ScanGrant NONE = new ScanGrant(Map.of(), Set.of());

    public ScanGrant(Map<Integer, Long> rowsByMigration, Set<Integer> paced) {
        this(rowsByMigration, paced, false);
    }

    public ScanGrant pausing() {
        return new ScanGrant(rowsByMigration, paced, true);
    }

    /** For a dataflow with one migration. */
    public static ScanGrant of(long rows) {
        return new ScanGrant(Map.of(0, rows), Set.of());
    }

    public int migrationOf(int fill) {
        return rowsByMigration.keySet().stream()
                .filter(first -> first <= fill)
                .max(Integer::compare)
                .orElse(0);
    }
}
