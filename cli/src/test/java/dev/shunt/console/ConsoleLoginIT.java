package dev.shunt.console;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.SecuredCluster;
import dev.shunt.topology.Peer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with credentials. */
class ConsoleLoginIT {
    private static final String SECRET = "hush:hush";

    @TempDir
    static Path folder;

    private static SecuredCluster cluster;
    private static WebClient web;

    @BeforeAll
    static void start() throws IOException, SQLException, GeneralSecurityException {
        cluster = new SecuredCluster(folder, 1);
        cluster.found();
        asFounder("CREATE USER reader PASSWORD '" + SECRET + "' ROLE read");
        asFounder("CREATE USER analyst PASSWORD '" + SECRET + "' ROLE migrate");
        web = new WebClient(
                HttpClient.newBuilder().sslContext(trustingTheAuthority()).build(),
                "https://127.0.0.1:" + Peer.consolePort(cluster.port(0)));
    }

    @AfterAll
    static void stopAndLookForSecrets() {
        cluster.close();
        assertThat(cluster.log(0)).content().doesNotContain(SECRET, "ERROR");
    }

    @Test
    void aReaderMayLookAndOnlyAnAnalystMayAct() throws IOException {
        Path graph = Files.createDirectory(folder.resolve("graph"));
        Files.writeString(graph.resolve("graph.sql"), "CREATE TABLE item (id INT PRIMARY KEY);");
        LocalCluster.Result held = cluster.run(
                cluster.environment(SECRET),
                SecuredCluster.LAUNCHER,
                "apply",
                graph.toString(),
                "--yes",
                "--hold",
                "--url",
                cluster.url("analyst"));
        assertThat(held.exit()).as(held.err()).isZero();

        String[] reader = logIn("reader");
        for (String call : List.of("cancel", "promote", "plan_revert")) {
            assertThat(web.call(call, "{\"migration\": 1}", reader).statusCode())
                    .as(call)
                    .isEqualTo(403);
        }
        new Browser(folder, web.url()).play("login", SECRET);
    }

    @Test
    void aStrangerLearnsOnlyWhetherTheNodeIsUp() {
        assertThat(web.get("/health").statusCode()).isEqualTo(200);
        eventually(() -> assertThat(web.get("/ready").body()).isEqualTo("ready\n"));
        for (String call : List.of("self", "vitals", "prospect", "history", "draw", "cancel", "revert")) {
            assertThat(web.call(call, "{}").statusCode()).as(call).isEqualTo(401);
        }
        assertThat(web.call("vitals", "{}", "Authorization", "Bearer 00").statusCode())
                .isEqualTo(401);
        assertThat(web.get("/metrics").statusCode()).isEqualTo(401);
        assertThat(web.get("/metrics", basic("shunt:")).statusCode()).isEqualTo(401);
        assertThat(web.get("/metrics", basic("reader:" + SECRET)).body()).contains("shunt_term");
        assertThatThrownBy(() -> new WebClient(web.http(), web.url().replace("https", "http")).get("/health"))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aTokenEndsWithItsLogoutOrItsUser() throws SQLException {
        asFounder("CREATE USER visitor PASSWORD '" + SECRET + "' ROLE read");
        String[] first = logIn("visitor");
        String[] second = logIn("visitor");
        web.call("logout", "{}", first);
        assertThat(web.call("history", "{}", first).statusCode()).isEqualTo(401);
        assertThat(web.call("history", "{}", second).statusCode()).isEqualTo(200);

        asFounder("DROP USER visitor");
        eventually(() -> assertThat(web.call("self", "{}", second).statusCode()).isEqualTo(401));
    }

    private static String[] logIn(String user) {
        String reply = web.call("login", Json.write(Map.of("user", user, "password", SECRET)))
                .body();
        return new String[] {
            "Authorization",
            "Bearer " + Json.read(reply, JsonNode.class).get("token").asText()
        };
    }

    private static String[] basic(String pair) {
        return new String[] {
            "Authorization", "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8))
        };
    }

    private static void asFounder(String statement) throws SQLException {
        try (Connection connection = cluster.connect(0, "shunt", cluster.password())) {
            Postgres.execute(connection, statement);
        }
    }

    private static SSLContext trustingTheAuthority() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream file = Files.newInputStream(cluster.authorityCertificate())) {
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(file));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
