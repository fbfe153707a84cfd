package dev.shunt.bench;

import static java.util.stream.Collectors.joining;

import dev.shunt.algebra.SourceFile;
import dev.shunt.workload.ColumnTotals;
import dev.shunt.workload.KeySlice;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Workload;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks the base tables at any size, against sums that were taken while their rows were drawn. Each part of a load
 * leaves its sums in a table, so that a later run need not draw the rows again.
 */
record GeneratorTotals(Workload workload, long seed) {
    static final SourceFile TABLE = new SourceFile("generator_totals.sql", """
            CREATE TABLE generator_totals (table_name TEXT, measure INT, part INT, seed BIGINT NOT NULL,
                total BIGINT NOT NULL, PRIMARY KEY (table_name, measure, part));""");

    /** Returns once all that this connection's process has loaded can be read. */
    void save(Connection connection, KeySlice part, Map<TableData, ColumnTotals> loaded) throws SQLException {
        var rows = new StringJoiner(", ", "INSERT INTO generator_totals VALUES ", "; ").setEmptyValue("");
        loaded.forEach((table, totals) -> IntStream.range(0, table.measures().size())
                .forEach(measure -> rows.add("('%s', %d, %d, %d, %d)"
                        .formatted(table.name(), measure, part.number(), seed, totals.get(measure)))));
        try (Statement statement = connection.createStatement()) {
            statement.execute(rows + "FLUSH");
        }
    }

    /** Of all the parts together. It fails unless they make up the whole workload. */
    Map<TableData, ColumnTotals> read(Connection connection) throws SQLException {
        var all = new LinkedHashMap<TableData, ColumnTotals>();
        for (TableData table : workload.tables()) {
            ColumnTotals totals = all.computeIfAbsent(table, ColumnTotals::new);
            try (Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery(
                            "SELECT measure, total FROM generator_totals WHERE table_name = '%s' AND seed = %d"
                                    .formatted(table.name(), seed))) {
                while (rows.next()) {
                    totals.add(rows.getInt(1), rows.getLong(2));
                }
            }
            if (totals.rows() != table.rows()) {
                throw new IllegalStateException(
                        "%,d rows of %s were loaded with seed %d, and not %,d. Load every part, with the same --rows and --seed."
                                .formatted(totals.rows(), table.name(), seed, table.rows()));
            }
        }
        return all;
    }

    /** The cluster takes its own sums with these. */
    List<SourceFile> views() {
        return workload.tables().stream()
                .map(table -> new SourceFile(
                        viewOf(table) + ".sql",
                        IntStream.range(0, table.measures().size())
                                .mapToObj(
                                        measure -> table.measures().get(measure).sql() + " AS total_" + measure)
                                .collect(joining(
                                        ", ",
                                        "CREATE MATERIALIZED VIEW " + viewOf(table) + " AS SELECT ",
                                        " FROM " + table.name() + ";"))))
                .toList();
    }

    /** Describes each chosen sum in the {@link #views} that is not as expected. */
    List<String> differences(
            Connection connection, Map<TableData, ColumnTotals> expected, Predicate<ColumnTotals.Measure> chosen)
            throws SQLException {
        var wrong = new ArrayList<String>();
        for (TableData table : workload.tables()) {
            try (Statement statement = connection.createStatement();
                    ResultSet row = statement.executeQuery("SELECT * FROM " + viewOf(table))) {
                row.next();
                for (int i = 0; i < table.measures().size(); i++) {
                    BigDecimal found = row.getBigDecimal(i + 1);
                    long total = expected.get(table).get(i);
                    if (chosen.test(table.measures().get(i)) && (found == null ? 0 : found.longValue()) != total) {
                        wrong.add("%s of %s is %s, but the generator's is %d"
                                .formatted(table.measures().get(i).sql(), table.name(), found, total));
                    }
                }
            }
        }
        return wrong;
    }

    private static String viewOf(TableData table) {
        return "totals_of_" + table.name();
    }
}
