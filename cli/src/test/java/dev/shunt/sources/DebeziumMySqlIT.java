package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a real MySQL does and its real connector does not tell. Each case has a table, which begins with the row (1, 1). */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class DebeziumMySqlIT {
    private static final List<String> TABLES = List.of(
            "undone",
            "prepared",
            "unlogged",
            "patched",
            "worded",
            "joined",
            "triggered",
            "hidden",
            "last",
            "reordered",
            "skipped",
            "ordinary",
            "rounded",
            "locked",
            "configured");

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static String here;
    private static SourceRig rig;
    private static MySql mysql;
    private static String connector;

    @Parameter
    private boolean hasGtids;

    @BeforeAll
    static void startKafka() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
    }

    @AfterAll
    static void stopKafka() {
        connect.close();
        broker.close();
    }

    @BeforeParameterizedClassInvocation
    static void start(boolean hasGtids) throws IOException {
        connector = hasGtids ? "gtids" : "offsets";
        Path own = Files.createDirectory(folder.resolve(connector));
        mysql = new MySql(own.resolve("mysql"), hasGtids);
        mysql.execute("CREATE DATABASE public");
        String graph = forEachTable("CREATE TABLE %s (id INT PRIMARY KEY, v INT);")
                + "CREATE TABLE dated (id INT PRIMARY KEY, v INT, due DATE NOT NULL);"
                + "CREATE TABLE nulled (id INT PRIMARY KEY, v INT, due DATE);"
                + "CREATE TABLE defaulted (id INT PRIMARY KEY, v INT, due DATE NOT NULL DEFAULT '2001-02-03');"
                + "CREATE TABLE undated (id INT PRIMARY KEY, due DATE); CREATE TABLE keyless (id INT, v INT);"
                + "CREATE TABLE stamped (id INT, v INT, due TIMESTAMP); CREATE TABLE mended (id INT PRIMARY KEY, v INT, due DATE);"
                + "CREATE TABLE widened (id INT PRIMARY KEY, v INT /* widened */);"
                + "CREATE TABLE rejecting (id INT, v INT); CREATE TABLE busy (id INT, v INT);";
        there(
                graph + forEachTable("INSERT INTO %s VALUES (1, 1);")
                        + "INSERT INTO dated VALUES (1, 1, '1970-01-01'); ALTER TABLE rounded MODIFY v FLOAT; UPDATE rounded SET v = 1234567");
        there("""
                SET sql_mode = ''; INSERT INTO undated VALUES (1, '0000-00-00'); INSERT INTO keyless VALUES (1, 1);
                ALTER TABLE keyless MODIFY v BIGINT; ALTER TABLE rejecting MODIFY v BIGINT; INSERT INTO busy VALUES (1, 1);
                INSERT INTO rejecting VALUES (1, 1); INSERT INTO nulled (id, v) VALUES (1, 1); INSERT INTO defaulted (id, v) VALUES (1, 1);
                CREATE TABLE typed (bytes BINARY(2), name VARCHAR(9) CHARSET latin1, at TIMESTAMP(3), n INT(5) ZEROFILL,
                    price DECIMAL(9, 3), size ENUM('s', 'l'), opens TIME(2), born YEAR, ratio DOUBLE, doc JSON, flag BIT(1), share FLOAT,
                    PRIMARY KEY (size, bytes, name, at));
                SET cte_max_recursion_depth = 2000;
                INSERT INTO typed WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1100)
                SELECT char(i % 250), concat(elt(i % 3 + 1, 'B', 'a', 'é''?'), i), '2020-01-01 00:00:00.5' + INTERVAL i SECOND, i,
                    i * 1.505, if(i > 50, 's', 'l'), '09:30:00.25', 1999, rand() * pow(10, i % 60 - 30),
                    elt(i % 3, 'null', json_object('at', now(), 'n', json_array(1e10 * rand(), 1.50, ~0, 'é"'))), i % 2, i / 10 FROM s""");
        there("""
                ALTER TABLE widened ADD due DATE NOT NULL DEFAULT '2001-02-03'; SET sql_mode = ''; INSERT INTO widened VALUES (1, 1, '0000-00-00');
                ALTER TABLE stamped MODIFY due DATETIME(3); INSERT INTO stamped VALUES (1, 1, NULL);
                ALTER TABLE mended ADD unfollowed DATE FIRST; INSERT INTO mended (id, v) VALUES (1, 1)""");
        connect.connect(connector, mysql);
        rig = new SourceRig(LocalCluster.start(own, 1));
        here = SourceRig.REJECTS + graph.replaceFirst("(rounded .*?, v) INT", "$1 FLOAT8") + """
                CREATE TABLE typed (bytes TEXT, name TEXT, at TIMESTAMPTZ, n BIGINT, price NUMERIC(9, 2), size TEXT, opens TIME,
                    born INT, ratio FLOAT8, doc JSONB, flag BOOLEAN, share REAL, PRIMARY KEY (bytes, size, name, at));""";
        rig.cluster.apply(here);
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        rig.close();
        connect.delete(connector);
        mysql.close();
    }

    @Test
    void aTransactionThatIsRolledBackAfterItWasPreparedNeverLands() {
        follow("undone");
        there("XA START 'a'; INSERT INTO undone VALUES (2, 2); XA END 'a'; XA PREPARE 'a'; XA ROLLBACK 'a'");
        there("INSERT INTO undone VALUES (3, 3)");
        stopsUnchanged("undone", "was rolled back");
    }

    @Test
    void oneThatIsPreparedLandsOnceItIsCommitted() {
        follow("prepared");
        there("XA START 'b'; INSERT INTO prepared VALUES (2, 2); XA END 'b'; XA PREPARE 'b'");
        there("INSERT INTO prepared VALUES (3, 3)");
        rig.await("prepared", State.STREAMING, "commit the prepared XA transaction");
        rig.awaitRows("TABLE prepared", "1 1");

        there("XA COMMIT 'b'");
        rig.awaitRows("TABLE prepared ORDER BY id", "1 1", "2 2", "3 3");
    }

    @Test
    void aWriteThatIsNotLoggedIsFoundThoughTheServerStaysQuiet() {
        follow("unlogged");
        there("SET sql_log_bin = 0; UPDATE unlogged SET v = 2");
        stopsUnchanged("unlogged", "row (1) of unlogged has other values at the origin");
    }

    @Test
    void nothingLandsAfterAnUpdateThatOneSessionHasLoggedInPart() {
        follow("patched");
        there(
                "SET binlog_row_value_options = PARTIAL_JSON; UPDATE patched SET v = 2; INSERT INTO patched VALUES (3, 3)");
        stopsUnchanged("patched", "PARTIAL_JSON");
    }

    @Test
    void norAfterOneThatIsLoggedAsAStatement() {
        follow("worded");
        there("SET binlog_format = STATEMENT; UPDATE worded SET v = 2");
        there("INSERT INTO worded VALUES (3, 3)");
        stopsUnchanged("worded", "logged as a statement");
    }

    @Test
    void norAfterSuchAStatementWithAJoin() {
        follow("joined");
        there("SET binlog_format = STATEMENT; UPDATE (SELECT 1 id) o JOIN joined USING (id) SET v = 2");
        there("INSERT INTO joined VALUES (3, 3)");
        stopsUnchanged("joined", "logged as a statement");
    }

    @Test
    void norAfterOneThatReachesTheTableThroughATrigger() {
        there(
                "CREATE TABLE arrivals (n INT); CREATE TRIGGER book AFTER INSERT ON arrivals FOR EACH ROW UPDATE triggered SET v = 2");
        follow("triggered");
        there("SET binlog_format = STATEMENT; INSERT INTO arrivals VALUES (1)");
        there("INSERT INTO triggered VALUES (3, 3)");
        stopsUnchanged("triggered", "logged as a statement");
    }

    @Test
    void aLoginMustSeeEveryFollowedColumn() {
        there("""
                CREATE USER narrow IDENTIFIED BY 'sesame'; GRANT REPLICATION CLIENT, REPLICATION SLAVE ON *.* TO narrow;
                GRANT SELECT (id) ON hidden TO narrow""");
        var login = new HashMap<>(mysql.login());
        login.put("user", "narrow");
        rig.declare(Map.of("hidden", connect.source(connector, login, Optional.empty(), "hidden")));
        rig.await("hidden", State.STOPPED, "shows no column v of hidden to narrow");
    }

    @Test
    void norAfterATransactionThatTheConnectorHasSkipped() {
        follow("skipped");
        skip("INSERT INTO skipped VALUES (2, 2)");
        there("INSERT INTO skipped VALUES (3, 3)");
        connect.resume(connector);
        stopsUnchanged("skipped", "never sent");
    }

    @Test
    void heartbeatsDoNotKeepATableFreshThatLacksTheLastTransaction() {
        follow("last");
        skip("INSERT INTO last VALUES (2, 2)");
        connect.resume(connector);
        eventually(() -> {
            // It is no transaction, but the connector answers it with a heartbeat.
            mysql.execute("FLUSH BINARY LOGS");
            assertThat(rig.status("last").staleness()).contains("source retrying");
        });
        assertThat(rig.status("last").detail()).contains("a row differs");

        there("INSERT INTO last VALUES (3, 3)");
        stopsUnchanged("last", "never sent");
    }

    @Test
    void gtidsMustBeCommittedInTheirOrder() {
        mysql.execute("SET GLOBAL replica_preserve_commit_order = OFF");
        try {
            declare("reordered");
            if (hasGtids) {
                rig.await("reordered", State.STOPPED, "set replica_preserve_commit_order = 'ON'");
            } else {
                rig.awaitRows("TABLE reordered", "1 1");
            }
        } finally {
            mysql.execute("SET GLOBAL replica_preserve_commit_order = ON");
        }
    }

    @Test
    void aServerThatLogsAllUpdatesInPartIsNotFollowed() {
        mysql.execute("SET GLOBAL binlog_row_value_options = PARTIAL_JSON");
        try {
            declare("configured");
            rig.await("configured", State.STOPPED, "set binlog_row_value_options = ''");
            rig.awaitRows("TABLE configured");
        } finally {
            mysql.execute("SET GLOBAL binlog_row_value_options = ''");
        }
    }

    @Test
    void aFloatIsNotRoundedByASnapshot() {
        declare("rounded");
        rig.await("rounded", State.STOPPED, "is a FLOAT");
        rig.awaitRows("TABLE rounded");
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '"', textBlock = """
            dated,     '1970-01-01', '0000-00-00'
            nulled,    NULL,         '2020-00-15'
            defaulted, DEFAULT,      '0000-00-00'
            """)
    void aZeroDateDoesNotLandAsTheValueThatIsSentForIt(String table, String sent, String zero) {
        follow(table);
        there("INSERT INTO %s VALUES (2, 2, %s)".formatted(table, sent));
        rig.awaitRows("SELECT id FROM %s ORDER BY id".formatted(table), "1", "2");

        there("SET sql_mode = ''; INSERT INTO %s VALUES (3, 3, %s)".formatted(table, zero));
        rig.await(table, State.STOPPED, "row (3) of %s has other values".formatted(table));
        assertThat(rig.query("SELECT * FROM %s WHERE id = 3".formatted(table))).isEmpty();
    }

    @Test
    void norAsNullInATableWithoutAKeyThoughItsTransactionIsCompressed() {
        follow("stamped");
        there("SET binlog_transaction_compression = ON; INSERT INTO stamped SELECT 2, 2, NULL FROM typed LIMIT 300");
        rig.awaitRows("SELECT count(*) FROM stamped", "301");

        there("""
                SET sql_mode = '', binlog_transaction_compression = ON;
                INSERT INTO stamped SELECT 3, 3, '2020-01-00 10:00' FROM typed LIMIT 300""");
        rig.await("stamped", State.STOPPED, "and one was written at");
        assertThat(rig.query("SELECT count(*) FROM stamped")).containsExactly(List.of("301"));
    }

    /** The connector has sent the zero, and not yet the change that mends it. */
    @Test
    void oneThatHasBeenOverwrittenNeverShows() {
        follow("mended");
        there("SET sql_mode = ''; INSERT INTO mended VALUES ('0000-00-00', 2, 2, NULL)");
        rig.awaitRows("SELECT id FROM mended ORDER BY id", "1", "2");

        rig.declare(Map.of());
        int sent = broker.keys(connector + ".public.mended").size();
        there("SET sql_mode = ''; INSERT INTO mended (id, v, due) VALUES (3, 3, '0000-00-00')");
        there("INSERT INTO mended (id, v) VALUES (4, 4)");
        eventually(() -> assertThat(broker.keys(connector + ".public.mended")).hasSize(sent + 2));
        connect.stop(connector);
        try {
            there("UPDATE mended SET due = '2020-01-02' WHERE id = 3");
            declare("mended");
            eventually(() -> assertThat(rig.status("mended").detail()).contains("and one was written at"));
            assertThat(rig.query("SELECT * FROM mended WHERE id = 3")).isEmpty();
        } finally {
            connect.resume(connector);
        }
        rig.awaitRows("SELECT id, due FROM mended WHERE due IS NOT NULL", "3 2020-01-02");
        rig.await("mended", State.STREAMING, "");
    }

    @Test
    void oneInASnapshotNeverLands() {
        declare("undated");
        rig.await("undated", State.STOPPED, "change that value there");
        rig.awaitRows("TABLE undated");
    }

    @Test
    void norDoesOneInANewColumn() {
        follow("widened");

        assertThat(rig.tryToApply(here.replace("/* widened */", ", due DATE"), false))
                .get()
                .asString()
                .contains("change that value there");

        there("UPDATE widened SET v = 2");
        rig.awaitRows("TABLE widened", "1 2");
    }

    @Test
    void aTableWithoutAKeyIsComparedTooThoughARowWasRejected() {
        rig.declare(Map.of("keyless", connect.source(connector, mysql.login(), Optional.of("rejects"), "keyless")));
        rig.awaitRows("TABLE keyless", "1 1");
        there(
                "INSERT INTO keyless VALUES (1, 1), (2, 9999999999); SET sql_log_bin = 0; INSERT INTO keyless VALUES (1, 1)");
        rig.await("keyless", State.STOPPED, "keyless has 0 rows that are not at the origin, and lacks 2 that are");
    }

    @Test
    void aRejectedChangeThereExcusesOnlyWhatItCanHaveCaused() {
        rig.declare(Map.of("rejecting", connect.source(connector, mysql.login(), Optional.of("rejects"), "rejecting")));
        rig.awaitRows("TABLE rejecting", "1 1");
        there("""
                INSERT INTO rejecting VALUES (2, 2), (3, 3); UPDATE rejecting SET v = 0 WHERE id = 2; DELETE FROM rejecting WHERE id = 3;
                INSERT INTO rejecting WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 600) SELECT 9, 9999999999 FROM s""");
        eventually(() -> assertThat(rig.status("rejecting").rejected()).isEqualTo(602));

        there("SET sql_log_bin = 0; DELETE FROM rejecting WHERE id = 1");
        rig.await(
                "rejecting", State.STOPPED, "rejecting has 3 rows that are not at the origin, and lacks 601 that are");
    }

    @Test
    void anOpenTransactionHidesNoDifference() throws SQLException {
        for (String table : List.of("busy", "locked")) {
            follow(table);
            try (Connection writer = mysql.connect()) {
                Postgres.execute(writer, """
                        SET sql_log_bin = 0; UPDATE public.%1$s SET v = 2;
                        BEGIN; INSERT INTO public.%1$s VALUES (2, 2); UPDATE public.%1$s SET v = 3""".formatted(table));
                rig.await(table, State.STOPPED, "at the origin");
            }
        }
    }

    @Test
    void soIsOneWithAKeyOfBytesTextAndATime() {
        declare("typed");
        rig.awaitRows("SELECT count(*) FROM typed", "1100");
        assertThat(mysql.query("SELECT sum(sum_sort_rows) FROM performance_schema.events_statements_summary_by_digest"
                        + " WHERE query_sample_text LIKE 'SELECT left(%typed%'"))
                .as("rows that the origin has sorted, though its key is in another order")
                .containsExactly(List.of("0"));
        there("UPDATE typed SET n = n + 5000 WHERE n < 100");
        rig.awaitRows("SELECT max(n) FROM typed", "5099");
        there("SET sql_log_bin = 0; DELETE FROM typed WHERE name = 'B999'");
        rig.await("typed", State.STOPPED, "B999, 2020-01-01 00:16:39.5+00) of typed is not at the origin");
    }

    @Test
    void ordinaryWorkStopsNothing() {
        follow("ordinary");
        there("""
                ALTER TABLE ordinary ADD `primary` INT; CREATE TABLE other (id INT PRIMARY KEY); FLUSH BINARY LOGS;
                TRUNCATE ordinary; INSERT INTO ordinary VALUES (1, 0, 0);
                BEGIN; INSERT INTO other VALUES (0); SAVEPOINT s; DELETE FROM ordinary; ROLLBACK TO s; COMMIT;
                XA START 'c'; INSERT INTO ordinary VALUES (2, 0, 0); XA END 'c'; XA COMMIT 'c' ONE PHASE;
                XA START 'd'; INSERT INTO other VALUES (9); XA END 'd'; XA PREPARE 'd'; XA ROLLBACK 'd';
                SET binlog_format = STATEMENT; INSERT INTO other SELECT id FROM ordinary""");
        there("SET binlog_transaction_compression = ON; BEGIN;" + "UPDATE ordinary SET v = v + 1;".repeat(600)
                + "COMMIT");
        there("ALTER TABLE ordinary ENGINE = InnoDB;" + "UPDATE ordinary SET v = v + 1;".repeat(400));
        rig.awaitRows("TABLE ordinary ORDER BY id", "1 1000", "2 1000");

        there("SET sql_log_bin = 0; DELETE FROM ordinary WHERE id = 2");
        rig.await("ordinary", State.STOPPED, "row (2) of ordinary is not at the origin");
    }

    /** It leaves the connector stopped. */
    private void skip(String statement) {
        connect.stop(connector);
        there(statement);
        List<String> end = mysql.query("SHOW BINARY LOG STATUS").getFirst();
        connect.replaceOffset(
                connector,
                "\"file\":\"%s\",\"pos\":%s".formatted(end.get(0), end.get(1))
                        + (hasGtids ? ",\"gtids\":\"%s\"".formatted(end.get(4)) : ""));
    }

    private static void stopsUnchanged(String table, String why) {
        rig.await(table, State.STOPPED, why);
        assertThat(rig.query("SELECT id, v FROM " + table)).containsExactly(List.of("1", "1"));
    }

    private static void follow(String table) {
        declare(table);
        rig.awaitRows("SELECT id, v FROM " + table, "1 1");
        rig.await(table, State.STREAMING, "");
    }

    private static void declare(String table) {
        rig.declare(Map.of(table, connect.source(connector, mysql.login(), Optional.empty(), table)));
    }

    private static void there(String statements) {
        mysql.execute("USE public; " + statements);
    }

    private static String forEachTable(String statement) {
        return TABLES.stream().map(statement::formatted).collect(Collectors.joining());
    }
}
