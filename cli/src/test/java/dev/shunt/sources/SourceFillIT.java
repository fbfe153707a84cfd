package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceApi.CheckDeclarations;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A PostgreSQL source gains columns and tables while its stream goes on. */
class SourceFillIT {
    private static final int ROWS = 60_000;
    private static final String LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 150) i)";
    private static final String GRAPH = """
            CREATE TABLE orders (id INT PRIMARY KEY, n INT%s);
            CREATE TABLE ticks (id INT PRIMARY KEY);
            """;
    private static final String NEW_COLUMNS = ", price INT, body TEXT";
    private static final String CHECKSUM =
            "SELECT count(*), sum(n), sum(id::bigint * price), sum(id::bigint * length(body)) FROM orders";

    @TempDir
    private static Path folder;

    private static SourceRig rig;
    private Upstream origin;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void createOrigin() throws SQLException {
        origin = new Upstream();
        origin.execute(GRAPH.formatted(NEW_COLUMNS) + """
                INSERT INTO orders SELECT id, 0, id, CASE WHEN id %% 1000 = 0 THEN %s || repeat('x', id / 1000) END
                FROM generate_series(1, %d) id""".formatted(LARGE, ROWS));
        rig.cluster.apply(GRAPH.formatted(""), "--allow-data-loss");
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        rig.cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss", "--allow-mass-drop");
        origin.close();
    }

    @Test
    void columnsAreEstimatedAndGoLiveFullWhileTheStreamGoesOn() throws Exception {
        String wider = GRAPH.formatted(NEW_COLUMNS) + "CREATE VIEW takings AS SELECT sum(price) AS total FROM orders;";
        follow("orders", "ticks");
        assertThat(run("plan", wider).out()).contains("orders  backfill", "source shop");
        assertThat(run("apply", wider, "--yes", "--window", "20s").err()).contains("the window is 20.0 s");

        try (Connection writer = origin.connect();
                var _ = new Repeater(_ -> changeALargeRow(writer))) {
            CompletableFuture<LocalCluster.Result> applied;
            try (var _ = lockOrders()) {
                applied = CompletableFuture.supplyAsync(() -> run("apply", wider, "--yes"));
                requireTheStreamToGoOn(State.STREAMING);
                assertThatThrownBy(() -> rig.query("SELECT price FROM orders")).hasMessageContaining("does not exist");
            }
            assertThat(applied.get().exit()).as("%s", applied.get()).isZero();
            try (Connection reader = rig.cluster.connect(0)) {
                assertThat(Postgres.query(
                                reader, "SELECT total, count(price), count(body) FROM takings, orders GROUP BY total"))
                        .isEqualTo(origin.query("SELECT sum(price), count(price), count(body) FROM orders"));
            }
        }
        rig.awaitSame(origin, CHECKSUM);
    }

    @ParameterizedTest
    @CsvSource({"--max-disk, 1kB", "--window, 1s"})
    void theLimitThatARefusalNamesCountsTheFill(String flag, String tooLittle) {
        String wider =
                GRAPH.formatted(NEW_COLUMNS) + "CREATE VIEW counts AS SELECT n, count(*) FROM orders GROUP BY n;";
        follow("orders", "ticks");
        Matcher named = Pattern.compile("admitted with " + flag + " (\\w+)")
                .matcher(run("plan", wider, flag, tooLittle, "--cpu-share", "10%")
                        .err());
        assertThat(named.find()).isTrue();

        LocalCluster.Result again = run("plan", wider, flag, named.group(1), "--cpu-share", "10%");

        assertThat(again.out()).as(again.err()).contains("its source fills");
    }

    @Test
    void aShareSlowsTheFillAndItsEstimate() throws Exception {
        String wider = GRAPH.formatted(NEW_COLUMNS);
        follow("orders", "ticks");
        assertThat(run("apply", wider, "--yes", "--window", "2m", "--cpu-share", "1%")
                        .err())
                .contains("the window is");

        var applied = CompletableFuture.supplyAsync(() -> run("apply", wider, "--yes", "--cpu-share", "0.1%"));
        rig.await("shop", State.STREAMING, "rows of orders filled");
        origin.execute("INSERT INTO ticks VALUES (1)");
        rig.awaitRows("TABLE ticks", "1");

        // It may work for 8 ms in this time.
        assertThatThrownBy(() -> applied.get(8, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(rig.cluster.shunt("cancel").exit()).isZero();
        assertThat(applied.get().exit()).isNotZero();
    }

    /** Only the rows of the sample are slow, or the first copy would take minutes. */
    @Test
    void aSlowOriginIsTimedBeforeTheFillIsAdmitted() throws Exception {
        origin.execute("""
                DROP PUBLICATION everything;
                CREATE PUBLICATION everything FOR TABLE orders WHERE (id > 100 OR md5(repeat(to_hex(id), 5000000)) <> '')""");
        follow("orders");

        assertThat(run("apply", GRAPH.formatted(NEW_COLUMNS), "--yes", "--window", "10m")
                        .err())
                .contains("the window is");
    }

    @Test
    void soDoesATable() throws Exception {
        rig.cluster.apply(GRAPH.formatted(NEW_COLUMNS));
        follow("ticks");
        try (Connection writer = origin.connect();
                var _ = new Repeater(_ -> changeALargeRow(writer))) {
            try (var _ = lockOrders()) {
                rig.declare(Map.of("shop", origin.source(Optional.empty(), "orders", "ticks")));
                requireTheStreamToGoOn(State.COPYING);
            }
            rig.await("shop", State.STREAMING, "");
            assertThat(rig.query("SELECT count(*), count(body) FROM orders"))
                    .containsExactly(List.of("" + ROWS, "" + ROWS / 1000));
        }
        rig.awaitSame(origin, CHECKSUM);
    }

    @Test
    void aFillWritesNoRowTwiceThoughItsNodeIsKilled() throws Exception {
        int rows = 5 * ROWS;
        origin.execute("INSERT INTO orders SELECT id, 0, id FROM generate_series(%d, %d) id".formatted(ROWS + 1, rows));
        follow("orders", "ticks");
        var applied = CompletableFuture.supplyAsync(() -> run("apply", GRAPH.formatted(NEW_COLUMNS), "--yes"));
        eventually(() -> assertThat(rig.status("shop").changes()).isGreaterThan(rows));
        try (var _ = lockOrders()) {
            assertThat(rig.status("shop").changes()).isLessThan(2 * rows);
            rig.cluster.signal("KILL", 0);
        }
        rig.cluster.up();
        assertThat(applied.get().exit()).as("%s", applied.get()).isZero();
        assertThat(rig.query(CHECKSUM)).isEqualTo(origin.query(CHECKSUM));
        assertThat(rig.status("shop").changes()).isEqualTo(2 * rows);
    }

    @Test
    void aValueThatDoesNotFitRollsItBackAndNoLaterColumnShowsWhatWasFilled() {
        follow("orders", "ticks");
        LocalCluster.Result failed = run("apply", GRAPH.formatted(", price SMALLINT"), "--yes");
        assertThat(failed.exit()).isNotZero();
        assertThat(failed.out() + failed.err()).contains("rolled back", "column price");
        origin.execute("UPDATE orders SET n = 1 WHERE id = " + ROWS);
        rig.awaitRows("SELECT sum(n) FROM orders", "1");
        assertThat(rig.status("shop").changes()).isGreaterThan(ROWS + 1);

        rig.forgetAll();
        rig.cluster.apply(GRAPH.formatted(", note TEXT DEFAULT 'none'")
                + "CREATE VIEW notes AS SELECT note, count(*) AS n FROM orders GROUP BY note;");
        rig.awaitRows("TABLE notes", "none " + ROWS);
    }

    @Test
    void aChangeIsNotRejectedForAColumnThatIsOnlyHeld() {
        rig.cluster.apply(GRAPH.formatted("") + SourceRig.REJECTS);
        origin.execute("DELETE FROM orders WHERE id > 2");
        rig.declare(Map.of("shop", origin.source(Optional.of("rejects"), "orders")));
        rig.await("shop", State.STREAMING, "");
        rig.cluster.apply(GRAPH.formatted(", price SMALLINT") + SourceRig.REJECTS, "--hold");
        rig.awaitRows("SELECT sum(price) FROM held.orders", "3");

        origin.execute("UPDATE orders SET n = 1, price = 70000; INSERT INTO orders VALUES (3, 1, 70000)");

        rig.awaitSame(origin, "SELECT id, n FROM orders ORDER BY 1");
        assertThat(rig.status("shop").rejected()).isZero();
        eventually(
                () -> assertThatThrownBy(() -> rig.query("TABLE held.orders")).isInstanceOf(AssertionError.class));
    }

    @Test
    void aColumnThatIsRenamedAndLaterWidenedGetsBackWhatItHadRounded() {
        origin.execute("DELETE FROM orders WHERE id > 1; ALTER TABLE orders ADD rate NUMERIC DEFAULT 1.2345");
        rig.cluster.apply(GRAPH.formatted(", rate NUMERIC(9, 2)"));
        follow("orders");
        SourceSpec plain = origin.source(Optional.empty(), "orders");
        rig.declare(Map.of());
        rig.cluster.apply(GRAPH.formatted(", fee /* renamed from rate */ NUMERIC(9, 2)"));
        rig.declare(Map.of(
                "shop",
                new SourceSpec(
                        plain.tables(),
                        plain.rejects(),
                        plain.postgres(),
                        plain.kafka(),
                        Optional.of(Map.of("orders", Map.of("fee", List.of("rate")))),
                        Optional.empty())));
        origin.execute("INSERT INTO orders (id, rate) VALUES (2, 2)");
        rig.awaitRows("SELECT fee FROM orders ORDER BY id", "1.23", "2.00");

        rig.cluster.apply(GRAPH.formatted(", fee NUMERIC(12, 4)"));

        rig.awaitRows("SELECT fee FROM orders ORDER BY id", "1.2345", "2.0000");
    }

    @Test
    void aNewColumnIsRefusedUntilItsMappingIsLive() {
        origin.execute("DELETE FROM orders WHERE id > 1; ALTER TABLE orders ADD cost INT DEFAULT 7");
        follow("orders");
        Map<String, SourceSpec> mapped = mapping("price", "cost");

        assertThatThrownBy(() -> check(mapped, "n INT, price INT")).hasMessageContaining("shunt.toml first");
        check(mapping("amount", "n"), "amount /* renamed from n */ INT");

        check(mapped, "n INT");
        rig.declare(mapped);
        rig.cluster.apply(GRAPH.formatted(", price INT"));
        rig.awaitRows("SELECT price FROM orders", "7");
    }

    private Map<String, SourceSpec> mapping(String here, String there) {
        SourceSpec plain = origin.source(Optional.empty(), "orders");
        return Map.of(
                "shop",
                new SourceSpec(
                        plain.tables(),
                        plain.rejects(),
                        plain.postgres(),
                        plain.kafka(),
                        Optional.of(Map.of("orders", Map.of(here, List.of(there)))),
                        Optional.empty()));
    }

    private static void check(Map<String, SourceSpec> sources, String columns) {
        var orders = new SourceFile("orders", "CREATE TABLE orders (id INT PRIMARY KEY, " + columns + ");");
        rig.admin.checkDeclarations(
                new CheckDeclarations(SourceDeclarations.edits(rig.admin, sources), List.of(orders)));
    }

    @Test
    void aResetWritesOnlyTheRowsThatDiffer() {
        follow("orders", "ticks");
        origin.execute("""
                ALTER PUBLICATION everything SET (publish = 'truncate');
                DELETE FROM orders WHERE id = 1; UPDATE orders SET n = 1 WHERE id = 2; INSERT INTO orders VALUES (0, 5);
                ALTER PUBLICATION everything SET (publish = 'insert, update, delete, truncate')""");
        rig.await("shop", State.STOPPED, "reset-source");

        rig.admin.resetSource("shop");

        rig.awaitSame(origin, "SELECT count(*), sum(id), sum(n) FROM orders");
        assertThat(rig.status("shop").changes()).isEqualTo(3);
    }

    private void follow(String... tables) {
        rig.declare(Map.of("shop", origin.source(Optional.empty(), tables)));
        rig.await("shop", State.STREAMING, "");
    }

    private void requireTheStreamToGoOn(State state) {
        rig.await("shop", state, "0 rows of orders filled");
        origin.execute("INSERT INTO ticks VALUES (1)");
        rig.awaitRows("TABLE ticks", "1");
    }

    private Connection lockOrders() throws SQLException {
        Connection holder = origin.connect();
        Postgres.execute(holder, "BEGIN; LOCK orders");
        return holder;
    }

    /** The server sends neither change with the large value. The second takes a row past the fill, in either direction. */
    private static void changeALargeRow(Connection writer) throws SQLException, InterruptedException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Postgres.execute(
                writer,
                "UPDATE orders SET %s WHERE id IN (%2$d, -%2$d)"
                        .formatted(
                                random.nextInt(4) > 0 ? "n = n + 1" : "id = -id",
                                1000 * random.nextInt(1, ROWS / 1000)));
        Thread.sleep(30);
    }

    private static LocalCluster.Result run(String command, String graph, String... flags) {
        return rig.cluster.shunt(
                Stream.concat(Stream.of(command, rig.cluster.graph(graph).toString()), Stream.of(flags))
                        .toArray(String[]::new));
    }
}
