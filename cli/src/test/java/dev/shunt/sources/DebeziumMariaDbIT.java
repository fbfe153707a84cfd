package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a real MariaDB and its connector differ from MySQL's. Each case has a table, which begins with the row (1, 'a'). */
class DebeziumMariaDbIT {
    private static final List<String> TABLES =
            List.of("undone", "halved", "packed", "configured", "dated", "early", "ordinary");

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static MySql mariadb;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        mariadb = new MySql(folder.resolve("mariadb"), MySql.Kind.MARIADB);
        mariadb.execute("CREATE DATABASE public");
        String graph = forEachTable("CREATE TABLE %s (id INT PRIMARY KEY, v TEXT, due DATE);");
        there(graph + forEachTable("INSERT INTO %s (id, v) VALUES (1, 'a');"));
        connect.connect("mariadb", mariadb);
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(graph);
    }

    @AfterAll
    static void stop() {
        rig.close();
        connect.close();
        broker.close();
        mariadb.close();
    }

    @ParameterizedTest
    @CsvSource({"undone, ROLLBACK", "halved, ROLLBACK TO s; COMMIT"})
    void rowsThatAreLoggedAndRolledBackNeverLand(String table, String ending) {
        follow(table);
        there("""
                BEGIN; INSERT INTO %1$s (id) VALUES (2); SAVEPOINT s; INSERT INTO %1$s (id) VALUES (3);
                CREATE TEMPORARY TABLE scratch (id INT); %2$s; INSERT INTO %1$s (id) VALUES (4)""".formatted(table, ending));
        stopsUnchanged(table, "logged and then rolled back");
    }

    @Test
    void noPartLandsOfATransactionThatWasCompressedBetweenTwoLooksAtTheSettings() {
        follow("packed");
        rig.declare(Map.of());
        there("""
                SET GLOBAL log_bin_compress = ON;
                BEGIN; INSERT INTO packed (id, v) VALUES (2, repeat('a', 900)); INSERT INTO packed (id) VALUES (3); COMMIT;
                SET GLOBAL log_bin_compress = OFF""");
        declare("packed");
        stopsUnchanged("packed", "logged under log_bin_compress");
    }

    @Test
    void aServerThatCompressesItsLogIsNotFollowed() {
        mariadb.execute("SET GLOBAL log_bin_compress = ON");
        try {
            declare("configured");
            rig.await("configured", State.STOPPED, "set log_bin_compress = 'OFF'");
        } finally {
            mariadb.execute("SET GLOBAL log_bin_compress = OFF");
        }
    }

    @Test
    void aZeroDateDoesNotLandAsNull() {
        follow("dated");
        there("INSERT INTO dated VALUES (2, 'b', '0000-00-00')");
        stopsUnchanged("dated", "row (2) of dated has other values");
        assertThat(rig.status("dated").detail()).contains("and one was written at");
    }

    @Test
    void norDoesOneOfTheYearZero() {
        follow("early");
        there("INSERT INTO early VALUES (2, 'b', '0000-12-31')");
        stopsUnchanged("early", "and one was written at");
    }

    @Test
    void ordinaryWorkStopsNothing() {
        follow("ordinary");
        there("""
                ALTER TABLE ordinary WAIT 5 ADD INDEX (due); ALTER TABLE ordinary NOWAIT ADD `primary` BOOLEAN;
                TRUNCATE ordinary; INSERT INTO ordinary (id, v) VALUES (2, 'b'), (3, 'c'); FLUSH BINARY LOGS;
                BEGIN; UPDATE ordinary SET v = 'd' WHERE id = 2; SAVEPOINT s; DELETE FROM ordinary; ROLLBACK TO s; COMMIT;
                CREATE TABLE other (id INT); SET binlog_format = STATEMENT; INSERT INTO other VALUES (1)""");
        there("DELETE FROM ordinary WHERE id = 3");
        rig.awaitRows("SELECT id, v FROM ordinary", "2 d");

        there("SET sql_log_bin = 0; DELETE FROM ordinary");
        rig.await("ordinary", State.STOPPED, "row (2) of ordinary is not at the origin");
    }

    private static void stopsUnchanged(String table, String why) {
        rig.await(table, State.STOPPED, why);
        assertThat(rig.query("SELECT id, v FROM " + table)).containsExactly(List.of("1", "a"));
    }

    private static void follow(String table) {
        declare(table);
        rig.awaitRows("SELECT id, v FROM " + table, "1 a");
        rig.await(table, State.STREAMING, "");
    }

    private static void declare(String table) {
        rig.declare(Map.of(table, connect.source("mariadb", mariadb.login(), Optional.empty(), table)));
    }

    private static void there(String statements) {
        mariadb.execute("USE public; " + statements);
    }

    private static String forEachTable(String statement) {
        return TABLES.stream().map(statement::formatted).collect(Collectors.joining());
    }
}
