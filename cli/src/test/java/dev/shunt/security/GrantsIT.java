package dev.shunt.security;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Two nodes, through the command line and JDBC. Ana is an analyst, and the others have only what a test grants them. */
class GrantsIT {
    private static final String DENIED = "42501";
    private static final String GRAPH = """
            CREATE TABLE staff (id INT PRIMARY KEY, name TEXT, code TEXT, listed BOOLEAN);
            CREATE TABLE orders (id INT PRIMARY KEY, amount INT);
            CREATE TABLE events (note TEXT);
            CREATE INDEX ON staff (name);
            CREATE VIEW directory WITH (changelog = '1 hour') AS SELECT id, name FROM staff WHERE listed;
            CREATE VIEW newest AS SELECT name, max(id) AS id FROM staff GROUP BY name;
            CREATE VIEW marts.codes AS SELECT sum(code::int) AS total FROM staff;
            """;
    private static final String GRANTS = """
            GRANT SELECT ON directory TO analysts;
            GRANT USAGE ON SCHEMA marts TO analysts;
            GRANT SELECT ON ALL TABLES IN SCHEMA marts TO analysts;
            """;

    @TempDir
    private static Path folder;

    private static LocalCluster cluster;
    private static AdminClient client;
    private static Connection admin;
    private Connection ana;

    @BeforeAll
    static void start() throws SQLException {
        cluster = LocalCluster.start(folder, 2);
        client = new AdminClient(ClusterUrl.parse(cluster.url()));
        admin = cluster.connect(0);
        apply(GRAPH);
        execute(admin, "INSERT INTO staff VALUES (1, '11', '5', true), (2, 'hidden', '7', false); FLUSH");
        execute(
                admin,
                "CREATE ROLE analysts; CREATE USER ana PASSWORD 'secret' IN ROLE analysts; CREATE USER app PASSWORD 'secret'");
    }

    @BeforeEach
    void reset() throws SQLException {
        apply(GRAPH + GRANTS);
        ana = connect("ana");
    }

    @AfterEach
    void disconnect() throws SQLException {
        ana.close();
    }

    @AfterAll
    static void stop() throws SQLException {
        admin.close();
        client.close();
        cluster.close();
    }

    @Test
    void aViewGivesNoRightToItsInputs() throws SQLException {
        assertThat(rows(ana, "SELECT name, total FROM directory, marts.codes")).isEqualTo("11,12");
        assertThat(rows(ana, "SELECT id FROM directory WHERE name::int > 0")).isEqualTo("1");
        assertThat(rows(ana, "EXPLAIN ANALYZE SELECT * FROM directory WHERE id = 2"))
                .doesNotContain("scanned");

        assertOutcomes(ana, DENIED, """
                TABLE staff
                SELECT count(*) FROM staff WHERE name = 'hidden'
                SELECT (SELECT max(code) FROM staff) FROM directory
                SELECT * FROM directory d WHERE EXISTS (SELECT 1 FROM staff s WHERE s.id = d.id)
                WITH directory AS (TABLE staff) TABLE directory
                SELECT relname FROM pg_class UNION SELECT name FROM staff
                EXPLAIN ANALYZE TABLE staff
                COPY staff TO STDOUT
                INSERT INTO orders VALUES (1, 1)
                TABLE shunt.migrations
                CALL shunt.status()
                CALL shunt.export()
                CALL shunt.verify()
                CALL shunt.diff()
                CALL shunt.begin_backup()
                GRANT read TO ana
                ALTER USER ana PASSWORD 'secret' ROLE analysts
                CREATE ROLE mine""");
    }

    @Test
    void aNewUserInheritsNoGrantOfADroppedOne() throws SQLException {
        apply(GRAPH + "GRANT SELECT ON staff TO leaver");
        execute(admin, "CREATE USER leaver PASSWORD 'secret'; DROP USER leaver");
        assertThat(outcome(admin, "CREATE USER leaver PASSWORD 'another'")).isEqualTo("55000");

        apply(GRAPH);
        assertThat(outcome(admin, "CREATE USER leaver PASSWORD 'another'")).isEqualTo("ok");
    }

    @Test
    void aNewUserInheritsNoGrantThatWasHeldOrQueuedAtTheDrop() throws SQLException {
        execute(admin, "CREATE USER in_hold PASSWORD 'secret'; CREATE USER in_queue PASSWORD 'secret'");
        String held = GRAPH.replace("sum(", "max(") + GRANTS + "GRANT SELECT ON staff TO in_hold;";
        cluster.apply(held, "--hold", "--overwrite");
        try {
            submit(held.replace("max(", "min(") + "GRANT SELECT ON staff TO in_queue");
            String queued = rows(admin, "SELECT max(id) FROM shunt.migrations");
            execute(admin, "DROP USER in_hold; DROP USER in_queue");
            String whileQueued = outcome(admin, "CREATE USER in_queue PASSWORD 'another'");
            assertThat(cluster.shunt("cancel", queued).exit()).isZero();
            assertThat(whileQueued).isEqualTo("55000");
        } finally {
            assertThat(cluster.shunt("promote").exit()).isZero();
        }

        assertThat(outcome(admin, "CREATE USER in_hold PASSWORD 'another'")).isEqualTo("55000");
        assertThat(outcome(admin, "CREATE USER in_queue PASSWORD 'another'")).isEqualTo("ok");
    }

    @Test
    void theCatalogsListOnlyWhatIsGranted() throws SQLException {
        for (String table : List.of("views", "freshness", "sizes", "definitions", "grants")) {
            assertThat(rows(ana, "SELECT name FROM shunt." + table + " ORDER BY 1"))
                    .as(table)
                    .isEqualTo("directory;marts.codes");
        }
        assertThat(rows(ana, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"))
                .isEqualTo("directory");
        try (Connection app = connect("app")) {
            assertThat(rows(app, "SHOW TABLES")).isEmpty();
            assertThat(outcome(app, "TABLE directory")).isEqualTo(DENIED);
        }
    }

    @Test
    void toolsAreToldWhichTablesTheUserMayUse() throws SQLException {
        apply(GRAPH + GRANTS + "GRANT INSERT ON orders TO ana");
        String privileges = """
                SELECT relname, has_any_column_privilege(current_user, format('%I.%I', nspname, relname), 'select'),
                    has_table_privilege(c.oid, 'DELETE, INSERT'), has_column_privilege(c.oid, 1, 'UPDATE')
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE relname IN ('codes', 'nodes', 'orders', 'pg_class') ORDER BY 1""";

        assertThat(rows(ana, privileges)).isEqualTo("codes,t,f,f;nodes,f,f,f;orders,f,t,f;pg_class,t,f,f");
        assertThat(rows(admin, privileges)).isEqualTo("codes,t,f,f;nodes,t,f,f;orders,t,t,t;pg_class,t,f,f");
        assertThat(rows(ana, "SELECT has_table_privilege('staff', 'SELECT')")).isEqualTo("f");
        assertThat(rows(ana, "SELECT has_table_privilege('Marts.CODES', 'SELECT')"))
                .isEqualTo("t");
        assertThat(rows(admin, "SELECT has_table_privilege('ana', 'staff', 'SELECT') IS NULL"))
                .isEqualTo("t");
    }

    @Test
    void commentsAndDependenciesTellNothingOfHiddenTables() throws SQLException {
        apply(GRAPH + GRANTS + """
                COMMENT ON TABLE staff IS 'secret';
                COMMENT ON COLUMN staff.name IS 'secret';
                COMMENT ON SCHEMA vault IS 'secret';
                CREATE VIEW vault.keys AS SELECT code FROM staff;
                CREATE INDEX by_name ON staff (name);
                COMMENT ON INDEX by_name IS 'secret';
                COMMENT ON VIEW directory IS 'open';""");
        String told = """
                SELECT (SELECT count(*) FROM pg_description WHERE description = 'secret'),
                    obj_description('public.staff'::regclass, 'pg_class'), col_description('public.staff'::regclass, 2),
                    obj_description('directory'::regclass),
                    (SELECT count(*) FROM pg_depend WHERE refobjid = 'public.staff'::regclass) > 0,
                    (SELECT count(*) FROM pg_stat_user_indexes WHERE relname = 'staff'),
                    (SELECT count(*) FROM shunt.queries WHERE name NOT IN (SELECT live_name FROM shunt.relations WHERE kind = 'view'))""";

        assertThat(rows(admin, told)).isEqualTo("4,secret,secret,open,t,3,0");
        assertThat(rows(ana, told)).isEqualTo("0,null,null,open,f,0,0");
    }

    @Test
    void aStoreShowsItsCostsAndItsHeaviestKeyToWhoeverMayReadThat() throws SQLException {
        String store = "SELECT %s FROM shunt.stores WHERE views = '{newest}'";
        execute(
                admin,
                "INSERT INTO staff SELECT n, CASE WHEN n < 1100 THEN 'hot' ELSE n::text END, '0', false FROM generate_series(100, 2099) n; FLUSH");
        try {
            assertThat(rows(
                            admin,
                            store.formatted(
                                    "kind, rows >= 3000, bytes > 0, heaviest_key, heaviest_key_rows, cpu_seconds > 0")))
                    .isEqualTo("groups with min/max,t,t,(hot),1000,t");
            assertThat(rows(admin, "SELECT rows >= 2000, cpu_seconds > 0 FROM shunt.stores WHERE views = '{staff}'"))
                    .isEqualTo("t,t");
            assertThat(rows(ana, store.formatted("kind"))).isEmpty();

            apply(GRAPH + "GRANT SELECT ON newest TO ana");
            assertThat(rows(ana, store.formatted("heaviest_key IS NULL"))).isEqualTo("t");
            apply(GRAPH + "GRANT SELECT ON newest, staff TO ana");
            assertThat(rows(ana, store.formatted("heaviest_key"))).isEqualTo("(hot)");
        } finally {
            execute(admin, "DELETE FROM staff WHERE id >= 100; FLUSH");
        }
    }

    @Test
    void eachWriteNeedsItsOwnPrivilege() throws Exception {
        try (Connection app = connect("app")) {
            CopyManager copy = app.unwrap(PGConnection.class).getCopyAPI();
            apply(GRAPH + "GRANT INSERT ON orders, events TO app");
            assertOutcomes(app, "ok", """
                    INSERT INTO orders VALUES (1, 10)
                    INSERT INTO orders VALUES (1, 11) ON CONFLICT DO NOTHING
                    INSERT INTO events VALUES ('a'), ('a')""");
            assertThat(outcome(app, "INSERT INTO orders VALUES (1, 12)")).isEqualTo("23505");
            assertThat(copy.copyIn("COPY events FROM STDIN", new StringReader("b\n")))
                    .isOne();
            assertOutcomes(app, DENIED, """
                    INSERT INTO staff VALUES (3)
                    INSERT INTO orders VALUES (2, 1) RETURNING id
                    INSERT INTO orders VALUES (1, 13) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount
                    INSERT INTO events SELECT name FROM staff
                    COPY orders FROM STDIN
                    COPY staff FROM STDIN
                    UPDATE orders SET amount = 0
                    DELETE FROM orders""");
            execute(admin, "FLUSH");
            assertThat(rows(admin, "TABLE orders")).isEqualTo("1,10");

            apply(GRAPH + "GRANT UPDATE, DELETE ON orders TO app");
            assertOutcomes(app, DENIED, """
                    UPDATE orders SET amount = 1 / (amount - 10)
                    UPDATE orders SET amount = 0 WHERE amount = 10
                    DELETE FROM orders WHERE id = 1
                    DELETE FROM orders RETURNING amount""");
            assertOutcomes(app, "ok", "UPDATE orders SET amount = 0\nDELETE FROM orders");

            apply(GRAPH + "GRANT ALL ON orders TO PUBLIC");
            assertThat(copy.copyIn("COPY orders FROM STDIN", new StringReader("1\t1\n")))
                    .isOne();
            assertThat(rows(app, "UPDATE orders SET amount = amount + 1 WHERE id = 1 RETURNING amount"))
                    .isEqualTo("2");
            assertOutcomes(app, DENIED, """
                    UPDATE orders o SET amount = code::int FROM staff s WHERE s.id = o.id
                    DELETE FROM orders WHERE id IN (SELECT id FROM staff)""");
        }
    }

    @Test
    void aRevocationReachesWhatIsPreparedOrOpen() throws SQLException {
        try (PreparedStatement prepared = ana.prepareStatement("TABLE directory");
                Connection withCursor = connect("ana");
                Connection pinned = connect("ana")) {
            for (int run = 0; run < 6; run++) {
                prepared.execute();
            }
            execute(withCursor, "BEGIN; DECLARE names CURSOR FOR TABLE directory");
            execute(pinned, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE directory");

            apply(GRAPH);

            assertThat(outcome(prepared::execute)).isEqualTo(DENIED);
            assertThat(outcome(withCursor, "FETCH ALL FROM names")).isEqualTo(DENIED);
            assertThat(outcome(pinned, "TABLE directory")).isEqualTo(DENIED);
        }
    }

    @Test
    void aGrantDoesNotReachBackToAnEarlierVersion() throws SQLException {
        execute(ana, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE directory");
        apply(GRAPH + GRANTS + "GRANT SELECT ON staff TO ana");

        assertThat(outcome(ana, "TABLE staff")).isEqualTo(DENIED);
        execute(ana, "ROLLBACK");
        assertThat(outcome(ana, "TABLE staff")).isEqualTo("ok");
    }

    @Test
    void aSubscriptionEndsBeforeItShowsTheRowsOfTheVersionThatRevokesIt() throws SQLException {
        CopyOut changes = ana.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (SUBSCRIBE directory) TO STDOUT");
        var seen = new StringBuilder(new String(changes.readFromCopy(), StandardCharsets.UTF_8));

        apply(GRAPH.replace(" WHERE listed", ""));

        assertThat(outcome(() -> {
                    for (int row = 0; row < 100; row++) {
                        seen.append(new String(changes.readFromCopy(), StandardCharsets.UTF_8));
                    }
                }))
                .isEqualTo(DENIED);
        assertThat(seen).contains("\t11").doesNotContain("hidden");
        assertThat(outcome(ana, "SUBSCRIBE directory")).isEqualTo(DENIED);
    }

    @Test
    void aChangelogBeginsAfterTheSwapThatGrantsIt() throws SQLException {
        apply(GRAPH.replace(" WHERE listed", ""));
        eventually(() -> assertThatCode(
                        () -> assertThat(snapshotOfDirectory(admin)).contains("hidden"))
                .doesNotThrowAnyException());
        String earlier = snapshotOfDirectory(admin).replaceFirst(".*;([^,]+),0,.*", "$1");

        apply(GRAPH + GRANTS);

        assertThat(snapshotOfDirectory(ana)).contains(",11").doesNotContain("hidden");
        assertThat(outcome(ana, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE directory AFTER '" + earlier + "'"))
                .isEqualTo("72000");
    }

    @Test
    void aHeldRelationNeedsAGrantInBothVersions() throws SQLException {
        cluster.apply(
                GRAPH.replace("sum(", "max(") + "GRANT SELECT ON marts.codes, staff TO analysts",
                "--hold",
                "--overwrite");
        try {
            assertThat(rows(ana, "TABLE held.marts.codes")).isEqualTo("7");
            assertThat(rows(ana, "TABLE directory")).isEqualTo("1,11");
            assertOutcomes(ana, DENIED, "TABLE held.directory\nTABLE held.staff\nTABLE staff");
        } finally {
            assertThat(cluster.shunt("promote").exit()).isZero();
        }
        assertThat(outcome(ana, "TABLE staff")).isEqualTo("ok");
        assertThat(outcome(ana, "TABLE directory")).isEqualTo(DENIED);
    }

    @Test
    void aRevocationPassesAHeldEditOfItsViewAndOutlivesThat() throws SQLException {
        cluster.apply(GRAPH.replace(" WHERE listed", "") + GRANTS, "--hold", "--overwrite");
        try {
            apply(GRAPH + GRANTS.replace("directory TO analysts", "directory TO app"));
            assertThat(outcome(ana, "TABLE directory")).isEqualTo(DENIED);
        } finally {
            assertThat(cluster.shunt("promote").exit()).isZero();
        }

        assertThat(outcome(ana, "TABLE directory")).isEqualTo(DENIED);
        try (Connection app = connect("app")) {
            assertThat(rows(app, "SELECT count(*) FROM directory")).isEqualTo("2");
        }
    }

    @Test
    void anErrorShowsNoRowOfAnInput() throws SQLException {
        execute(admin, "INSERT INTO staff VALUES (3, 'x', 'classified', false); FLUSH");
        try {
            assertThatThrownBy(() -> rows(admin, "TABLE marts.codes")).hasMessageContaining("classified");
            assertThatThrownBy(() -> rows(ana, "TABLE marts.codes"))
                    .hasMessageContaining("fails on a row")
                    .hasMessageNotContaining("classified");
        } finally {
            execute(admin, "DELETE FROM staff WHERE id = 3; FLUSH");
        }
    }

    @Test
    void grantsArePlannedAsMetadataAndReverted() {
        String edited = GRAPH + GRANTS.replace("directory", "orders");
        assertThat(cluster.shunt("plan", cluster.graph(edited).toString()).out())
                .containsPattern("- grant select on directory to analysts +dropped")
                .containsPattern("\\+ grant select on orders to analysts +metadata")
                .contains("Access: analysts gains SELECT on orders.");
        apply(edited);
        assertThat(outcome(ana, "TABLE orders")).isEqualTo("ok");

        assertThat(cluster.shunt("revert", "--yes").exit()).isEqualTo(3);
        assertThat(outcome(ana, "TABLE directory")).isEqualTo(DENIED);
        assertThat(cluster.shunt("revert", "--yes", "--restore-grants").exit()).isZero();

        assertThat(outcome(ana, "TABLE orders")).isEqualTo(DENIED);
        assertThat(outcome(ana, "TABLE directory")).isEqualTo("ok");
    }

    @Test
    void aRoleReachesOnlyItsMembersAndCannotLogIn() throws SQLException {
        execute(admin, "CREATE USER ben PASSWORD 'secret'; GRANT analysts TO ben");
        assertThat(rows(admin, "SHOW ROLES")).isEqualTo("analysts,ana, ben");
        assertThat(outcome(admin, "GRANT analyst TO ben")).isEqualTo("42704");
        assertThatThrownBy(() -> execute(admin, "GRANT SELECT ON staff TO ben")).hasMessageContaining("shunt apply");
        assertThat(outcome(() -> connect("analysts"))).startsWith("28");

        try (Connection ben = connect("ben")) {
            assertThat(outcome(ben, "TABLE directory")).isEqualTo("ok");
            execute(admin, "REVOKE analysts FROM ben");
            eventually(() -> assertThat(outcome(ben, "TABLE directory")).isEqualTo(DENIED));
        }
    }

    @Test
    void theConsoleAndTheMetricsNeedTheRoleRead() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (String path : List.of("metrics", "api/vitals", "api/prospect", "api/sizes")) {
                HttpRequest request = HttpRequest.newBuilder(
                                URI.create("http://127.0.0.1:%d/%s".formatted(cluster.port(1) + 600, path)))
                        .header(
                                "Authorization",
                                "Basic "
                                        + Base64.getEncoder()
                                                .encodeToString("ana:secret".getBytes(StandardCharsets.UTF_8)))
                        .header("Content-Type", "application/json")
                        .method(path.equals("metrics") ? "GET" : "POST", HttpRequest.BodyPublishers.ofString("{}"))
                        .build();
                assertThat(http.send(request, HttpResponse.BodyHandlers.ofString())
                                .body())
                        .as(path)
                        .contains("needs the role read");
            }
        }
    }

    /** With the mark at its end. */
    private static String snapshotOfDirectory(Connection connection) throws SQLException {
        execute(connection, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE directory");
        try {
            return rows(connection, "FETCH ALL FROM changes");
        } finally {
            execute(connection, "ROLLBACK");
        }
    }

    private static void assertOutcomes(Connection connection, String expected, String statements) {
        assertThat(statements.lines())
                .allSatisfy(sql -> assertThat(outcome(connection, sql)).isEqualTo(expected));
    }

    private static Connection connect(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/shunt".formatted(cluster.port(1)), user, "secret");
    }

    /** Without a process of its own, as every test does it. */
    private static void apply(String graph) {
        submit(graph)
                .migration()
                .ifPresent(started ->
                        assertThat(client.follow(started, _ -> {}).phase()).isEqualTo(Phase.DONE));
    }

    private static MigrationApi.ApplyReply submit(String graph) {
        var request = new MigrationApi.PlanRequest(
                List.of(new SourceFile("graph.sql", graph)),
                new PlanOptions(false, false, false, Optional.empty()),
                Optional.empty(),
                true);
        MigrationApi.ApplyReply reply = client.apply(MigrationApi.ApplyRequest.of(
                request.overwriting(true), UUID.randomUUID().toString(), System.getProperty("user.name")));
        assertThat(reply.problem()).isEmpty();
        return reply;
    }
}
