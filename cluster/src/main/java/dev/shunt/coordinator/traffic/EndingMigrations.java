package dev.shunt.coordinator.traffic;

import dev.shunt.change.Budget;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.FilledColumns;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Twins;
import dev.shunt.protocol.LoadManifest;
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
    /** Half of what a gateway waits for its turn, unless its commit is answered with {@code LOCKED}. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    /** For a load that is just large by its rows, if none like it has been timed. */
    private static final Duration UNTIMED_LOAD = Duration.ofSeconds(20);

    /** The migration may have to be saved and swapped after the load, and the load is slower beside it. */
    private static final int MARGIN = 3;

    private final LeaderTerm term;
    private final Generations generations;
    private final Map<Long, Duration> waitsUntil = new HashMap<>();

    EndingMigrations(LeaderTerm term, Generations generations) {
        this.term = term;
        this.generations = generations;
    }

    /** Whether a large statement must wait, before its load has come. */
    boolean holdBack(long load, Collection<StoreId> tables, Optional<Long> rows) {
        return holdBack(
                load,
                tables,
                rows.filter(count -> count > term.limits().largeLoadRows())
                        .map(this::untimed)
                        .orElse(UNTIMED_LOAD));
    }

    /** {@code timed} is how long the load is thought to take. Most that are large only because that is not known are over in a moment. */
    boolean holdBack(LoadManifest load, Optional<Duration> timed) {
        long largeRows = term.limits().largeLoadRows();
        return (timed.isPresent() || load.rows() >= largeRows)
                && holdBack(load.load(), load.keys().tables(), timed.orElseGet(() -> untimed(load.rows())));
    }

    private Duration untimed(long rows) {
        return UNTIMED_LOAD.multipliedBy(rows).dividedBy(term.limits().largeLoadRows());
    }

    private boolean holdBack(long load, Collection<StoreId> tables, Duration takes) {
        Optional<Long> millisToWait = term.state().journal().filling().stream()
                .filter(running -> !running.progress().finished())
                .filter(running -> running.migration().footprint().dependsOnAny(tables))
                .flatMap(running -> millisLeft(running)
                        .filter(left -> left > 0 && left <= MARGIN * takes.toMillis())
                        .or(() -> Optional.of(0L).filter(_ -> generations.hasBuilt(running)))
                        .stream())
                .max(Long::compare)
                .or(() -> Optional.of(0L).filter(_ -> wouldPutOffASwap(tables)));
        if (millisToWait.isEmpty() || term.ledger().loads().hasLargeLoad()) {
            // The time behind another load does not count.
            return millisToWait.isPresent();
        }
        // One migration after another must not keep it out.
        waitsUntil.keySet().retainAll(term.ledger().loads().openLoads());
        long longest = Math.max(LONGEST_WAIT.toMillis(), millisToWait.get());
        Duration now = term.loop().now();
        return now.compareTo(waitsUntil.computeIfAbsent(load, _ -> now.plusMillis(longest))) < 0;
    }

    /** A migration with nothing to build never gets twins, so it can end only between two loads. One that waits for a source may take hours. */
    private boolean wouldPutOffASwap(Collection<StoreId> tables) {
        Journal journal = term.state().journal();
        return journal.running().stream()
                .filter(running -> running.readyToSwap()
                        && !running.migration().hold()
                        && !running.migration().needsFilling())
                .anyMatch(running ->
                        FilledColumns.of(running.plan(), journal.live().catalog())
                                        .isEmpty()
                                && Twins.addsStateBelow(tables, running.migration(), journal));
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
