package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Schemas, tables without a key, time zones, windows and the less usual types, through a driver on a running cluster. */
class EverydaySqlIT {
    private static final String GRAPH = """
            SET TIME ZONE 'America/New_York';
            CREATE SCHEMA raw;
            CREATE SCHEMA marts;
            CREATE TABLE raw.events (who UUID, at TIMESTAMPTZ, opens TIME, code CHAR(3), ratio REAL, body JSONB, tags INT[]);
            COMMENT ON TABLE raw.events IS 'It has no key';
            CREATE VIEW seed AS SELECT * FROM (VALUES %s) AS seed (tag, label);
            CREATE VIEW marts.events AS
            SELECT who, at::date AS day, at - lag(at) OVER (PARTITION BY who ORDER BY at) AS gap, sum(ratio) OVER (ORDER BY at) FROM raw.events;
            CREATE VIEW marts.tags AS
            SELECT code, string_agg(label, ',' ORDER BY label), max(body ->> 'a') FROM raw.events, unnest(tags) AS t JOIN seed ON tag = t GROUP BY ROLLUP (code);
            """.formatted(IntStream.range(0, 5000)
            .mapToObj(tag -> "(%d, 'tag %d')".formatted(tag, tag))
            .collect(Collectors.joining(", ")));
    private static final List<String> READS = List.of(
            "TABLE raw.events",
            "TABLE marts.events",
            "TABLE marts.tags",
            "SELECT table_schema, column_name, data_type, udt_name FROM information_schema.columns WHERE table_schema = 'raw'");

    @Test
    void agreeWithPostgresAndSurviveABackup(@TempDir Path folder) throws Exception {
        String backup = folder.resolve("backup").toString();
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, GRAPH);
            try (var cluster = LocalCluster.start(Files.createDirectory(folder.resolve("first")), 1)) {
                cluster.apply(GRAPH);
                try (Connection shunt = DriverManager.getConnection(
                        cluster.jdbcUrl(0) + (cluster.jdbcUrl(0).contains("?") ? "&" : "?") + "prepareThreshold=-1")) {
                    assertThat(write(shunt)).isEqualTo(write(postgres));
                    Postgres.execute(shunt, "FLUSH");
                    assertThat(readInBinary(shunt)).isEqualTo(readInBinary(postgres));
                }
                assertAgrees(cluster, postgres);
                assertThat(cluster.shunt("backup", backup).exit()).isZero();
            }
            try (var restored = LocalCluster.start(Files.createDirectory(folder.resolve("second")), 1)) {
                assertThat(restored.shunt("restore", backup).exit()).isZero();
                assertAgrees(restored, postgres);
            }
        }
    }

    /** Gives the row counts. */
    private static List<Long> write(Connection connection) throws SQLException, IOException {
        var counts = new ArrayList<Long>();
        Postgres.execute(connection, "SET TIME ZONE 'Asia/Tokyo'");
        try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO raw.events VALUES (?, ?, ?, 'a', ?, ?::jsonb, ?)");
                Statement statement = connection.createStatement()) {
            for (int row = 0; row < 6; row++) {
                insert.setObject(1, new UUID(-1, row % 2));
                insert.setObject(2, OffsetDateTime.parse("2024-03-10T03:00Z").plusHours(row / 2 * 3));
                insert.setObject(3, LocalTime.of(9, row));
                insert.setFloat(4, row * 0.5f);
                insert.setString(5, "{\"a\": %d}".formatted(row));
                insert.setObject(6, new int[] {row, 4999});
                counts.add((long) insert.executeUpdate());
            }
            String line = "\\N\t2024-03-11 09:00\t\\N\tb\t1\t[]\t{7}\n";
            counts.add(connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY raw.events FROM STDIN", new StringReader(line.repeat(3))));
            counts.add(statement.executeLargeUpdate("UPDATE raw.events SET tags = tags || 8 WHERE events.code = 'b'"));
            counts.add(statement.executeLargeUpdate("DELETE FROM raw.events WHERE 3 = ANY (tags)"));
            counts.add(statement.executeLargeUpdate(
                    "INSERT INTO raw.events SELECT * FROM raw.events WHERE code = 'b' ON CONFLICT DO NOTHING"));
        }
        return counts;
    }

    private static List<String> readInBinary(Connection connection) throws SQLException {
        try (PreparedStatement query =
                connection.prepareStatement("SELECT * FROM raw.events WHERE tags[1] = ANY (?)")) {
            query.setObject(1, new int[] {5, 99});
            ResultSet row = query.executeQuery();
            assertThat(row.next()).isTrue();
            return Stream.of(
                            row.getObject(1),
                            row.getObject(2, OffsetDateTime.class),
                            row.getObject(3, LocalTime.class),
                            row.getObject(4),
                            row.getObject(5),
                            row.getObject(6),
                            Arrays.asList((Object[]) row.getArray(7).getArray()))
                    .map(Object::toString)
                    .toList();
        }
    }

    /** PostgreSQL computes a view in its reader's zone, so that is the graph's. */
    private static void assertAgrees(LocalCluster cluster, Connection postgres) throws SQLException {
        try (Connection shunt = cluster.connect(0)) {
            for (Connection connection : List.of(shunt, postgres)) {
                Postgres.execute(connection, "SET TIME ZONE 'America/New_York'");
            }
            for (String sql : READS) {
                assertThat(Postgres.query(shunt, sql))
                        .as(sql)
                        .containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, sql));
            }
        }
    }
}
