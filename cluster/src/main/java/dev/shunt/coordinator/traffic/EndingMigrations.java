package dev.shunt.coordinator.traffic;

import dev.shunt.change.Budget;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a migration end before a large load, if that could make it pass its window, or if it only has its build to save. Once
 * the load has a part of its rows in the stores that are being built, those cannot be read until it has ended.
 */
final class EndingMigrations {
    /** Half of what a gateway waits for a commit. A window with more left is not waited for, as ingest must go on. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    /** The migration may have to be saved and swapped after the load, and the load is slower beside it. */
    private static final int MARGIN = 3;

    private final LeaderTerm term;
    private final Generations generations;
    private final Map<Long, Duration> waitingSince = new HashMap<>();

    EndingMigrations(LeaderTerm term, Generations generations) {
        this.term = term;
        this.generations = generations;
    }

    /** Whether the load must wait. {@code takes} is how long it is thought to take, if that is known. */
    boolean holdBack(long load, Collection<StoreId> tables, Optional<Duration> takes) {
        long needsMillis = Math.min(
                LONGEST_WAIT.toMillis(), MARGIN * takes.orElse(LONGEST_WAIT).toMillis());
        boolean inTheWay = term.state().journal().filling().stream()
                .filter(running -> !running.progress().finished())
                .filter(running -> running.migration().footprint().dependsOnAny(tables))
                .anyMatch(running -> generations.hasBuilt(running)
                        || millisLeft(running)
                                .filter(left -> left > 0 && left <= needsMillis)
                                .isPresent());
        if (!inTheWay || term.ledger().hasLargeLoad()) {
            // The time behind another load does not count.
            return inTheWay;
        }
        // One migration after another must not keep it out.
        waitingSince.keySet().retainAll(term.ledger().openLoads());
        Duration since = waitingSince.computeIfAbsent(load, _ -> term.loop().now());
        return term.loop().since(since).compareTo(LONGEST_WAIT) < 0;
    }

    /** The window as it was asked for, which for a rebuild holds the way back too. */
    private Optional<Long> millisLeft(RunningMigration running) {
        Migration migration = running.migration();
        return migration
                .options()
                .budget()
                .flatMap(Budget::windowMillis)
                .or(migration::windowMillis)
                .map(window ->
                        migration.startedAtMillis() + window - term.loop().wallMillis());
    }
}
