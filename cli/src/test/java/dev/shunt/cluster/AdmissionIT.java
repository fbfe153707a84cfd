package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.Units;
import dev.shunt.testing.Eventually;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Refusals as a user meets them: the exit code, the figures, and a remedy that works. */
class AdmissionIT {
    private static final int ROWS = 20_000;
    private static final int RUN = 200;
    private static final String TABLE = "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT NOT NULL);";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static int edits;
    private static int name;

    @BeforeAll
    static void start() throws SQLException {
        cluster = LocalCluster.start(folder, 1);
        cluster.apply(TABLE);
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(
                    connection,
                    IntStream.range(0, ROWS)
                            .mapToObj(id -> "(%d, %d)".formatted(id, id))
                            .collect(Collectors.joining(",", "INSERT INTO events VALUES ", "")));
            Postgres.query(connection, "SELECT count(*) FROM events");
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"--window, 2s", "--max-disk, 50kB", "--max-memory, 50kB"})
    void refusesAndThenAdmitsWithTheRemedy(String flag, String tooLittle) throws SQLException {
        String graph = nextGraph();

        Result refused = refuse(graph, flag, tooLittle);

        assertThatThrownBy(AdmissionIT::groups).hasMessageContaining("does not exist");

        MigrationReport done = cluster.apply(graph, flag, remedy(refused, flag));

        assertThat(groups()).isEqualTo(modulus());
        assertThat(done.estimate().rowsRead()).isBetween(ROWS / 2L, ROWS * 2L);
        assertThat(done.diskBytes())
                .isBetween(done.estimate().diskBytes() / 50, done.estimate().diskBytes());
        assertThat(history().migrations().getLast().estimate()).isEqualTo(done.estimate());
    }

    @ParameterizedTest
    @CsvSource({"--window, 2s", "--max-disk, 50kB", "--max-memory, 50kB"})
    void refusesARebuildBeforeAnyViewStops(String flag, String tooLittle) throws SQLException {
        cluster.apply(nextGraph());
        int before = groups();
        String graph = regrouped();

        Result refused = refuse(graph, "--allow-rebuild", flag, tooLittle);

        assertThat(groups()).isEqualTo(before);
        MigrationReport done = cluster.apply(graph, "--allow-rebuild", flag, remedy(refused, flag));
        assertThat(done.tables()).anyMatch(table -> table.changeClass() == ChangeClass.REBUILD);
        assertThat(groups()).isEqualTo(modulus());
    }

    /** The share is too small to keep a second copy fresh, but a rebuild may use what the first copy took. */
    @Test
    void offersARebuildWhereOnlyThatCanKeepUp() throws Exception {
        cluster.apply(nextGraph());
        String graph = regrouped();
        var writing = new AtomicBoolean(true);
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<Void> writes = thread.submit(() -> shiftKinds(writing));
            try {
                String share = Units.percent(upkeepShare(graph) / 4);

                Result refused = refuse(graph, "--cpu-share", share);

                assertThat(refused.err())
                        .contains("would never catch up", "admitted with --allow-rebuild", "meanwhile: v" + name);
                assertThat(cluster.apply(graph, "--cpu-share", share, "--allow-rebuild")
                                .tables())
                        .anyMatch(table -> table.changeClass() == ChangeClass.REBUILD);
            } finally {
                writing.set(false);
            }
            writes.get();
        }
        assertThat(groups()).isEqualTo(modulus());
    }

    @Test
    void aFileBesideTheGraphSetsLimitsAndAFlagOverridesThem() throws IOException {
        Path graph = cluster.graph(nextGraph());
        Files.writeString(graph.resolve("shunt.toml"), "window = \"1s\"\ncpu-share = 0.5\n");
        assertThat(cluster.shunt("plan", graph.toString()).exit()).isEqualTo(3);

        Result planned = cluster.shunt("plan", graph.toString(), "--window", "1h");
        assertThat(planned.exit()).isZero();
        assertThat(planned.out()).contains("rows read", "a failover included");

        Files.writeString(graph.resolve("shunt.toml"), "windwo = \"1s\"\n");
        Result misspelt = cluster.shunt("plan", graph.toString());
        assertThat(misspelt.exit()).isEqualTo(1);
        assertThat(misspelt.err()).contains("windwo");
    }

    @Test
    void aChangeOfMetadataFitsAnyBudget() {
        String graph = TABLE + "CREATE MATERIALIZED VIEW odd AS SELECT id FROM events WHERE kind % 2 = 1;";
        MigrationReport done = cluster.apply(graph, "--window", "500ms", "--max-disk", "0kB", "--max-memory", "0kB");
        assertThat(done.tables()).allMatch(table -> table.changeClass() == ChangeClass.METADATA);
    }

    /** Of some 580 rows that pass the filter, 100 have one key, and so give most of the pairs. */
    @Test
    void countsThePairsOfARareKey() {
        String side =
                "(SELECT id, CASE WHEN id / 100 = 77 THEN -1 ELSE kind END AS k FROM events WHERE id / 100 = 77 OR id % 41 = 0)";
        String view =
                "CREATE MATERIALIZED VIEW pairs AS SELECT a.id %% 9973 AS one, b.id %% 9973 AS other, count(*) FROM %s a JOIN %<s b USING (k) GROUP BY 1, 2;";

        MigrationReport done = cluster.apply(TABLE + view.formatted(side), "--max-disk", "1GB");

        assertThat(done.estimate().rowsWritten()).isBetween(5_500L, 22_000L);
    }

    @Test
    void aHeldVersionThatOutgrowsItsDiskIsFreedUntilItIsPromoted() throws SQLException {
        String tables = TABLE + "CREATE TABLE notes (id BIGINT PRIMARY KEY, code TEXT);";
        cluster.apply(tables);
        long limit = 2 << 20;
        long held = cluster.apply(
                        tables + "CREATE VIEW codes AS SELECT code, count(*) FROM notes GROUP BY 1;",
                        "--hold",
                        "--max-disk",
                        "2MB")
                .id();

        int rows = 0;
        try (Connection connection = cluster.connect(0)) {
            // A code takes about 40 bytes, so these fit the limit, but not twice, as in a merge.
            while (rows < 30_000 && freed(held).isEmpty()) {
                Postgres.execute(
                        connection,
                        IntStream.range(rows, rows += 5_000)
                                .mapToObj(id -> "(%d, '%s')"
                                        .formatted(
                                                id,
                                                UUID.nameUUIDFromBytes(
                                                        BigInteger.valueOf(id).toByteArray())))
                                .collect(Collectors.joining(",", "INSERT INTO notes VALUES ", "")));
            }
        }

        Eventually.eventually(() -> assertThat(freed(held)).isPresent());
        assertThat(freed(held).orElseThrow().detail()).contains("while it was held", "--max-disk is 2");
        assertThat(rows).as("rows until then").isGreaterThan(10_000);
        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, "INSERT INTO notes VALUES (-1, 'late'); FLUSH");
            assertThatThrownBy(() -> Postgres.execute(connection, "SELECT * FROM held.codes"))
                    .isInstanceOf(SQLException.class);
            assertThat(cluster.shunt("promote", Long.toString(held)).exit()).isZero();
            try (var statement = connection.createStatement();
                    var codes = statement.executeQuery("SELECT count(*) FROM codes")) {
                assertThat(codes.next()).isTrue();
                assertThat(codes.getInt(1)).isEqualTo(rows + 1);
            }
        }
        cluster.apply(TABLE, "--allow-data-loss");
    }

    private static Optional<MigrationReport> freed(long migration) {
        return history().migrations().stream()
                .filter(each -> each.id() == migration
                        && each.phase() == Phase.HELD
                        && each.detail().contains("freed"))
                .findFirst();
    }

    private static Result refuse(String graph, String... flags) {
        MigrationApi.History before = history();
        var arguments = new ArrayList<>(List.of("apply", cluster.graph(graph).toString(), "--yes"));
        arguments.addAll(List.of(flags));
        Result refused = cluster.shunt(arguments.toArray(String[]::new));
        assertThat(refused.exit()).as(refused.out() + refused.err()).isEqualTo(3);
        assertThat(history()).isEqualTo(before);
        return refused;
    }

    private static String remedy(Result refused, String flag) {
        Matcher remedy = Pattern.compile("admitted with " + flag + " (\\w+)").matcher(refused.err());
        assertThat(remedy.find()).as(refused.err()).isTrue();
        return remedy.group(1);
    }

    /** Rotates the kinds within runs of rows, so that every kind is always there. */
    private static Void shiftKinds(AtomicBoolean writing) throws SQLException, InterruptedException {
        try (Connection connection = cluster.connect(0)) {
            for (int round = 1; writing.get(); round++) {
                int from = round * RUN % ROWS;
                int shift = round;
                Postgres.execute(
                        connection,
                        IntStream.range(0, RUN)
                                .mapToObj(row -> "(%d, %d)".formatted(from + row, from + (row + shift) % RUN))
                                .collect(Collectors.joining(",", "INSERT INTO events VALUES ", "")));
                Thread.sleep(20);
            }
        }
        return null;
    }

    /** What keeping the new view fresh takes, once the cluster has noticed the writes. */
    private static double upkeepShare(String graph) {
        while (true) {
            Result planned = cluster.shunt("plan", cluster.graph(graph).toString(), "--json");
            Estimate.Upkeep upkeep = Json.read(planned.out(), MigrationApi.PlanReply.class)
                    .estimate()
                    .orElseThrow()
                    .upkeep();
            if (upkeep.arrivingRowsPerSecond() > 5 * RUN) {
                return (double) upkeep.arrivingRowsPerSecond() / upkeep.capacityRowsPerSecond();
            }
        }
    }

    private static String nextGraph() {
        name++;
        return regrouped();
    }

    /** The last view, with groups that no earlier ones can be rolled up into. */
    private static String regrouped() {
        edits++;
        return TABLE
                + "CREATE MATERIALIZED VIEW v%d AS SELECT kind %% %d AS k, sum(id) FROM events GROUP BY 1;"
                        .formatted(name, modulus());
    }

    private static int modulus() {
        return ROWS - edits;
    }

    private static int groups() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Integer.parseInt(Postgres.query(connection, "SELECT count(*) FROM v" + name)
                    .getFirst()
                    .getFirst());
        }
    }

    private static MigrationApi.History history() {
        return Json.read(cluster.shunt("history", "--json").out(), MigrationApi.History.class);
    }
}
