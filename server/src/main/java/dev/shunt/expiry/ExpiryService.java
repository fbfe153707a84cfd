package dev.shunt.expiry;

import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.database.Database;
import dev.shunt.planner.GraphVersion;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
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
    private final Function<TableDefinition, Optional<String>> objections;
    private final ElapsedTime elapsed = new ElapsedTime(() -> Math.floorDiv(System.nanoTime(), 1_000_000));
    private volatile Optional<Running> running = Optional.empty();

    /** @param objections says why the rows of a table must not expire, if so */
    public ExpiryService(
            Database database,
            ExpiryLog log,
            FrontierHolds holds,
            Supplier<GraphVersion> live,
            Function<TableDefinition, Optional<String>> objections) {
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
    public synchronized void start(Supplier<Optional<ClusterTime>> clock) {
        if (running.isEmpty()) {
            var expirer = new Expirer(database, log, holds, elapsed, clock);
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
            LiveTables tables = liveTables();
            own.expirer.confirm(tables);
            LOG.info("an operator has confirmed the time by which rows expire");
            return own.expirer.report(tables).orElseThrow();
        } finally {
            own.turn.unlock();
        }
    }

    /** Puts back a backup's frontiers, and pauses expiry. {@code saved} is empty if it had none. */
    public void restore(String saved) {
        ExpiryState state = ExpiryState.restoredFrom(saved);
        if (!liveTables().expiring().isEmpty() && !log.write(database, log.read(), Optional.of(state))) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "another node has become the coordinator");
        }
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
            return expirer.round(liveTables());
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
