package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shunt.testing.Ports;
import io.apicurio.registry.serde.Legacy4ByteIdHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A real schema registry in a process of its own, which the build has unpacked. Its own login needs an identity provider, and it keeps
 * its schemas in memory. So Shunt reaches it through a gate, which asks for a password and can be shut.
 */
final class ApicurioRegistry implements AutoCloseable {
    static final String USER = "shunt";
    static final String PASSWORD = "open:sésame";

    private final int port = Ports.reserve(2);
    private final HttpClient http = HttpClient.newHttpClient();
    private final Process process;
    private HttpServer gate;

    /** Does not wait for it to serve. */
    ApicurioRegistry(Path folder) throws IOException {
        try (var files = Files.list(Path.of("cli/target/registry"))) {
            Path jar = files.filter(file -> file.toString().endsWith("-runner.jar"))
                    .findFirst()
                    .orElseThrow();
            process = ServerJvm.start(
                    Files.createDirectories(folder),
                    "-Dquarkus.http.host=127.0.0.1",
                    "-Dquarkus.http.port=" + port,
                    "-jar",
                    jar.toString());
        }
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        openGate();
    }

    void awaitServing() {
        eventually(() -> assertThatCode(() -> get("/subjects")).doesNotThrowAnyException());
    }

    /** That of the gate. */
    String url() {
        return "http://127.0.0.1:" + (port + 1);
    }

    /** For Apicurio's serializers and its converter, which then frame records as Confluent's do. */
    Map<String, String> clientSettings(String prefix) {
        var settings = new HashMap<String, String>();
        Map.of(
                        "url",
                        "http://127.0.0.1:%d/apis/registry/v2".formatted(port),
                        "auto-register",
                        "true",
                        "as-confluent",
                        "true",
                        "id-handler",
                        Legacy4ByteIdHandler.class.getName(),
                        "headers.enabled",
                        "false",
                        "use-id",
                        "contentId")
                .forEach((name, value) -> settings.put(prefix + "apicurio.registry." + name, value));
        return settings;
    }

    String get(String path) throws IOException {
        try (var body = direct(path).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    void put(String path, String body) {
        var _ = send("PUT", path, body.getBytes(UTF_8));
    }

    void shutGate() {
        gate.stop(0);
    }

    void openGate() throws IOException {
        gate = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1), 0);
        gate.createContext("/", this::pass).setAuthenticator(new BasicAuthenticator("registry", UTF_8) {
            @Override
            public boolean checkCredentials(String user, String password) {
                return user.equals(USER) && password.equals(PASSWORD);
            }
        });
        gate.start();
    }

    private void pass(HttpExchange exchange) throws IOException {
        try (exchange) {
            HttpResponse<byte[]> answer = send(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().getRawPath(),
                    exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(answer.statusCode(), 0);
            exchange.getResponseBody().write(answer.body());
        }
    }

    private HttpResponse<byte[]> send(String method, String path, byte[] body) {
        HttpRequest request = HttpRequest.newBuilder(direct(path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }

    private URI direct(String path) {
        return URI.create("http://127.0.0.1:%d/apis/ccompat/v6%s".formatted(port, path));
    }

    @Override
    public void close() {
        shutGate();
        http.close();
        process.destroyForcibly().onExit().join();
    }
}
