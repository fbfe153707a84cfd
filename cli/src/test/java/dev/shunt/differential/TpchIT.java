package dev.shunt.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** All 22 TPC-H queries as views on three real nodes, while slices of every table come and go. */
@Tag("long") // TpchTest has the queries, without a cluster.
class TpchIT {
    /** A row's slice is its first key column modulo this. */
    private static final int SLICES = 11;

    private final Map<String, List<String>> rows = new HashMap<>();
    private final Map<String, Set<List<List<String>>>> answersSeen = new HashMap<>();
    private Map<String, String> views;
    private Connection postgres;
    private Connection shunt;

    @Test
    void viewsEqualPostgresUnderInsertsAndDeletes(@TempDir Path folder) throws Exception {
        views = Tpch.views();
        Tpch.tableNames().forEach(table -> rows.put(table, Tpch.rows(table)));
        try (var cluster = LocalCluster.start(folder, 3);
                Connection oracle = Postgres.shared().freshDatabase();
                Connection subject = cluster.connect(1)) {
            postgres = oracle;
            shunt = subject;
            define(cluster);
            compare("while the tables are empty");
            answersSeen.clear();
            for (String table : Tpch.tableNames()) {
                insert(table, rows.get(table));
            }
            compare("after the load");
            requireRowsInEveryView();
            comeAndGo(List.of("orders", "lineitem"), 1, 2);
            comeAndGo(List.of("lineitem", "customer", "part"), 3, 5, 8);
            comeAndGo(List.of("supplier", "partsupp"), 0, 2, 4, 7, 8);
            comeAndGo(List.of("nation", "region"), 3, 7, 9);
            compareAdHoc();
        }
        answersSeen.forEach((view, answers) -> assertThat(answers)
                .as("the different answers of %s, which show that the deletes reached it", view)
                .hasSizeGreaterThan(1));
    }

    private void define(LocalCluster cluster) throws SQLException {
        var graph = new ArrayList<String>();
        for (String table : Tpch.tableNames()) {
            graph.add(Tpch.createTable(table));
            Postgres.execute(postgres, graph.getLast());
        }
        Postgres.execute(postgres, "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON orders (o_custkey)");
        for (Map.Entry<String, String> view : views.entrySet()) {
            graph.add("CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
            Postgres.execute(postgres, "CREATE VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
        }
        cluster.apply(String.join(";\n", graph));
    }

    /** Deletes some slices of the tables, and puts them back. */
    private void comeAndGo(List<String> tables, Integer... slices) throws SQLException, IOException {
        List<Integer> chosen = List.of(slices);
        for (String table : tables) {
            String delete = "DELETE FROM %s WHERE %s %% %d IN (%s)"
                    .formatted(
                            table,
                            Tpch.firstKeyColumn(table),
                            SLICES,
                            chosen.stream().map(String::valueOf).collect(joining(", ")));
            Postgres.execute(postgres, delete);
            Postgres.execute(shunt, delete);
        }
        compare("after deletes from " + tables);
        for (String table : tables) {
            insert(
                    table,
                    rows.get(table).stream()
                            .filter(row -> chosen.contains(Integer.parseInt(row, 0, row.indexOf('|'), 10) % SLICES))
                            .toList());
        }
        compare("after inserts into " + tables);
    }

    private void insert(String table, List<String> lines) throws SQLException, IOException {
        for (Connection connection : List.of(postgres, shunt)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY %s FROM STDIN (DELIMITER '|')".formatted(table),
                            new StringReader(String.join("\n", lines) + "\n"));
        }
        Postgres.execute(postgres, "ANALYZE " + table);
    }

    private void compare(String moment) throws SQLException {
        Postgres.execute(shunt, "FLUSH");
        for (String view : views.keySet()) {
            List<List<String>> expected = sorted(Postgres.query(postgres, "SELECT * FROM " + view));
            assertThat(sorted(Postgres.query(shunt, "SELECT * FROM " + view)))
                    .as("%s %s", view, moment)
                    .isEqualTo(expected);
            answersSeen.computeIfAbsent(view, _ -> new HashSet<>()).add(expected);
        }
    }

    private void compareAdHoc() throws SQLException {
        for (String query : views.values()) {
            List<List<String>> expected = Postgres.query(postgres, query);
            assertThat(sorted(Postgres.query(shunt, query))).as(query).isEqualTo(sorted(expected));
        }
    }

    private void requireRowsInEveryView() throws SQLException {
        for (String view : views.keySet()) {
            assertThat(Postgres.query(shunt, "SELECT * FROM " + view))
                    .as(view)
                    .anyMatch(row -> row.stream().allMatch(Objects::nonNull));
        }
    }

    private static List<List<String>> sorted(List<List<String>> rows) {
        return rows.stream().sorted(Comparator.comparing(List::toString)).toList();
    }
}
