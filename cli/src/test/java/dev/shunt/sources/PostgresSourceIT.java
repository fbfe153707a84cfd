package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a PostgreSQL source makes of each kind of change and trouble, on one node. */
class PostgresSourceIT {
    private static final String GRAPH = SourceRig.REJECTS + """
            CREATE TABLE kinds (id BIGINT PRIMARY KEY, flag BOOLEAN, price NUMERIC(10, 2), ratio DOUBLE PRECISION,
                note TEXT, day DATE, seen TIMESTAMP, span INTERVAL);
            CREATE TABLE more (id UUID PRIMARY KEY, seen TIMESTAMPTZ, opens TIME, ratio REAL, code CHAR(3), body JSONB, tags TEXT[]);
            CREATE TABLE documents (id INT PRIMARY KEY, body TEXT, views INT);
            CREATE TABLE small (id INT PRIMARY KEY, amount SMALLINT);
            CREATE TABLE early (id INT PRIMARY KEY, amount INT);
            CREATE TABLE late (id INT PRIMARY KEY, amount INT);
            CREATE TABLE occupied (id INT PRIMARY KEY, amount INT);
            CREATE TABLE bulky (id INT PRIMARY KEY, body TEXT);
            CREATE TABLE parted (id INT PRIMARY KEY);
            CREATE TABLE huge (id INT PRIMARY KEY, body TEXT);
            CREATE TABLE guarded (id INT PRIMARY KEY);
            CREATE TABLE owned (id INT PRIMARY KEY);
            CREATE TABLE planned (id INT PRIMARY KEY);
            """;
    private static final String LARGE_TEXT = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n)";

    @TempDir
    private static Path folder;

    private static SourceRig rig;
    private Upstream upstream;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(GRAPH);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void createDatabase() throws SQLException {
        upstream = new Upstream();
    }

    @AfterEach
    void forgetSources() throws SQLException {
        rig.forgetAll();
        eventually(() -> assertThat(upstream.slots("slot_name")).isEmpty());
        upstream.close();
    }

    @Test
    void everyTypeArrivesTheSameByCopyAndByAStreamThatWasCut() {
        String rows = """
                INSERT INTO kinds VALUES (%d, 'ours', true, -12.5, 0.1::float8 + 0.2, E'tab\\t, "é" \\\\ \\n', '0044-03-15 BC',
                    '2024-03-01 01:02:03.000004+05:30', '1 year 2 days -00:00:03.5'), (%d, NULL, NULL, NULL, 'NaN', '', NULL, NULL, NULL)""";
        upstream.execute("""
                CREATE TABLE kinds (id BIGINT PRIMARY KEY, unwanted TEXT, flag BOOLEAN, price NUMERIC(10, 2),
                    ratio DOUBLE PRECISION, note TEXT, day DATE, seen TIMESTAMPTZ, span INTERVAL);
                ALTER DATABASE %s SET intervalstyle = sql_standard""".formatted(upstream.value("SELECT current_database()")));
        upstream.execute(rows.formatted(1, 2));
        follow("kinds");
        upstream.slots("pg_terminate_backend(active_pid)");
        upstream.execute(rows.formatted(3, 4));
        rig.awaitSame(
                upstream, "SELECT id, flag, price, ratio, note, day, seen::timestamp, span FROM kinds ORDER BY id");
    }

    @Test
    void theLessUsualTypesArriveAsTheyAre() {
        String row = """
                INSERT INTO more VALUES (md5('%d')::uuid, '2024-03-01 01:02:03.4+05:30', '09:30', 0.1, 'a', '{"b": [1.50], "a": null}',
                    ARRAY['x y', NULL])""";
        upstream.execute(
                "CREATE TABLE more (id UUID PRIMARY KEY, seen TIMESTAMPTZ, opens TIME, ratio REAL, code CHAR(3), body JSONB, tags TEXT[])");
        upstream.execute(row.formatted(1));
        follow("more");
        upstream.execute(row.formatted(2));
        rig.awaitSame(
                upstream, "SELECT id, seen AT TIME ZONE 'UTC', opens, ratio, code, body, tags FROM more ORDER BY id");
    }

    @Test
    void largeValuesThatAnUpdateLeavesAloneSurviveItAlsoUnderANewKeyAndTruncateEmptiesTheTable() {
        String all = "SELECT * FROM documents ORDER BY id";
        upstream.execute("CREATE TABLE documents (id INT PRIMARY KEY, body TEXT, views INT);"
                + "ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;"
                + "INSERT INTO documents SELECT n, n || " + LARGE_TEXT + ", 0 FROM generate_series(1, 4) n");
        follow("documents");
        upstream.execute("UPDATE documents SET views = 1; UPDATE documents SET id = 12 WHERE id = 2;"
                + "UPDATE documents SET body = 'new' || body WHERE id = 3; UPDATE documents SET id = 2 WHERE id = 3;"
                + "DELETE FROM documents WHERE id = 4");
        rig.awaitSame(upstream, all);

        upstream.execute(
                "ALTER TABLE documents REPLICA IDENTITY FULL; UPDATE documents SET id = id + 100, views = NULL");
        rig.awaitSame(upstream, all);

        upstream.execute("INSERT INTO documents VALUES (7, 'gone', 0); TRUNCATE documents;"
                + "INSERT INTO documents VALUES (101, 'after', 0)");
        rig.awaitRows(all, "101 after 0");
    }

    @Test
    void aRowThatDoesNotFitStopsTheSourceBeforeItsTransactionUntilRejectsHaveATable() {
        upstream.execute("CREATE TABLE small (id INT PRIMARY KEY, amount INT)");
        follow("small");
        upstream.execute("INSERT INTO small VALUES (1, 1)");
        String before =
                upstream.value("INSERT INTO small VALUES (2, 2), (3, 70000) RETURNING pg_current_wal_insert_lsn()");
        upstream.execute("INSERT INTO small VALUES (4, 4)");
        rig.await("source", State.STOPPED, "column amount");
        rig.awaitRows("SELECT id FROM small", "1");
        assertThat(upstream.slots("confirmed_flush_lsn <= '" + before + "'")).containsExactly(List.of("t"));
        assertThat(rig.cluster.shunt("status").out()).containsPattern("source +postgres +stopped.*change 2 of.*70000");

        rig.declare(Map.of("source", upstream.source(Optional.of("rejects"), "small")));
        rig.awaitRows("SELECT id FROM small ORDER BY id", "1", "2", "4");
        rig.awaitRows(
                "SELECT record FROM rejects",
                "{\"op\":\"insert\",\"table\":\"small\",\"row\":{\"id\":\"3\",\"amount\":\"70000\"}}");
        assertThat(rig.status("source").rejected()).isOne();
    }

    @Test
    void aTableThatJoinsLaterIsCopiedAloneAndALostSlotIsNeverPassedOver() {
        upstream.execute(
                "CREATE TABLE early (id INT PRIMARY KEY, amount INT); CREATE TABLE late (LIKE early INCLUDING ALL);"
                        + "INSERT INTO early VALUES (1, 1)");
        follow("early");
        upstream.execute("CREATE TABLE unrelated AS SELECT 1");
        String end = upstream.value("SELECT pg_current_wal_insert_lsn()");
        eventually(() -> assertThat(upstream.slots("confirmed_flush_lsn >= '" + end + "'"))
                .containsExactly(List.of("t")));

        rig.declare(Map.of());
        upstream.execute("INSERT INTO early VALUES (2, 2); INSERT INTO late VALUES (1, 1), (2, 2)");
        follow("early", "late");
        upstream.execute("UPDATE late SET amount = 5 WHERE id = 1");
        rig.awaitRows("SELECT sum(amount) FROM early UNION ALL SELECT sum(amount) FROM late ORDER BY 1", "3", "7");
        assertThat(rig.status("source").changes()).isEqualTo(5);

        rig.declare(Map.of());
        eventually(() -> assertThat(upstream.slots("active")).containsExactly(List.of("f")));
        upstream.slots("pg_drop_replication_slot(slot_name)");
        upstream.execute("DELETE FROM early WHERE id = 1");
        rig.declare(Map.of("source", upstream.source(Optional.empty(), "early", "late")));
        rig.await("source", State.STOPPED, "is gone");
        assertThat(rig.cluster.shunt("reset-source", "source").exit()).isZero();
        rig.awaitRows("SELECT * FROM early", "2 2");
    }

    @Test
    void aTableIsRefusedIfItsKeyDiffersOrItHoldsRowsOrItsColumnGoes() throws SQLException {
        try (Connection shunt = rig.cluster.connect(0)) {
            Postgres.execute(shunt, "INSERT INTO occupied VALUES (9, 9)");
        }
        upstream.execute("CREATE TABLE occupied (id INT, amount INT PRIMARY KEY)");
        rig.declare(Map.of("source", upstream.source(Optional.empty(), "occupied")));
        rig.await("source", State.STOPPED, "has the key [id]");

        upstream.execute("DROP TABLE occupied; CREATE TABLE occupied (id INT PRIMARY KEY, amount INT)");
        rig.declare(Map.of("source", upstream.source(Optional.of("rejects"), "occupied")));
        rig.await("source", State.STOPPED, "already holds rows");
        rig.awaitRows("SELECT id FROM occupied", "9");

        rig.admin.resetSource("source");
        rig.await("source", State.STREAMING, "");
        upstream.execute("ALTER TABLE occupied RENAME amount TO total; INSERT INTO occupied VALUES (1, 1)");
        rig.await("source", State.STOPPED, "has no amount for column amount");
        rig.awaitRows("SELECT id FROM occupied");
    }

    @Test
    void clientsWriteToASourcesTableOnlyToClearTheWayForItOrOnceItIsForgotten() throws SQLException {
        upstream.execute("CREATE TABLE owned (id INT PRIMARY KEY); INSERT INTO owned VALUES (1)");
        try (Connection shunt = rig.cluster.connect(0)) {
            Postgres.execute(shunt, "INSERT INTO owned VALUES (9)");
            rig.declare(Map.of("source", upstream.source(Optional.empty(), "owned")));
            rig.await("source", State.STOPPED, "already holds rows");
            Postgres.execute(shunt, "DELETE FROM owned");
            rig.declare(Map.of("source", upstream.source(Optional.of("rejects"), "owned")));
            rig.await("source", State.STREAMING, "");

            for (String write : List.of(
                    "DELETE FROM owned WHERE id = 1",
                    "UPDATE owned SET id = 2",
                    "INSERT INTO early VALUES (77, 0); INSERT INTO owned VALUES (2)",
                    "INSERT INTO owned SELECT generate_series(2, 150000)")) {
                assertThatThrownBy(() -> Postgres.execute(shunt, write)).hasMessageContaining("follows source source");
            }
            Postgres.execute(shunt, "DELETE FROM rejects WHERE source = 'none'");
            rig.declare(Map.of());
            assertThatThrownBy(() -> Postgres.execute(shunt, "DELETE FROM owned"))
                    .hasMessageContaining("reset-source");
            rig.awaitRows("SELECT id FROM owned UNION ALL SELECT id FROM early WHERE id = 77", "1");

            rig.admin.resetSource("source");
            Postgres.execute(shunt, "INSERT INTO owned VALUES (2)");
            rig.awaitRows("SELECT id FROM owned ORDER BY id", "1", "2");
        }
    }

    @Test
    void aColumnThatTheServerLacksFailsThePlanAndChangesNothing() throws IOException {
        upstream.execute("CREATE TABLE planned (id INT PRIMARY KEY)");
        Path graph = rig.cluster.graph(GRAPH);
        Files.writeString(graph.resolve("shunt.toml"), """
                [sources.source]
                tables = { planned = "public.planned" }
                postgres = { url = "%s", user = "postgres", publication = "everything" }
                """.formatted(upstream.url()));
        assertThat(rig.cluster
                        .shunt("apply", graph.toString(), "--yes", "--track")
                        .exit())
                .isZero();
        long version = rig.admin.status().liveVersion();

        Files.writeString(
                graph.resolve("graph.sql"),
                GRAPH.replace("planned (id INT PRIMARY KEY", "planned (id INT PRIMARY KEY, typo INT"));
        for (LocalCluster.Result refused : List.of(
                rig.cluster.shunt("plan", graph.toString()), rig.cluster.shunt("apply", graph.toString(), "--yes"))) {
            assertThat(refused.exit()).isNotZero();
            assertThat(refused.err()).contains("public.planned on the server has no typo");
        }
        assertThat(rig.admin.status().liveVersion()).isEqualTo(version);
    }

    @Test
    void anEditOfThePublicationStopsTheSourceForGoodThoughItWasUndoneWhileNobodyLooked() {
        followPartitions();
        upstream.execute(
                "CREATE TABLE other (id INT PRIMARY KEY); ALTER PUBLICATION everything ADD TABLE other;"
                        + "CREATE TABLE third PARTITION OF parted FOR VALUES FROM (20) TO (30); INSERT INTO parted VALUES (21)");
        upstream.execute("TRUNCATE parted; INSERT INTO parted VALUES (2), (22)");
        rig.awaitRows("SELECT id FROM parted ORDER BY id", "2", "22");
        // Each new place is reported after another look at the catalog, and none of the above was a gap.
        for (int look = 0; look < 3; look++) {
            String detail = rig.status("source").detail();
            upstream.execute("INSERT INTO other VALUES (" + look + ")");
            eventually(() -> assertThat(rig.status("source"))
                    .matches(now ->
                            now.state() == State.STREAMING && !now.detail().equals(detail)));
        }

        rig.declare(Map.of());
        upstream.execute("ALTER PUBLICATION everything DROP TABLE parted");
        upstream.execute("INSERT INTO parted VALUES (3)");
        upstream.execute("ALTER PUBLICATION everything ADD TABLE parted");
        for (int time = 0; time < 2; time++) {
            rig.declare(Map.of());
            rig.declare(Map.of("source", upstream.source(Optional.empty(), "parted")));
            rig.await("source", State.STOPPED, "the publication was edited");
        }
        rig.admin.resetSource("source");
        rig.awaitRows("SELECT id FROM parted ORDER BY id", "2", "3", "22");
    }

    @ParameterizedTest
    @Tag("long")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER PUBLICATION everything DROP TABLE parted | taken out of the publication
            DROP TABLE parted | it was dropped
            ALTER PUBLICATION everything SET TABLE parted WHERE (id > 5) | the publication was edited
            ALTER PUBLICATION everything SET (publish = 'insert') | the publication was edited
            """)
    void aChangeOfWhatIsPublishedStopsTheSource(String change, String status) {
        followPartitions();
        upstream.execute(change);
        rig.await("source", State.STOPPED, status);
    }

    @Test
    @Tag("long")
    void oneHugeValueStopsTheSourceAndNotTheNodeInTheStreamAndInACopy() {
        upstream.execute("CREATE TABLE huge (id INT PRIMARY KEY, body TEXT COMPRESSION lz4)");
        follow("huge");
        upstream.execute("INSERT INTO huge VALUES (1, 'small')");
        upstream.execute("INSERT INTO huge VALUES (2, repeat(repeat('0123456789', 1000), 60000))");
        rig.await("source", State.STOPPED, "the server sent a row of");
        rig.awaitRows("SELECT id FROM huge", "1");
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "the server sent a row of");
    }

    @Test
    @Tag("long")
    void aTransactionThatNoNodeCanHoldLandsAndRowsThatAreTooLargeStopTheSourceAndNotTheNode() {
        String insert = "INSERT INTO bulky SELECT n, repeat('0123456789', %d) FROM generate_series(1, %d) n";
        upstream.execute("CREATE TABLE bulky (id INT PRIMARY KEY, body TEXT COMPRESSION lz4)");
        follow("bulky");
        upstream.execute(insert.formatted(100_000, 100));
        rig.awaitRows("SELECT count(*), sum(length(body)) FROM bulky", "100 100000000");

        upstream.execute("TRUNCATE bulky;" + insert.formatted(300_000, 500));
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "a row may take at most");
    }

    @Test
    void aPasswordFromAFileIsUsedAndLeftNowhere() throws IOException {
        String secret = "open-sesame-7391";
        upstream.execute("CREATE TABLE guarded (id INT PRIMARY KEY); INSERT INTO guarded VALUES (1), (2);"
                + "CREATE PUBLICATION even FOR TABLE guarded WHERE (id % 2 = 0);"
                + "CREATE ROLE feed LOGIN REPLICATION PASSWORD '" + secret + "'; GRANT SELECT ON guarded TO feed");
        Path rules = Path.of(upstream.value("SHOW hba_file"));
        Files.writeString(rules, "host all feed 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
        upstream.execute("SELECT pg_reload_conf()");

        declareWithPassword("wrong", "not-" + secret);
        rig.await("source", State.STOPPED, "password authentication failed");
        declareWithPassword("right", secret);
        rig.await("source", State.STREAMING, "");
        upstream.execute("INSERT INTO guarded VALUES (3), (4)");
        rig.awaitRows("SELECT id FROM guarded ORDER BY id", "2", "4");

        try (Stream<Path> files = Files.walk(rig.cluster.folderOf(0))) {
            // Reading a file that has been deleted since, as checkpoints are, would fail.
            List<String> kept = files.filter(file -> file.toString().matches(".*/(node\\.log|log/.*)"))
                    .filter(Files::isRegularFile)
                    .map(PostgresSourceIT::contents)
                    .toList();
            assertThat(kept.stream().anyMatch(text -> text.contains("password_file")))
                    .isTrue();
            assertThat(kept.stream().anyMatch(text -> text.contains(secret))).isFalse();
        }
    }

    private void declareWithPassword(String file, String password) throws IOException {
        Path graph = rig.cluster.graph(GRAPH);
        Files.writeString(graph.resolve("shunt.toml"), """
                [sources.source]
                tables = { guarded = "public.guarded" }
                postgres = { url = "%s", user = "feed", publication = "even", password-file = "%s" }
                """.formatted(
                        upstream.url(), Files.writeString(folder.resolve(file), password + "\n")));
        assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").out()).contains("source source.");
    }

    private void followPartitions() {
        upstream.execute("""
                CREATE TABLE parted (id INT PRIMARY KEY) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (10);
                CREATE TABLE high PARTITION OF parted FOR VALUES FROM (10) TO (20);
                CREATE TABLE loose (id INT PRIMARY KEY);
                INSERT INTO parted VALUES (1), (11); INSERT INTO loose VALUES (91);
                DROP PUBLICATION everything;
                CREATE PUBLICATION everything FOR TABLE parted WITH (publish_via_partition_root)""");
        rig.query("DELETE FROM parted RETURNING id");
        follow("parted");
    }

    private void follow(String... tables) {
        rig.declare(Map.of("source", upstream.source(Optional.empty(), tables)));
        rig.await("source", State.STREAMING, "");
    }

    private static String contents(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
