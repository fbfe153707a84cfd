package dev.shunt.coordinator.epoch;

import dev.shunt.algebra.ClockTables;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.planner.Downstream;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a migration end that heavy writes make begin again and again. Only a backfill can take such a write, so the next one has
 * to wait until the migration has ended. It is known by its table and its size. If ordinary ingest looks the same, then all
 * writers of those tables wait, but only for a few seconds, and for a build that is short.
 *
 * <p>Ingest must not stop for a migration. So whoever waits is let in once the other writes have fallen to under half for a while.
 * What waits has not been committed, so nothing depends on any of this but the migration's end, and a new coordinator learns it anew.
 */
public final class DeferredWrites {
    private static final Logger LOG = LoggerFactory.getLogger(DeferredWrites.class);

    /** A writer's next try must still fit into ten seconds. */
    private static final Duration LONGEST_STOP = Duration.ofSeconds(7);

    /** It is estimated under the writes that would then be waiting. */
    private static final double SECONDS_OF_A_SHORT_BUILD = 10;

    /** A write that is told to come again is back within this. */
    private static final Duration LONGEST_ABSENCE = Duration.ofSeconds(2);

    private static final int MOST_DOUBLINGS = 6;

    private final LeaderTerm term;

    /** The migrations that a heavy write has made begin again. Transactions are looked at only while there are some. */
    private final Set<Long> restarted = new HashSet<>();

    private final Set<Long> awaited = new HashSet<>();
    private WriteSample sample = new WriteSample();

    /** Of those that have been asked about and not taken, as that happens again with every other write. */
    private final Map<WritePart.Id, WriteSize> sizes = new HashMap<>();

    private WriteSize threshold = WriteSize.NONE;

    /** The transactions that were taken since a migration last began again. */
    private long taken;

    private Duration countedFrom = Duration.ZERO;

    /** What each write that is taken adds to the time for which others may be deferred. */
    private Duration earnedByAWrite = Duration.ZERO;

    private Duration until = Duration.ZERO;
    private Optional<Duration> lastDeferredAt = Optional.empty();
    private int givenUp;
    private long restartsToSitOut;

    DeferredWrites(LeaderTerm term) {
        this.term = term;
    }

    void attaching(CommitPoint point) {
        sample.attaching(point);
    }

    /** Call it before the migration is put back in the queue, so that it begins after all that has not been deferred. */
    void overwhelmed(Migration migration, List<StoreId> stores, CommitPoint from, List<Portion> writes) {
        // A hold may last for weeks, and one heavy write alone is no reason for anybody to wait.
        if (migration.hold()) {
            return;
        }
        if (!restarted.add(migration.id())) {
            sample.tryEnded(migration.startedAtMillis(), from);
            choose(migration, tablesAbove(stores), writes);
        }
        taken = 0;
        countedFrom = term.loop().now();
    }

    private void choose(Migration migration, List<StoreId> tables, List<Portion> writes) {
        WriteSize wider = threshold;
        for (WriteSize suspect : WriteSize.halfOfTheLargest(writes, tables)) {
            wider = sample.isRare(wider.or(suspect)) && !sample.mostlyPass(suspect) ? wider.or(suspect) : wider;
        }
        boolean sitsOut = restartsToSitOut-- > 0;
        if (!sitsOut && !wider.equals(threshold)) {
            defer(migration, wider);
        } else if (!sitsOut
                && migration.secondsAtItsPace(term.shape().shardCount()) <= SECONDS_OF_A_SHORT_BUILD
                && !tables.isEmpty()) {
            defer(migration, threshold.or(WriteSize.oneRowOfEach(tables)));
            // Ordinary ingest waits now, and it is none the better for the writes of other tables.
            earnedByAWrite = Duration.ZERO;
        } else if (!awaited.isEmpty()) {
            awaited.add(migration.id());
        }
    }

    private void defer(Migration migration, WriteSize least) {
        if (awaited.isEmpty()) {
            earnedByAWrite = term.loop().since(countedFrom).multipliedBy(2).dividedBy(Math.max(1, taken));
        }
        threshold = least;
        awaited.add(migration.id());
        LOG.warn(
                "until migration {} has ended, transactions wait that write at least so many rows of a table: {}",
                migration.id(),
                threshold.rows());
    }

    private List<StoreId> tablesAbove(List<StoreId> stores) {
        var dataflow = term.state().journal().dataflow();
        return dataflow.stores().stream()
                .filter(store -> !(store instanceof Store.Derived) && !isClock(store.id()))
                .map(Store::id)
                .filter(table -> !Collections.disjoint(Downstream.of(List.of(table), List.of(dataflow)), stores))
                .toList();
    }

    /** Its ticks are no ingest, and all views of the time would stand still without them. */
    private boolean isClock(StoreId table) {
        return Optional.ofNullable(term.state().catalogOfTheClock().tables().get(ClockTables.TICKS))
                .filter(ticks -> ticks.store().id().equals(table))
                .isPresent();
    }

    /** Whether the transaction that begins with this piece must wait. Ask only for one that nobody else is waiting for. */
    public boolean defers(WritePart part) {
        if (awaited.isEmpty()
                || !sizes.computeIfAbsent(part.transaction(), _ -> WriteSize.of(part))
                        .reaches(threshold)) {
            return false;
        }
        Duration now = term.loop().now();
        if (lastDeferredAt
                .filter(at -> now.minus(at).compareTo(LONGEST_ABSENCE) < 0)
                .isEmpty()) {
            until = now.plus(LONGEST_STOP);
        }
        lastDeferredAt = Optional.of(now);
        if (now.compareTo(until) > 0) {
            LOG.warn("writes no longer wait for the migrations {}, as ingest must go on", awaited);
            restartsToSitOut = 1L << Math.min(givenUp++, MOST_DOUBLINGS);
            stopDeferring();
        }
        return !awaited.isEmpty();
    }

    /** Call it for each piece that goes to the log. */
    public void taken(WritePart part) {
        if (restarted.isEmpty() || part.index() > 0) {
            return;
        }
        WriteSize size = Objects.requireNonNullElseGet(sizes.remove(part.transaction()), () -> WriteSize.of(part));
        if (size.rows().keySet().stream().allMatch(this::isClock)) {
            return;
        }
        taken++;
        until = Collections.min(
                List.of(until.plus(earnedByAWrite), term.loop().now().plus(LONGEST_STOP)));
        sample.add(size, term.loop().wallMillis(), term.ledger().committed());
    }

    void review() {
        if (restarted.isEmpty()) {
            return;
        }
        Journal journal = term.state().journal();
        restarted.removeIf(id ->
                journal.running(id).filter(current -> !current.isUndoing()).isEmpty()
                        && journal.queue().find(id).isEmpty());
        awaited.retainAll(restarted);
        awaited.removeAll(journal.awaitingPeople());
        if (awaited.isEmpty()) {
            stopDeferring();
        }
        if (restarted.isEmpty()) {
            sample = new WriteSample();
            givenUp = 0;
            restartsToSitOut = 0;
        }
    }

    private void stopDeferring() {
        awaited.clear();
        sizes.clear();
        threshold = WriteSize.NONE;
        lastDeferredAt = Optional.empty();
    }
}
