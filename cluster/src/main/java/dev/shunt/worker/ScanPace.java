package dev.shunt.worker;

import dev.shunt.engine.build.ScanGrant;
import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Holds this node's scans to the pace of each migration that has only a share of the processors, during epochs and between them. */
final class ScanPace {
    private static final Duration TURN = Duration.ofMillis(15);

    private final EventLoop loop;
    private final Predicate<ScanGrant> scans;
    private Map<Integer, Double> rowsPerSecond = Map.of();

    /** The parts of a row that have been earned. */
    private final Map<Integer, Double> remainders = new TreeMap<>();

    private boolean ticking;

    /** @param scans takes a grant, and says whether any scan may want another */
    ScanPace(EventLoop loop, Predicate<ScanGrant> scans) {
        this.loop = loop;
        this.scans = scans;
    }

    /** For each epoch that advances the backfills. */
    void follow(ScanGrant ordered) {
        rowsPerSecond = ordered.rowsPerSecond().orElse(Map.of());
        remainders.keySet().retainAll(rowsPerSecond.keySet());
        if (!ticking && !rowsPerSecond.isEmpty()) {
            awaitTurn();
        }
    }

    private void awaitTurn() {
        ticking = true;
        Duration since = loop.now();
        loop.schedule(TURN, () -> {
            ticking = false;
            if (!rowsPerSecond.isEmpty() && scans.test(earnedIn(loop.since(since)))) {
                awaitTurn();
            }
        });
    }

    private ScanGrant earnedIn(Duration time) {
        var rows = new TreeMap<Integer, Long>();
        rowsPerSecond.forEach((migration, rate) -> {
            double earned = remainders.getOrDefault(migration, 0.0) + rate * time.toNanos() / 1e9;
            rows.put(migration, (long) earned);
            remainders.put(migration, earned % 1);
        });
        return new ScanGrant(rows, Set.copyOf(rows.keySet()));
    }
}
