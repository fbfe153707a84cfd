package dev.shunt.coordinator.epoch;

import dev.shunt.algebra.ClockTables;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Verdict;
import dev.shunt.loop.BackOff;
import dev.shunt.planner.Downstream;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which writes a migration's hidden state is to miss, once one has been too much for it, and which must wait for it. Any choice gives
 * right rows, so none is logged, and a new coordinator learns it anew. See journal/catching-up-after-a-heavy-write.md.
 */
public final class CatchUps {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUps.class);

    /** Heavy writes that are no further apart than this are taken for a series. */
    private static final Duration SERIES = Duration.ofMinutes(2);

    private static final Duration OUTPACED_FOR = Duration.ofMinutes(1);

    /** A hold may last for weeks, and each time that it has caught up, the next heavy write costs all shards a replay. */
    private static final BackOff REST = BackOff.from(Duration.ofMillis(500));

    /** For the writes that were on their way to the log when a pause began. */
    private static final Duration IN_FLIGHT = Duration.ofMillis(500);

    /** What is known of the heavy writes that one plan has met. */
    private static final class Series {
        final WriterPause pause = new WriterPause();

        /** No earlier than the last of them. */
        CommitPoint logEnd = CommitPoint.START;

        Duration lastAt = Duration.ZERO;
        int length;
        Duration rest = Duration.ZERO;
        boolean gapWasTooShort;
        Optional<Duration> promotedAt = Optional.empty();
    }

    private final LeaderTerm term;
    private final Map<PlanId, Series> byPlan = new HashMap<>();

    /** Of those that have been asked about and not taken, as that happens again with every other write. */
    private final Map<WritePart.Id, WriteSize> sizes = new HashMap<>();

    CatchUps(LeaderTerm term) {
        this.term = term;
    }

    /** The cluster's own rebuild may not: its view would only be set aside again, and must not hold up the others each time. */
    boolean mayFallBehind(RunningMigration running) {
        return running.canBeRequeued();
    }

    /** Call it before any further epoch, when these writes were too much for those stores. {@code reason} completes the word "because". */
    CompletableFuture<Verdict> fallBehind(
            RunningMigration running,
            List<Portion> writes,
            List<StoreId> stores,
            String reason,
            Optional<Step.Abort> abort) {
        long id = running.migration().id();
        Series series = byPlan.computeIfAbsent(PlanId.of(running), _ -> new Series());
        series.length = isWithin(series.lastAt, SERIES) ? series.length + 1 : 1;
        standStill(series, running.phase() == Phase.HELD ? REST.afterTries(series.length - 1) : Duration.ZERO);
        series.pause.suspect(
                WriteSize.halfOfTheLargest(writes, tablesAbove(stores)),
                term.loop().now());
        LOG.warn("migration {} falls behind, and will catch up in the background, because {}", id, reason);
        return term.append(new Step.FallBehind(id, abort));
    }

    private void standStill(Series series, Duration rest) {
        series.logEnd = term.ledger().committed();
        series.lastAt = term.loop().now();
        series.rest = rest;
    }

    boolean hasFallenBehind(RunningMigration running) {
        return seriesOf(running).isPresent();
    }

    /** Whether it must not begin to catch up in an epoch that starts at this point. */
    boolean standsStillAt(RunningMigration running, CommitPoint point) {
        return seriesOf(running)
                .filter(series -> !point.covers(series.logEnd) || isWithin(series.lastAt, series.rest))
                .isPresent();
    }

    /** Whether it is to miss all writes. A heavy one is known only by its failed epoch, and many of those would leave no time to build. */
    boolean isOutpaced(RunningMigration running) {
        return seriesOf(running)
                .filter(series -> series.length > 1 && isWithin(series.lastAt, OUTPACED_FOR) && !series.pause.isOn())
                .isPresent();
    }

    void gapWasTooShort(RunningMigration running) {
        seriesOf(running).ifPresent(series -> series.gapWasTooShort = true);
    }

    /** Call it after each epoch. A pause begins only between two rounds of catch-ups, as it cannot help one that has missed writes. */
    void follow(RunningMigration running, MigrationBuild.Activity activity) {
        seriesOf(running).ifPresent(series -> {
            series.pause.follow(activity != MigrationBuild.Activity.OTHER);
            if (activity == MigrationBuild.Activity.BETWEEN_BACKFILLS && series.gapWasTooShort) {
                series.gapWasTooShort = false;
                if (running.phase() != Phase.HELD
                        || series.promotedAt
                                .filter(at -> isWithin(at, OUTPACED_FOR))
                                .isPresent()) {
                    pauseWriters(running, series);
                }
            }
        });
    }

    private void pauseWriters(RunningMigration running, Series series) {
        series.pause.begin(term.loop().now()).ifPresent(threshold -> {
            standStill(series, IN_FLIGHT);
            LOG.warn(
                    "while migration {} catches up, transactions wait that write at least so many rows of a table: {}",
                    running.migration().id(),
                    threshold.rows());
        });
    }

    /** Somebody waits to promote this hold. */
    public void hurry(RunningMigration hold) {
        seriesOf(hold).ifPresent(series -> {
            series.rest = series.pause.isOn() ? series.rest : Duration.ZERO;
            series.promotedAt = Optional.of(term.loop().now());
        });
    }

    /** Whether the transaction that begins with this piece must wait. Ask only for one that nobody else is waiting for. */
    public boolean defers(WritePart part) {
        return byPlan.values().stream()
                .anyMatch(series -> series.pause.isOn()
                        && series.pause.holds(sizes.computeIfAbsent(part.transaction(), _ -> WriteSize.of(part))));
    }

    /** Call it for each piece that goes to the log. */
    public void taken(WritePart part) {
        if (byPlan.isEmpty() || part.index() > 0) {
            return;
        }
        WriteSize size = Objects.requireNonNullElseGet(sizes.remove(part.transaction()), () -> WriteSize.of(part));
        if (!size.rows().keySet().stream().allMatch(this::isClock)) {
            byPlan.values()
                    .forEach(series -> series.pause.taken(size, term.loop().now()));
        }
    }

    void review() {
        byPlan.keySet()
                .removeIf(plan -> term.state()
                        .journal()
                        .running(plan.migration())
                        .filter(running ->
                                !running.isUndoing() && PlanId.of(running).equals(plan))
                        .isEmpty());
        Duration now = term.loop().now();
        for (Series series : byPlan.values()) {
            if (series.pause.hasRunOut(now)) {
                series.pause.end(now);
                series.lastAt = now;
                series.rest = Duration.ZERO;
            }
        }
        if (byPlan.values().stream().noneMatch(series -> series.pause.isOn())) {
            sizes.clear();
        }
    }

    private List<StoreId> tablesAbove(List<StoreId> stores) {
        Dataflow dataflow = term.state().journal().dataflow();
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

    private Optional<Series> seriesOf(RunningMigration running) {
        return running.isUndoing() ? Optional.empty() : Optional.ofNullable(byPlan.get(PlanId.of(running)));
    }

    private boolean isWithin(Duration at, Duration time) {
        return term.loop().since(at).compareTo(time) < 0;
    }
}
