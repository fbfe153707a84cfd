package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report;
import dev.shunt.workload.Reads;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One client that times each of an application's reads in turn. With one seed, it asks every database the same questions. */
public final class SingleReader {
    /** These come first, untimed. The driver prepares a statement on the server only at its fifth run. */
    private static final int COMPARED_READS = 6;

    private static final int LEAST_TIMED_READS = 3;
    private static final double SECONDS_PER_QUERY = 0.5;

    private SingleReader() {}

    /** Nothing may write meanwhile. */
    public static Report.SingleReads read(String system, Connection connection, Reads.Application reads, long seed)
            throws SQLException {
        var timed = new ArrayList<Report.SingleRead>();
        for (Reads.Query query : Stream.concat(reads.lookups().stream(), reads.queries().stream())
                .toList()) {
            try {
                timed.add(time(connection, query, new SplittableRandom(seed)));
            } catch (SQLException e) {
                throw Findings.naming(query.sql(), e);
            }
        }
        return new Report.SingleReads(system, timed);
    }

    private static Report.SingleRead time(Connection connection, Reads.Query query, SplittableRandom random)
            throws SQLException {
        var values = new ArrayList<String>();
        for (int i = 0; i < COMPARED_READS; i++) {
            try (PreparedStatement statement = query.prepare(connection, query.drawParameters(random));
                    ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                        values.add(rows.getString(column));
                    }
                }
            }
        }
        var waits = new Samples();
        long begin = System.nanoTime();
        for (int i = 0; i < LEAST_TIMED_READS || TimeSpan.since(begin).seconds() < SECONDS_PER_QUERY; i++) {
            waits.add(Observer.read(connection, query, query.drawParameters(random)));
        }
        return new Report.SingleRead(
                query.name(), waits.within(TimeSpan.since(begin)).p50Millis(), values.hashCode());
    }
}
