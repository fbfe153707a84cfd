package dev.shunt.engine.build;

import dev.shunt.value.Since;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How many more rows each shard may scan in the background, for each migration that is being built. A row counts once for
 * each input that takes it.
 *
 * @param rowsByMigration the engine knows a migration by its first fill, as a plan's numbers follow one another
 * @param paced the migrations that have only a share of the processors
 * @param pauses in an epoch's order, that scans only finish the pieces that they have begun, until another epoch says otherwise
 * @param rowsPerSecond in an epoch's order, what each node is to grant the paced ones by itself from then on
 */
public record ScanGrant(
        Map<Integer, Long> rowsByMigration,
        Set<Integer> paced,
        boolean pauses,
        @Since(ScanGrant.LEVEL_OF_RATES) Optional<Map<Integer, Double>> rowsPerSecond) {
    public static final int LEVEL_OF_RATES = 6;
    public static final ScanGrant NONE = new ScanGrant(Map.of(), Set.of());

    public ScanGrant(Map<Integer, Long> rowsByMigration, Set<Integer> paced) {
        this(rowsByMigration, paced, false, Optional.empty());
    }

    public ScanGrant pausing() {
        return new ScanGrant(rowsByMigration, paced, true, rowsPerSecond);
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
