package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.ChangeClass;
import dev.shunt.admin.Json;
import dev.shunt.admin.Protocol;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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
    private static final String TABLE = "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT NOT NULL);";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static int edits;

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
        Protocol.History before = history();

        Result refused = cluster.shunt("apply", cluster.graph(graph).toString(), "--yes", flag, tooLittle);

        assertThat(refused.exit()).isEqualTo(3);
        assertThat(history()).isEqualTo(before);
        assertThatThrownBy(AdmissionIT::groups).hasMessageContaining("does not exist");
        Matcher remedy = Pattern.compile("admitted with " + flag + " (\\w+)").matcher(refused.err());
        assertThat(remedy.find()).as(refused.err()).isTrue();

        Protocol.MigrationReport done = cluster.apply(graph, flag, remedy.group(1));

        assertThat(groups()).isEqualTo(modulus());
        assertThat(done.estimate().rowsRead()).isBetween(ROWS / 2L, ROWS * 2L);
        assertThat(history().migrations().getLast().estimate()).isEqualTo(done.estimate());
    }

    @Test
    void aFileBesideTheGraphSetsLimitsAndAFlagOverridesThem() throws IOException {
        Path graph = cluster.graph(nextGraph());
        Files.writeString(graph.resolve("shunt.toml"), "window = \"1s\"\ncpu-share = 0.5\n");
        assertThat(cluster.shunt("plan", graph.toString()).exit()).isEqualTo(3);

        Result planned = cluster.shunt("plan", graph.toString(), "--window", "1h");
        assertThat(planned.exit()).isZero();
        assertThat(planned.out()).contains("rows to read", "a failover included");

        Files.writeString(graph.resolve("shunt.toml"), "windwo = \"1s\"\n");
        Result misspelt = cluster.shunt("plan", graph.toString());
        assertThat(misspelt.exit()).isEqualTo(1);
        assertThat(misspelt.err()).contains("windwo");
    }

    @Test
    void aChangeOfMetadataFitsAnyBudget() {
        String graph = TABLE + "CREATE MATERIALIZED VIEW odd AS SELECT id FROM events WHERE kind % 2 = 1;";
        Protocol.MigrationReport done =
                cluster.apply(graph, "--window", "500ms", "--max-disk", "0kB", "--max-memory", "0kB");
        assertThat(done.tables()).allMatch(table -> table.changeClass() == ChangeClass.METADATA);
    }

    /** A view that no earlier one can be rolled up into. */
    private static String nextGraph() {
        edits++;
        return TABLE
                + "CREATE MATERIALIZED VIEW v%d AS SELECT kind %% %d AS k, count(*) FROM events GROUP BY 1;"
                        .formatted(edits, modulus());
    }

    private static int modulus() {
        return ROWS - edits;
    }

    private static int groups() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Integer.parseInt(Postgres.query(connection, "SELECT count(*) FROM v" + edits)
                    .getFirst()
                    .getFirst());
        }
    }

    private static Protocol.History history() {
        return Json.read(cluster.shunt("history", "--json").out(), Protocol.History.class);
    }
}
