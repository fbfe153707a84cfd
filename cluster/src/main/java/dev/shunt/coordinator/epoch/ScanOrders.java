package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.ScanGrant;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** What an epoch tells the nodes about the pace of their scans. Each node keeps to that by itself. */
final class ScanOrders {
    private ScanOrders() {}

    /** @param migrations by first fill, as in a {@link ScanGrant} */
    static ScanGrant withRates(Map<Integer, Pacing> migrations, long mostRows) {
        ScanGrant grant = withRowsFor(Duration.ZERO, migrations, mostRows);
        var rates = new TreeMap<Integer, Double>();
        migrations.forEach((fill, pacing) -> pacing.allowedRowsPerSecond().ifPresent(rate -> rates.put(fill, rate)));
        return new ScanGrant(
                grant.rowsByMigration(),
                grant.paced(),
                false,
                Optional.<Map<Integer, Double>>of(rates).filter(_ -> !rates.isEmpty()));
    }

    /** Below {@link ScanGrant#LEVEL_OF_RATES}, each epoch brings the rows that have been earned since the last. */
    static ScanGrant withRowsFor(Duration time, Map<Integer, Pacing> migrations, long mostRows) {
        var rows = new TreeMap<Integer, Long>();
        var paced = new TreeSet<Integer>();
        migrations.forEach((fill, pacing) -> {
            pacing.allowedRowsPerSecond().ifPresent(_ -> paced.add(fill));
            rows.put(
                    fill,
                    pacing.allowedRowsPerSecond()
                            .map(rate -> Math.min(mostRows, (long) Math.ceil(rate * time.toNanos() / 1e9)))
                            .orElse(mostRows));
        });
        return new ScanGrant(rows, paced);
    }
}
