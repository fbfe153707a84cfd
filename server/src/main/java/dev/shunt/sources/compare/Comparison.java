package dev.shunt.sources.compare;

import dev.shunt.value.SqlException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Compares committed rows with their origin's, round after round on a thread of its own, until it is closed or finds a reason to halt. */
public final class Comparison implements AutoCloseable {
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int UNFINISHED_ROUNDS_WORTH_TELLING = 3;
    /** MySQL's connector may send a heartbeat just ahead of the change that a query has seen. */
    private static final Duration HEARTBEATS_LEAD = Duration.ofSeconds(1);

    /** A difference was seen at that time, when the origin's log had this end. */
    private record Awaited(LogEnd end, long seenMillis) {}

    private final OriginTables tables;
    private final Supplier<StreamProgress> progress;
    private final int restPerWork;
    private final Thread thread;

    private volatile Optional<RuntimeException> end = Optional.empty();
    private volatile String obstacle = "";
    private volatile String unfinished = "";
    private volatile boolean hasComparedAll;
    private volatile Optional<Awaited> awaited = Optional.empty();
    private volatile boolean isConfirming;

    /** @param restPerWork it rests so many times as long as it has worked */
    public Comparison(String source, OriginTables tables, Supplier<StreamProgress> progress, int restPerWork) {
        this.tables = tables;
        this.progress = progress;
        this.restPerWork = restPerWork;
        thread = Thread.ofPlatform().name("comparison-" + source).daemon().start(this::run);
    }

    /** Throws what has ended it, if anything has. Otherwise it gives an ending for the source's status. */
    public String review() {
        if (end.isPresent()) {
            throw end.get();
        }
        return obstacle.isEmpty() ? unfinished : obstacle;
    }

    /** Whether it has seen a difference that lag does not explain, if the rows here are said to be current as of this time. */
    public boolean disputes(long currentAtMillis) {
        return isConfirming
                || awaited.filter(seen -> seen.seenMillis + HEARTBEATS_LEAD.toMillis() < currentAtMillis
                                && !progress.get().hasReached(seen.end))
                        .isPresent();
    }

    /** Whether each table has been found equal. */
    public boolean hasComparedAll() {
        return hasComparedAll;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try (OriginServer server = tables.connect()) {
            var pace = new Throttle(server);
            var waits = new Waits(server, pace);
            var order = new ArrayList<>(tables.all());
            // Or frequent restarts would keep the last tables from ever having their turn.
            Collections.shuffle(order);
            var unfinishedRounds = new TreeMap<String, Integer>();
            while (true) {
                boolean areAllEqual = tables.areAtTheirBeginnings();
                for (OriginTables.Table table : order) {
                    boolean isEqual = compare(table, waits);
                    isConfirming = false;
                    unfinishedRounds.merge(
                            table.rows().target().name(), isEqual ? 0 : 1, (before, _) -> isEqual ? 0 : before + 1);
                    areAllEqual &= isEqual;
                }
                unfinished = unfinishedRounds.entrySet().stream()
                        .filter(table -> table.getValue() >= UNFINISHED_ROUNDS_WORTH_TELLING)
                        .findFirst()
                        .map(table ->
                                "; the last %d comparisons of %s with its origin could not finish, as when it is locked there"
                                        .formatted(table.getValue(), table.getKey()))
                        .orElse("");
                hasComparedAll = hasComparedAll || areAllEqual;
                pace.rest();
                if (!areAllEqual && waits.isOriginBehind()) {
                    obstacle = "; " + OriginTables.IS_BEHIND;
                }
                pace.pause(BETWEEN_ROUNDS);
            }
        } catch (SQLException e) {
            end = Optional.of(tables.haltFor(e));
        } catch (RuntimeException e) {
            end = Optional.of(e);
        } catch (InterruptedException _) {
            // It was closed.
        }
    }

    private boolean compare(OriginTables.Table table, Waits waits) throws SQLException, InterruptedException {
        OriginRows there = tables.require(table, waits);

        try {
            return tables.compare(table, there, waits);
        } catch (SqlException _) {
            // A shard has moved, say. That need not disturb the reader.
            return false;
        }
    }

    private final class Throttle implements Pace {
        private final OriginServer server;
        private long workingSince = System.nanoTime();
        private long settingsCheckedAt = System.nanoTime();

        Throttle(OriginServer server) {
            this.server = server;
        }

        @Override
        public void rest() throws InterruptedException {
            obstacle = "";
            pause(Duration.ofNanos(restPerWork * (System.nanoTime() - workingSince)));
        }

        @Override
        public void awaitMore() throws InterruptedException {
            pause(POLL);
        }

        @Override
        public void noteAwaited(LogEnd end) {
            awaited = Optional.of(new Awaited(end, System.currentTimeMillis()));
        }

        @Override
        public void noteConfirming(boolean isNow) {
            isConfirming = isNow;
        }

        @Override
        public StreamProgress progress() {
            return progress.get();
        }

        /** The server's settings are watched meanwhile. */
        void pause(Duration time) throws InterruptedException {
            long until = System.nanoTime() + time.toNanos();
            do {
                Thread.sleep(Duration.ofNanos(Math.clamp(until - System.nanoTime(), 0, POLL.toNanos())));
                if (System.nanoTime() - settingsCheckedAt > POLL.toNanos()) {
                    tables.requireSettings(server);
                    settingsCheckedAt = System.nanoTime();
                }
            } while (System.nanoTime() - until < 0);
            workingSince = System.nanoTime();
        }
    }
}
