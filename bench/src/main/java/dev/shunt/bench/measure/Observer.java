package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report;
import dev.shunt.workload.Reads;
import dev.shunt.workload.Routines;
import dev.shunt.workload.Traffic;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Reads from a cluster under traffic, and keeps the times of all reads and writes. */
public final class Observer {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
    private static final int POINT_READERS = 4;
    private static final Duration POINT_INTERVAL = Duration.ofMillis(40);
    private static final Duration RANGE_INTERVAL = Duration.ofMillis(100);
    private static final Duration INVARIANT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LONGEST_LAG = Duration.ofMinutes(1);

    private final Findings findings = new Findings();
    private final ReaderCrowd crowd = new ReaderCrowd(findings);
    private final WriteWatch writes = new WriteWatch(findings);
    private final Samples pointReads = new Samples();
    private final Samples rangeReads = new Samples();

    public ReaderCrowd crowd() {
        return crowd;
    }

    public void acknowledged(Traffic.Commit commit) {
        writes.acknowledged(commit);
    }

    public void start(Routines routines, Reads reads, long seed) throws SQLException {
        var random = new SplittableRandom(seed);
        routines.every(PROBE_INTERVAL, Duration.ZERO, findings.tolerating(writes::probe));
        for (int i = 0; i < POINT_READERS && !reads.points().isEmpty(); i++) {
            Duration stagger = POINT_INTERVAL.multipliedBy(i).dividedBy(POINT_READERS);
            routines.every(POINT_INTERVAL, stagger, reader(reads.points(), random.split(), pointReads));
        }
        if (!reads.ranges().isEmpty()) {
            routines.every(RANGE_INTERVAL, Duration.ZERO, reader(reads.ranges(), random.split(), rangeReads));
        }
        for (String invariant : reads.invariants()) {
            routines.every(
                    INVARIANT_INTERVAL,
                    Duration.ZERO,
                    findings.tolerating(connection -> findings.check(connection, invariant)));
        }
    }

    /** For when the writers have stopped. */
    public void awaitAllWrites() throws InterruptedException {
        long start = System.nanoTime();
        while (writes.unseen() > 0) {
            if (TimeSpan.since(start).seconds() > LONGEST_LAG.toSeconds()) {
                findings.wrong(writes.unseen() + " acknowledged transactions never became readable");
                return;
            }
            Thread.sleep(PROBE_INTERVAL);
        }
    }

    /** A transaction that was due and never sent has waited at least until the writers stopped. */
    public void unsent(TimeSpan wait) {
        writes.acknowledgements.add(wait);
    }

    public Report.Phase phase(TimeSpan window, int askedRate) {
        return new Report.Phase(
                window.seconds(),
                writes.rate.over(window),
                writes.rate.lowestWithin(window),
                writes.rate.holds(askedRate, window),
                writes.lags.within(window),
                writes.acknowledgements.within(window),
                pointReads.within(window),
                rangeReads.within(window));
    }

    public Report.Answers answers() {
        return findings.answers();
    }

    private Routines.Task reader(List<Reads.Query> queries, SplittableRandom random, Samples samples) {
        return findings.tolerating(connection -> {
            Reads.Query query = queries.get(random.nextInt(queries.size()));
            samples.add(read(connection, query, query.drawParameters(random)));
        });
    }

    /** The driver has fetched every row when it returns. */
    static TimeSpan read(Connection connection, Reads.Query query, List<String> parameters) throws SQLException {
        try (PreparedStatement statement = query.prepare(connection, parameters)) {
            long start = System.nanoTime();
            statement.execute();
            return TimeSpan.since(start);
        } catch (SQLException e) {
            throw Findings.naming(query.sql(), e);
        }
    }
}
