package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report;
import dev.shunt.workload.Reads;
import dev.shunt.workload.Routines;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** Many clients that look rows up at once, as an application's do. */
public final class ReaderCrowd {
    /** @param rate reads a second of all clients together. With 0, each asks again as soon as it is answered */
    public record Size(int clients, int rate) {}

    private final Findings findings;
    private final Samples waits = new Samples();
    private final LongAdder answers = new LongAdder();
    private final LongAdder answersWithRows = new LongAdder();

    ReaderCrowd(Findings findings) {
        this.findings = findings;
    }

    public void start(Routines routines, List<Reads.Query> lookups, Size size, long seed) throws SQLException {
        var seeds = new SplittableRandom(~seed);
        Duration interval = size.rate == 0
                ? Duration.ZERO
                : Duration.ofSeconds(size.clients).dividedBy(size.rate);
        for (int client = 0; client < size.clients; client++) {
            SplittableRandom random = seeds.split();
            routines.every(
                    interval, interval.multipliedBy(client).dividedBy(size.clients), findings.tolerating(connection -> {
                        Reads.Query query = lookups.get(random.nextInt(lookups.size()));
                        lookUp(connection, query, query.drawParameters(random));
                    }));
        }
    }

    public Report.Lookups within(TimeSpan window) {
        Report.Latency latency = waits.within(window);
        return new Report.Lookups(latency.samples() / window.seconds(), latency);
    }

    public double shareWithRows() {
        return (double) answersWithRows.sum() / Math.max(1, answers.sum());
    }

    private void lookUp(Connection connection, Reads.Query query, List<String> parameters) throws SQLException {
        long start = System.nanoTime();
        try (PreparedStatement statement = query.prepare(connection, parameters);
                ResultSet rows = statement.executeQuery()) {
            waits.add(TimeSpan.since(start));
            answers.increment();
            answersWithRows.add(rows.isBeforeFirst() ? 1 : 0);
            while (rows.next()) {
                if (!parameters.getFirst().equals(rows.getString(1))) {
                    findings.wrong(
                            "a row of " + rows.getString(1) + " came for " + parameters + ", in: " + query.sql());
                }
            }
        } catch (SQLException e) {
            throw Findings.naming(query.sql(), e);
        }
    }
}
