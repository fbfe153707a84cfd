package dev.shunt.security;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.contentOf;

import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An admin is dropped while node 2 is down. Then the others stop too, and she asks node 2 to vouch. */
@Tag("long")
class DroppedAdminIT {
    private static final String ADMIN = "former_admin";
    private static final String SECRET = "hush-hush";

    @TempDir
    Path folder;

    private SecuredCluster cluster;

    @BeforeEach
    void dropHerBehindTheBackOfOneNode() throws IOException, SQLException {
        cluster = new SecuredCluster(folder, 3);
        cluster.found();
        Path graph = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(graph.resolve("graph.sql"), "CREATE TABLE item (id INT PRIMARY KEY);");
        assertThat(cluster.run(
                                cluster.environment(cluster.password()),
                                SecuredCluster.LAUNCHER,
                                "apply",
                                graph.toString(),
                                "--yes",
                                "--url",
                                cluster.url("shunt"))
                        .exit())
                .isZero();
        execute("CREATE USER %s PASSWORD '%s' ROLE admin".formatted(ADMIN, SECRET));
        eventually(() -> assertThat(savedUsers(1)).contains(ADMIN));
        eventually(() -> assertThat(savedUsers(2)).contains(ADMIN));
        Files.copy(folder.resolve("node-1/users"), folder.resolve("users-before"));
        cluster.kill(2);
        cluster.awaitServing(1);
        eventually(() ->
                assertThatCode(() -> execute("DROP USER IF EXISTS " + ADMIN)).doesNotThrowAnyException());
        eventually(() -> assertThat(savedUsers(1)).doesNotContain(ADMIN));
        cluster.kill(0);
        cluster.kill(1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aSurvivorThatKnowsOfItStopsHer() {
        assertThat(vouchOnceBothAreUp("--allow-vouch")).contains("has been dropped, or has a new password");
    }

    @Test
    void sheIsStoppedThoughNoSurvivorKnowsOfIt() throws IOException {
        Files.move(folder.resolve("node-1"), folder.resolve("lost"));
        assertThat(vouchOnceBothAreUp()).contains("has been dropped");

        cluster.kill(2);
        cluster.start(2, "--allow-first-password");
        vouchAsTheFounder();
    }

    @Test
    void aVouchDoesNotBringHerBackIfASurvivorsFileKnowsOfIt() throws IOException, SQLException {
        Files.move(folder.resolve("node-1/log"), folder.resolve("lost"));
        assertThat(vouchOnceBothAreUp("--allow-vouch")).contains("has been dropped");

        vouchAsTheFounder();

        assertThat(callAsHer("users", "{}")).contains("password authentication failed");
        execute("CREATE USER %s PASSWORD '%s' ROLE admin".formatted(ADMIN, SECRET));
        assertThat(callAsHer("users", "{}")).contains("\"name\":\"" + ADMIN);
    }

    private void vouchAsTheFounder() {
        eventually(() -> assertThat(cluster.run(
                                cluster.environment(cluster.password()),
                                SecuredCluster.LAUNCHER,
                                "vouch",
                                "--yes",
                                "--url",
                                cluster.url("shunt").replaceFirst("@.*/", "@127.0.0.1:" + cluster.port(2) + "/"))
                        .exit())
                .isZero());
    }

    @Test
    void andThoughASurvivorHasBeenPutBackToBeforeIt() throws IOException {
        Files.move(folder.resolve("users-before"), folder.resolve("node-1/users"), REPLACE_EXISTING);
        assertThat(vouchOnceBothAreUp()).contains("has been dropped");
    }

    /** She is judged before it is asked whether there is anything to vouch for. */
    private String vouchOnceBothAreUp(String... options) {
        cluster.start(1);
        cluster.start(2, options);
        eventually(() -> assertThat(callAsHer("diagnose", "{}")).containsPattern("\"survivors\":\\[1"));
        return callAsHer("vouch", "{\"survivors\": []}");
    }

    /** The reply, or the error's message. */
    private String callAsHer(String command, String request) {
        try (Connection connection = cluster.connect(2, ADMIN, SECRET)) {
            return Postgres.query(connection, "CALL shunt.%s('%s')".formatted(command, request))
                    .toString();
        } catch (SQLException e) {
            return e.getMessage();
        }
    }

    private String savedUsers(int node) {
        Path file = folder.resolve("node-" + node).resolve("users");
        assertThat(file).exists();
        String encoded = contentOf(file.toFile()).lines().findFirst().orElseThrow();
        return new String(Base64.getDecoder().decode(encoded), StandardCharsets.ISO_8859_1);
    }

    private void execute(String sql) throws SQLException {
        try (Connection connection = cluster.connect(1, "shunt", cluster.password())) {
            Postgres.execute(connection, sql);
        }
    }
}
