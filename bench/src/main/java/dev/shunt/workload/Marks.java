package dev.shunt.workload;

import dev.shunt.algebra.SourceFile;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table with a row for each writer, which each of its transactions overwrites: the transaction's number, and for each
 * base table how many rows the writer's keys now hold. So any read can tell which writes it shows, and how many rows
 * its views must count.
 */
public final class Marks {
    /** Gives each writer and the number of its last transaction that views show. */
    public static final String PROGRESS_QUERY = "SELECT writer, transaction_number FROM traffic_progress";

    public static final String TABLE = "traffic_marks";

    private Marks() {}

    public static List<SourceFile> addTo(List<SourceFile> graph, Workload workload) {
        String table = columnNames(workload).stream()
                .skip(1)
                .map(column -> column + " BIGINT NOT NULL")
                .collect(Collectors.joining(", ", "CREATE TABLE " + TABLE + " (writer BIGINT PRIMARY KEY, ", ");"));
        String view = "CREATE MATERIALIZED VIEW traffic_progress AS"
                + " SELECT writer, max(transaction_number) AS transaction_number FROM " + TABLE + " GROUP BY writer;";
        return Stream.concat(
                        graph.stream(),
                        Stream.of(new SourceFile(TABLE + ".sql", table), new SourceFile("traffic_progress.sql", view)))
                .toList();
    }

    static List<String> columnNames(Workload workload) {
        return Stream.concat(
                        Stream.of("writer", "transaction_number"),
                        workload.tables().stream().map(TableData::name))
                .toList();
    }
}
