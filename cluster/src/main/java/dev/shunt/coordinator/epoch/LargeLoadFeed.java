package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.ToWorker.EpochReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a large load into the backlog one part for each epoch, of the size that {@link LoadPace} finds. If those would be costly, it has the stores below fall behind. */
final class LargeLoadFeed {
    private static final Logger LOG = LoggerFactory.getLogger(LargeLoadFeed.class);

    /** A load that ends this soon is not worth telling any reader that some views are behind it. */
    private static final Duration UNSEEN_FOR = Duration.ofSeconds(1);

    private record Start(CommitPoint from, Duration at) {}

    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final Pace pace;
    private final CommitPoint servesFrom;
    private CommitPoint takenUpTo = CommitPoint.START;
    private CommitPoint fedUpTo;
    private Optional<CommitPoint> fedFrom = Optional.empty();
    private boolean feeding;
    private Optional<Start> start = Optional.empty();

    /** By the last part that was computed, until that has been judged. */
    private Optional<LoadForecast> forecast = Optional.empty();

    LargeLoadFeed(LeaderTerm term, GenerationWorkers workers, Pace pace) {
        this.term = term;
        this.workers = workers;
        this.pace = pace;
        fedUpTo = term.ledger().committed();
        servesFrom = term.ledger().loads().hasUnpublishedLargeLoad() ? fedUpTo : CommitPoint.START;
    }

    /**
     * The first point that reads may use in this generation. A replay stops just before a large load, and publishes that
     * point, but the writes that were acknowledged after it may be older than ten seconds by now.
     */
    CommitPoint servesFrom() {
        return servesFrom;
    }

    /** An epoch has begun with these. */
    void taken(Stretch writes) {
        takenUpTo = writes.end();
        if (!start.map(Start::from).equals(writes.load().map(LoadInProgress::from))) {
            forecast = Optional.empty();
            start = writes.load().map(load -> new Start(load.from(), term.loop().now()));
        }
    }

    /** An epoch has computed these, with all the stores below. */
    void computed(Stretch writes, EpochCost cost, List<EpochReport> reports) {
        if (writes.largeLoadRows() > 0 && writes.load().isPresent()) {
            var written = new HashMap<StoreId, Long>();
            reports.forEach(
                    report -> report.rowsWritten().forEach((store, rows) -> written.merge(store, rows, Long::sum)));
            // Beside busy writers all parts take about as long too, and a round would not change that.
            boolean repeatsItsWork = pace.loads().doPartsCostTheSameAtAnySize()
                    && pace.window().secondsFor(WriteSize.loggedIn(writes.portions())) < cost.busySeconds() / 4;
            forecast =
                    Optional.of(new LoadForecast(writes.largeLoadRows(), cost.busySeconds(), written, repeatsItsWork));
        }
    }

    /** Whether the epoch that was taken last, in the middle of a load, should be published as an interim one. */
    boolean needsInterim() {
        return term.ledger().interim().isPresent()
                || !start.orElseThrow().from.covers(servesFrom)
                || term.ledger().loads().reservingLoad().isPresent()
                || forecastsALongRest()
                || term.loop().since(start.orElseThrow().at).compareTo(UNSEEN_FOR) >= 0;
    }

    private boolean forecastsALongRest() {
        return forecast.filter(last -> last.isLong(term.ledger().loads().queuedRows()))
                .isPresent();
    }

    /** An epoch that began now would have to do without a part. */
    boolean isFeeding() {
        return feeding && !pace.loads().arePartsQuick();
    }

    /**
     * A quick part is fed while the last is computed, so that the shards need not wait for the log. Any other is sized by the last,
     * once that has ended. If parts suddenly take longer, no write then waits for two of them.
     */
    void review(CommitPoint computed) {
        considerARound();
        if (!feeding
                && (pace.loads().arePartsQuick() ? takenUpTo : computed).covers(fedUpTo)
                && term.ledger().loads().canAdvanceLoad()) {
            feeding = true;
            workers.record(nextPart(), () -> {
                feeding = false;
                fedUpTo = term.ledger().committed();
            });
        }
    }

    private void considerARound() {
        if (!forecastsALongRest() || term.ledger().interim().isEmpty()) {
            return;
        }
        LoadForecast last = forecast.orElseThrow();
        forecast = Optional.empty();
        List<StoreId> stores = term.ledger().storesForALoadRound();
        if (last.gainsByARoundOf(stores)) {
            long rowsLeft = term.ledger().loads().queuedRows();
            LOG.info(
                    "{} stores take the last {} rows of a large transaction at once, after its tables",
                    stores.size(),
                    rowsLeft);
            workers.attempt(new Step.BeginLoadRound(
                    start.orElseThrow().from, last.patienceFor(rowsLeft).toMillis()));
        }
    }

    private Step nextPart() {
        Optional<CommitPoint> from = term.ledger().loads().largeLoad().map(LoadInProgress::from);
        if (!from.equals(fedFrom)) {
            fedFrom = from;
            pace.loads().largeLoadBegins();
        }
        return new Step.AdvanceLoad(pace.loads().partRows());
    }
}
