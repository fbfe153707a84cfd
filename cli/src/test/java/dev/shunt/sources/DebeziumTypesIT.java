package dev.shunt.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows rare pairs of types through real connectors. No value from a snapshot or from the log may stop the source, and each that is
 * changed behind the connector's back must.
 */
class DebeziumTypesIT {
    /** A comparison needs a second range for these. */
    private static final int ROWS = 1_010;

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static Upstream postgres;
    private static MySql mysql;
    private static String graph;

    private record Column(String name, String there, String here, String value, String other, boolean canBeInAKey) {}

    /** It has an {@code id} and a {@code v} too. */
    private record Table(String name, List<Column> columns, boolean isKeyedByAll) {
        static Table of(String server, boolean isKeyedByAll) throws IOException {
            try (InputStream file = DebeziumTypesIT.class.getResourceAsStream(server + "-types.txt")) {
                List<String> lines =
                        new String(file.readAllBytes(), UTF_8).lines().toList();
                List<Column> columns = IntStream.range(1, lines.size())
                        .mapToObj(at -> {
                            String[] parts = lines.get(at).split(" \\| ", -1);
                            return new Column("c" + (at + 1), parts[0], parts[1], parts[2], parts[3], parts.length > 4);
                        })
                        .filter(column -> column.canBeInAKey || !isKeyedByAll)
                        .toList();
                return new Table(server + (isKeyedByAll ? "_keys" : "_values"), columns, isKeyedByAll);
            }
        }

        /** The format's arguments are a column's components. */
        String list(String format) {
            return columns.stream()
                    .map(column -> format.formatted(column.name, column.there, column.here, column.value, column.other))
                    .collect(Collectors.joining(", "));
        }

        String create(String type) {
            return "CREATE TABLE %s (id INT, v INT, %s, PRIMARY KEY (%s));"
                    .formatted(name, list("%1$s " + type), isKeyedByAll ? list("%1$s") + ", id" : "id");
        }

        String insert(int from, int to) {
            return "INSERT INTO %s WITH RECURSIVE s (i) AS (SELECT %d UNION ALL SELECT i + 1 FROM s WHERE i < %d) SELECT i, 0, %s FROM s;"
                    .formatted(name, from, to, list("%4$s"));
        }

        String updateOfLastRow() {
            return " SET v = 1" + (isKeyedByAll ? "" : ", " + list("%1$s = %5$s")) + " WHERE id = " + ROWS;
        }
    }

    @BeforeAll
    static void start() throws IOException, SQLException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        postgres = new Upstream();
        postgres.execute("""
                CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN small AS INT; CREATE DOMAIN tiny AS small;
                CREATE TABLE shapes (id INT PRIMARY KEY, shape CIRCLE)""");
        mysql = new MySql(folder.resolve("mysql"), false);
        mysql.execute("CREATE DATABASE public; CREATE TABLE public.rates (id INT PRIMARY KEY, rate DOUBLE(12, 3))");
        graph = createTables("postgres", postgres::execute) + createTables("mysql", DebeziumTypesIT::inMySql)
                + "CREATE TABLE shapes (id INT PRIMARY KEY, shape TEXT); CREATE TABLE rates (id INT PRIMARY KEY, rate NUMERIC(12, 2));";
        connect.connect("postgres", postgres, Map.of("decimal.handling.mode", "string"));
        connect.connect("mysql", mysql);
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(graph);
    }

    @AfterAll
    static void stop() throws SQLException {
        rig.close();
        connect.close();
        postgres.close();
        mysql.close();
        broker.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allOfPostgresAreCompared(boolean inAKey) throws IOException {
        Table table = Table.of("postgres", inAKey);
        follow("postgres", postgres.login(), table, postgres::execute);
        postgres.execute("ALTER TABLE %1$s RENAME TO away; UPDATE away %2$s; ALTER TABLE away RENAME TO %1$s"
                .formatted(table.name, table.updateOfLastRow()));
        awaitStopAtLastRow(table);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soAreAllOfMySqls(boolean inAKey) throws IOException {
        Table table = Table.of("mysql", inAKey);
        follow("mysql", mysql.login(), table, DebeziumTypesIT::inMySql);
        inMySql("SET sql_log_bin = 0; UPDATE " + table.name + table.updateOfLastRow());
        awaitStopAtLastRow(table);
    }

    @Test
    void oneThatCannotBeIsRefusedBeforeItIsApplied() throws IOException {
        assertThat(applyWithShapes(graph, connect.addressOf("postgres"), ""))
                .contains("column shape of shapes cannot be compared", "local-columns.shapes");
    }

    @Test
    void soIsAFirstColumnThatNeedsAnotherSettingOfTheConnector() throws IOException {
        String precise = Files.writeString(
                        folder.resolve("precise.json"),
                        Json.write(KafkaConnect.settings("postgres", postgres, KafkaConnect.FAITHFUL)))
                .toString();
        var _ = applyWithShapes(graph, precise, "'shape'");
        rig.await("shapes", State.STREAMING, "");

        assertThat(applyWithShapes(graph.replace("shape TEXT", "shape TEXT, area NUMERIC"), precise, "'shape'"))
                .contains("set decimal.handling.mode=string");
        assertThat(rig.status("shapes").state()).isEqualTo(State.STREAMING);
    }

    @Test
    void soIsOneThatWouldRoundASnapshotOtherwiseThanTheLog() {
        declare("mysql", mysql.login(), "rates");
        rig.await("rates", State.STOPPED, "make it numeric here");
    }

    /** Gives its errors. */
    private static String applyWithShapes(String sql, String connector, String localColumns) throws IOException {
        Path edited = rig.cluster.graph(sql);
        Files.writeString(
                edited.resolve("shunt.toml"), """
                [sources.shapes]
                tables = { shapes = "postgres.public.shapes" }
                local-columns.shapes = [%s]
                kafka = { brokers = "%s", format = "debezium", connector = "%s", origin = { url = "%s", user = "postgres" } }
                """.formatted(localColumns, broker.address(), connector, postgres.url()));
        return rig.cluster
                .shunt("apply", edited.toString(), "--overwrite", "--yes")
                .err();
    }

    /** Gives their definitions here. */
    private static String createTables(String server, Consumer<String> origin) throws IOException {
        var here = new StringBuilder();
        for (Table table : List.of(Table.of(server, false), Table.of(server, true))) {
            origin.accept(table.create("%2$s") + table.insert(1, ROWS / 2));
            here.append(table.create("%3$s"));
        }
        return here.toString();
    }

    private static void follow(String connector, Map<String, String> login, Table table, Consumer<String> origin) {
        declare(connector, login, table.name);
        rig.await(table.name, State.STREAMING, "");
        origin.accept(table.insert(ROWS / 2 + 1, ROWS));
        rig.awaitRows("SELECT count(*) FROM " + table.name, "" + ROWS);
    }

    private static void declare(String connector, Map<String, String> login, String table) {
        rig.declare(Map.of(table, connect.source(connector, login, Optional.empty(), table)));
    }

    private static void awaitStopAtLastRow(Table table) {
        rig.await(
                table.name,
                State.STOPPED,
                "%d) of %s has other values at the origin, in v%s;"
                        .formatted(ROWS, table.name, table.isKeyedByAll ? "" : ", " + table.list("%1$s")));
    }

    private static void inMySql(String statements) {
        mysql.execute("USE public; " + statements);
    }
}
