package dev.shunt.security;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.SecuredCluster.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.UserApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two nodes with credentials, through the command line, psql and JDBC. There is a user named after each role. */
class SecurityIT {
    private static final String SECRET = "hush-hush";

    @TempDir
    static Path folder;

    private static SecuredCluster cluster;
    private static Path graph;

    @BeforeAll
    static void start() throws IOException, SQLException {
        cluster = new SecuredCluster(folder, 2);
        cluster.found();
        for (Role role : Role.values()) {
            asFounder("CREATE USER %s_user PASSWORD '%s' ROLE %1$s".formatted(role.sqlName(), SECRET));
        }
        graph = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(graph.resolve("graph.sql"), """
                CREATE TABLE item (id INT PRIMARY KEY);
                CREATE MATERIALIZED VIEW total AS SELECT count(*) AS items FROM item;
                """);
        Result applied = shunt("migrate_user", cluster.environment(SECRET), "apply", graph.toString(), "--yes");
        assertThat(applied.exit()).as(applied.err()).isZero();
    }

    @AfterAll
    static void stopAndLookForSecrets() {
        cluster.close();
        for (int node = 0; node < 2; node++) {
            assertThat(cluster.log(node)).content().doesNotContain(SECRET, cluster.password(), "SCRAM-SHA-256$");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            READ    | SELECT * FROM total
            READ    | CALL shunt.status()
            WRITE   | INSERT INTO item VALUES (1)
            WRITE   | WITH gone AS (SELECT 1 AS id) DELETE FROM item WHERE id IN (SELECT id FROM gone)
            MIGRATE | CALL shunt.prior()
            ADMIN   | SHOW USERS
            ADMIN   | CALL shunt.drain('{"node": 9}')
            ADMIN   | DROP USER IF EXISTS nobody
            ADMIN   | CREATE USER newcomer PASSWORD 'x'
            """)
    void eachRoleMayDoItsPartAndNoMore(Role needed, String sql) throws SQLException {
        for (Role role : Role.values()) {
            try (Connection connection =
                    cluster.connect(role.includes(Role.MIGRATE) ? 0 : 1, role.sqlName() + "_user", SECRET)) {
                assertThat(outcome(connection, sql)).as("as " + role).isEqualTo(role.includes(needed) ? "ok" : "42501");
            }
        }
    }

    @Test
    void aWriterCannotApply() {
        Result refused = shunt("write_user", cluster.environment(SECRET), "apply", graph.toString(), "--yes");
        assertThat(refused.exit()).isEqualTo(1);
        assertThat(refused.err()).contains("needs the role migrate");
    }

    @Test
    void anApplyWhoseSourceEditIsDeniedChangesNothing() throws IOException {
        Path edited = Files.createDirectories(folder.resolve("with-source"));
        Files.writeString(edited.resolve("graph.sql"), """
                CREATE TABLE item (id INT PRIMARY KEY);
                CREATE MATERIALIZED VIEW other AS SELECT count(*) AS items FROM item;
                """);
        Files.writeString(edited.resolve("shunt.toml"), """
                [sources.feed]
                tables = { item = "item" }
                kafka = { brokers = "127.0.0.1:1", format = "json" }
                """);
        Result refused = shunt("migrate_user", cluster.environment(SECRET), "apply", edited.toString(), "--yes");
        assertThat(refused.exit()).isEqualTo(1);
        assertThat(refused.err()).contains("needs the role admin");
        assertThat(shunt("read_user", cluster.environment(SECRET), "status").out())
                .contains("Version 1 ");
    }

    @Test
    void historyNamesWhoLoggedInAndThePasswordMayComeFromAFile() throws IOException {
        Path passwords = Files.writeString(folder.resolve("pgpass"), "*:*:shunt:read_user:" + SECRET + "\n");
        Result history = shunt("read_user", Map.of("PGPASSFILE", passwords.toString()), "history", "--json");
        assertThat(Json.read(history.out(), MigrationApi.History.class).migrations())
                .extracting(MigrationReport::author)
                .containsExactly("migrate_user");
    }

    @Test
    void theCommandLineRefusesANodeOfAnotherCluster() throws IOException {
        var other = new CredentialsFolder(folder.resolve("other"));
        other.issue(List.of("127.0.0.1"));
        var environment = new HashMap<>(cluster.environment(SECRET));
        environment.put("PGSSLROOTCERT", other.authorityCertificate().toString());
        Result refused = shunt("read_user", environment, "status");
        assertThat(refused.exit()).isEqualTo(1);
        assertThat(refused.err()).contains("SSL error");
    }

    @Test
    @ExpectedToFail(
            value = "On loopback, a command that is given no authority checks no certificate",
            withExceptions = AssertionError.class)
    void theCommandLineGivesNoProofToANodeThatItCannotCheckEvenOnLoopback() {
        Result refused = shunt("read_user", Map.of("PGPASSWORD", SECRET), "status");

        assertThat(refused.err()).contains("Set PGSSLROOTCERT");
    }

    @Test
    void psqlNeedsTlsAndTheRightPassword() {
        assertThat(psql(SECRET, "channel_binding=require").out()).isEqualTo("read_user\n");
        assertThat(psql("wrong", "").err()).contains("password authentication failed");
        assertThat(psql(SECRET, "sslmode=disable").err()).contains("only encrypted connections");
    }

    @Test
    void aChangeOnOneNodeReachesTheOpenConnectionsOfAnother() throws SQLException {
        asFounder("CREATE USER ana WITH PASSWORD '" + SECRET + "' IN ROLE write");
        try (Connection ana = cluster.connect(1, "ana", SECRET)) {
            assertThat(outcome(ana, "INSERT INTO item VALUES (2)")).isEqualTo("ok");
            asFounder("ALTER USER ana ROLE read");
            eventually(() ->
                    assertThat(outcome(ana, "INSERT INTO item VALUES (2)")).isEqualTo("42501"));

            asFounder("DROP USER ana; CREATE USER ana PASSWORD 'another' ROLE admin");
            eventually(() -> assertThat(outcome(ana, "SELECT * FROM item")).isEqualTo("28000"));
        }
        assertThat(outcome(() -> cluster.connect(1, "ana", SECRET))).isEqualTo("28P01");
    }

    @Test
    void usersMayChangeTheirOwnPasswordsAndNothingElse() throws SQLException {
        asFounder("CREATE USER ben PASSWORD 'first'");
        try (Connection ben = cluster.connect(0, "ben", "first")) {
            assertThat(outcome(ben, "ALTER USER ben ROLE admin")).isEqualTo("42501");
            assertThat(outcome(ben, "ALTER USER shunt PASSWORD 'mine'")).isEqualTo("42501");
            var forged = new UserApi.OwnPassword("shunt", ScramVerifier.of("mine"));
            Postgres.execute(ben, "CALL shunt.change_own_password('" + Json.write(forged) + "')");
            assertThat(outcome(() -> cluster.connect(0, "shunt", "mine"))).isEqualTo("28P01");
            Postgres.execute(ben, "ALTER USER ben PASSWORD '" + SECRET + "'");
        }
        assertThat(outcome(() -> cluster.connect(1, "ben", SECRET).close())).isEqualTo("ok");
    }

    @Test
    void aNodeWillNotListenBeyondLoopbackWithoutCredentials() {
        var command = new ArrayList<>(cluster.nodeCommand(0));
        command.add("--listen=0.0.0.0");
        Result refused = cluster.run(Map.of(), command.toArray(String[]::new));
        assertThat(refused.exit()).isEqualTo(1);
        assertThat(refused.err()).contains("needs credentials");
    }

    @Test
    @Tag("long")
    void usersOutliveARestartOfEveryNode() throws SQLException {
        List.of(0, 1).forEach(cluster::kill);
        List.of(0, 1).forEach(cluster::start);
        List.of(0, 1).forEach(cluster::awaitServing);
        try (Connection admin = cluster.connect(1, "admin_user", SECRET)) {
            assertThat(rows(admin, "SHOW USERS")).contains("read_user,read", "shunt,admin");
        }
    }

    private static void asFounder(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0, "shunt", cluster.password())) {
            Postgres.execute(connection, sql);
        }
    }

    private static Result shunt(String user, Map<String, String> environment, String... arguments) {
        var command = new ArrayList<>(List.of(LAUNCHER));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url", cluster.url(user)));
        return cluster.run(environment, command.toArray(String[]::new));
    }

    private static Result psql(String password, String options) {
        String target = "host=127.0.0.1 port=%d dbname=shunt user=read_user %s".formatted(cluster.port(1), options);
        return cluster.run(cluster.environment(password), "psql", "-XAt", target, "-c", "SELECT current_user");
    }
}
