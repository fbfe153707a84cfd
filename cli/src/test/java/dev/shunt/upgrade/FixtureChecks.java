package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static dev.shunt.testing.Postgres.query;
import static dev.shunt.testing.ReleaseFixture.assertChecksums;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.admin.Json;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.sources.SourceDeclarations;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.ReleaseFixture;
import dev.shunt.testing.TableChecksum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Compares a running cluster with what a {@link ReleaseFixture} must hold. */
public record FixtureChecks(LocalCluster cluster, ReleaseFixture.Expected expected) {
    private static final String CATCHING_UP = "55000";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** What both a folder and a backup keep. {@code scratch} is an empty folder. */
    public void contents(Path scratch) throws IOException, SQLException {
        awaitChecksums(expected.tables());
        awaitChecksums(expected.views());
        users();
        sourcePositions(scratch);
    }

    /** A read may fail while its view catches up or the shards restart, but the first rows that it gives must be right. */
    void awaitChecksums(Map<String, TableChecksum> checksums) {
        assertThat(checksums).isNotEmpty();
        checksums.forEach((name, checksum) -> eventually(() -> {
            try (Connection connection = cluster.connect(0)) {
                assertChecksums(connection, Map.of(name, checksum));
            } catch (AssertionError wrong) {
                throw new IllegalStateException(wrong);
            } catch (SQLException refused) {
                if (List.of(CATCHING_UP, "40001", "57P03").contains(refused.getSQLState())) {
                    throw new AssertionError(name, refused);
                }
                throw new IllegalStateException(name, refused);
            }
        }));
    }

    private void users() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            assertThat(query(connection, "SHOW USERS").stream().collect(toMap(List::getFirst, row -> row.get(1))))
                    .isEqualTo(expected.users());
        }
        String url = cluster.jdbcUrl(0).replace("?user=shunt", "");
        for (String user : expected.users().keySet()) {
            DriverManager.getConnection(url, user, user + user).close();
        }
        assertThatThrownBy(() -> DriverManager.getConnection(url, "ana", "wrong"))
                .hasMessageContaining("password");
    }

    /** Only a backup shows positions. */
    private void sourcePositions(Path scratch) throws IOException {
        Path backup = scratch.resolve("backup");
        require("backup", backup.toString());
        JsonNode sources =
                JSON.readTree(backup.resolve("manifest.json").toFile()).at("/contents/sources");
        for (var source : expected.sources().properties()) {
            assertThat(essenceOf(JSON.readTree(sources.get(source.getKey()).asText())))
                    .as(source.getKey())
                    .isEqualTo(essenceOf(source.getValue()));
            SourceRecord record = Json.read(sources.get(source.getKey()).asText(), SourceRecord.class);
            if (expected.ofTodaysFormat()) {
                assertThat(record.inheritance())
                        .as("what a source of today's format inherits")
                        .isEmpty();
                continue;
            }
            assertThat(record.inheritance().orElseThrow().settled()).isEmpty();
            assertThat(record.columnNames().values())
                    .as("the columns that %s need not read again", source.getKey())
                    .allMatch(Map::isEmpty);
        }
    }

    /** Without the numbers of tables, which a restore changes. */
    private static List<JsonNode> essenceOf(JsonNode source) throws IOException {
        JsonNode position = JSON.readTree(source.get("position").asText());
        var essence = new ArrayList<>(List.of(source.at("/spec/tables"), source.get("changes"), position.path("lsn")));
        position.get("tables")
                .forEach(table -> essence.addAll(List.of(table.path("oid"), table.path("id"), table.path("next"))));
        return essence;
    }

    /** Later migrations may follow those of the release. */
    void history() {
        assertThat(outlines(json("history").get("migrations")))
                .containsAll(outlines(expected.history().get("migrations")));
    }

    /** Promotes the held migration, after which the queued one goes live by itself. */
    void unfinishedMigrations() {
        eventually(() -> assertThat(outlines(json("status").get("migrations")))
                .containsExactlyInAnyOrderElementsOf(outlines(expected.unfinished())));
        require("promote", expected.unfinished().get(0).required("id").asText());
        eventually(() -> assertThat(json("status").get("migrations")).isEmpty());
        awaitChecksums(expected.viewsAtLast());
    }

    /** Retracts every row that the release stored. Any that was computed otherwise then would stay behind. */
    void viewsFollowDeletions() throws SQLException {
        try (var client = new AdminClient(ClusterUrl.parse(cluster.url()))) {
            // No client may write to a source's table.
            SourceDeclarations.apply(client, Map.of());
            expected.sources().fieldNames().forEachRemaining(client::resetSource);
        }
        try (Connection connection = cluster.connect(0)) {
            for (String table : expected.tables().keySet()) {
                execute(connection, "DELETE FROM " + table);
            }
            execute(connection, "FLUSH");
            for (String view : expected.views().keySet()) {
                assertThat(query(connection, "SELECT * FROM " + view).stream().flatMap(List::stream))
                        .as(view + " has no row, or only the totals of none")
                        .allMatch(value -> value == null || value.equals("0"));
            }
        }
    }

    private static List<String> outlines(JsonNode migrations) {
        assertThat(migrations).isNotEmpty();
        return migrations
                .valueStream()
                .map(migration -> List.of("id", "phase", "author", "message").stream()
                        .map(migration::path)
                        .toList()
                        .toString())
                .toList();
    }

    private JsonNode json(String command) {
        try {
            return JSON.readTree(require(command, "--json"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String require(String... arguments) {
        LocalCluster.Result result = cluster.shunt(arguments);
        assertThat(result.exit()).as(result.err() + result.out()).isZero();
        return result.out();
    }
}
