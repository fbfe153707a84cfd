package dev.shunt.expiry;

import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.HeldRows;
import dev.shunt.database.Database;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link Expirer} for as long as this node coordinates. Safe from any thread. */
public final class ExpiryService {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryService.class);
    private static final Duration ROUND_EVERY = Duration.ofSeconds(1);

    private record Running(Expirer expirer, Thread thread, ReentrantLock turn) {}

    private final Database database;
    private final ExpiryLog log;
    private final FrontierHolds holds;
    private final Supplier<GraphVersion> live;
    private final Function<Catalog.Writable, Optional<String>> objections;
    private final ElapsedTime elapsed =
            new ElapsedTime(() -> Math.floorDiv(System.nanoTime(), 1_000_000), System.currentTimeMillis());
    private volatile Optional<Running> running = Optional.empty();

    /** @param objections says why the rows of a table must not expire, if so */
    public ExpiryService(
            Database database,
            ExpiryLog log,
            FrontierHolds holds,
            Supplier<GraphVersion> live,
            Function<Catalog.Writable, Optional<String>> objections) {
        this.database = database;
        this.log = log;
        this.holds = holds;
        this.live = live;
        this.objections = objections;
    }

    /** For every node, a few times a second, so that it knows how much time has passed if it comes to coordinate. */
    public void watch() {
        log.read().state().ifPresent(elapsed::after);
    }

    /** Does nothing if it runs already. */
    public synchronized void start(Supplier<Optional<ClusterTime>> clock, HeldRows.Finder held) {
        if (running.isEmpty()) {
            var expirer = new Expirer(database, log, holds, elapsed, clock, held);
            var turn = new ReentrantLock(true);
            running = Optional.of(new Running(
                    expirer, Thread.ofPlatform().name("expiry").daemon().start(() -> run(expirer, turn)), turn));
        }
    }

    /** Does not wait: the log fences a round that is under way. */
    public synchronized void stop() {
        running.ifPresent(own -> own.thread.interrupt());
        running = Optional.empty();
    }

    public Optional<ExpiryApi.Report> report() {
        return running.flatMap(own -> own.expirer.report(liveTables()));
    }

    public ExpiryApi.Report confirm() {
        Running own = running.orElseThrow(
                () -> new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the coordinator has changed"));
        own.turn.lock();
        try {
            own.expirer.confirm(this::liveTables);
            LOG.info("an operator has confirmed the time by which rows expire");
            return own.expirer.report(liveTables()).orElseThrow();
        } finally {
            own.turn.unlock();
        }
    }

    /**
     * Puts back a backup's frontiers, and pauses expiry.
     *
     * @param objectionsToCome those of the backup's sources
     */
    public void restore(ExpiryState saved, Function<Catalog.Writable, Optional<String>> objectionsToCome) {
        ExpiryLog.Entry entry = log.read();
        Catalog tables = live.get().catalog();
        List<Catalog.Writable> expiring = LiveTables.expiringIn(tables);
        ExpiryState state = saved.with(expiring.stream()
                .filter(table -> Frontiers.hasTotals(table)
                        || objectionsToCome.apply(table).isEmpty())
                .flatMap(table -> Frontiers.carried(saved, table, table).stream())
                .toList());
        if (!expiring.isEmpty() && !log.write(database, entry, Optional.of(state))) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "another node has become the coordinator");
        }
    }

    /** Why these tables must not go live, in words that complete "as ...". Does not block. */
    public Optional<String> obstacleTo(Catalog now, Catalog next) {
        return log.read().state().flatMap(state -> Frontiers.obstacleTo(state, now, next));
    }

    /**
     * The source offset that a swap to these tables must commit, if it changes one that has a retention. One that gives up a restore
     * pauses expiry, as the restore would have. Does not block.
     */
    public Optional<SourceOffset> carryTo(Catalog next) {
        ExpiryLog.Entry entry = log.read();
        GraphVersion now = live.get();
        List<Catalog.Writable> expiring = LiveTables.expiringIn(next);
        Optional<ExpiryState> ofRestore = LiveTables.markerIn(now)
                .filter(marker -> !next.tables().containsKey(marker.name()) && !expiring.isEmpty())
                .filter(_ -> entry.state().filter(ExpiryState::paused).isEmpty())
                .map(ExpiryState::keptIn);
        if (ofRestore.isEmpty() && expiring.equals(LiveTables.expiringIn(now.catalog()))) {
            return Optional.empty();
        }
        return Optional.of(log.reserve(
                entry,
                ofRestore.or(entry::state).map(state -> Frontiers.carried(state, now.catalog(), next)),
                now.number()));
    }

    private LiveTables liveTables() {
        return LiveTables.of(live.get(), objections);
    }

    private void run(Expirer expirer, ReentrantLock turn) {
        // An interruption may be taken for a cancelled request, and cleared.
        while (isRunning(expirer)) {
            long next = System.nanoTime() + ROUND_EVERY.toNanos();
            if (!round(expirer, turn)) {
                LockSupport.parkNanos(next - System.nanoTime());
            }
        }
    }

    private synchronized boolean isRunning(Expirer expirer) {
        return running.filter(own -> own.expirer.equals(expirer)).isPresent();
    }

    private boolean round(Expirer expirer, ReentrantLock turn) {
        turn.lock();
        try {
            return expirer.round(this::liveTables);
        } catch (SqlException clusterTrouble) {
            LOG.debug("a round of expiry has failed", clusterTrouble);
        } catch (RuntimeException bug) {
            // Left uncaught it would end this node, and then each coordinator that took over.
            LOG.error("a round of expiry has failed", bug);
        } finally {
            turn.unlock();
        }
        return false;
    }
}
