package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.postgres.HeartbeatQuery;
import dev.shunt.testing.Ports;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A real, standalone worker of Kafka Connect with Debezium's connectors, run from the tests' class path. */
final class KafkaConnect implements AutoCloseable {
    /** What a source demands of its connector. */
    static final Map<String, String> FAITHFUL = Map.ofEntries(
            Map.entry("provide.transaction.metadata", "true"),
            Map.entry("skipped.operations", "none"),
            Map.entry("notification.enabled.channels", "sink"),
            Map.entry("notification.sink.topic.name", "notifications"),
            Map.entry("heartbeat.interval.ms", "500"),
            Map.entry("heartbeat.action.query", HeartbeatQuery.of("dbz_publication")),
            Map.entry("snapshot.locking.mode", "shared"),
            Map.entry("interval.handling.mode", "string"),
            Map.entry("publish.via.partition.root", "true"),
            Map.entry("value.converter", "org.apache.kafka.connect.json.JsonConverter"),
            Map.entry("value.converter.replace.null.with.default", "false"));

    private static final String SETTINGS = """
            bootstrap.servers=%s
            listeners=%s
            offset.storage.file.filename=%s
            plugin.discovery=service_load
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            """;

    private final String url = "http://127.0.0.1:" + Ports.reserve(1);
    private final HttpClient http = HttpClient.newHttpClient();
    private final KafkaBroker broker;
    private final Path folder;
    /** A standalone worker forgets its connectors, though not their offsets. */
    private final Map<String, Map<String, String>> connectors = new ConcurrentHashMap<>();

    private volatile Process process;

    /** Does not wait for it to serve. It saves its offsets each minute, unless the settings say otherwise. */
    KafkaConnect(KafkaBroker broker, Path folder, String... moreSettings) throws IOException {
        this.broker = broker;
        this.folder = Files.createDirectories(folder);
        Files.writeString(
                folder.resolve("worker.properties"),
                SETTINGS.formatted(broker.address(), url, folder.resolve("offsets")) + String.join("\n", moreSettings));
        launch();
        Runtime.getRuntime().addShutdownHook(new Thread(this::kill));
    }

    /** All the settings of a connector whose topics and slot are named after it. Later maps win. */
    @SafeVarargs
    static Map<String, String> settings(String name, Upstream origin, Map<String, String>... more) {
        URI server = URI.create(origin.url());
        var all = new HashMap<>(Map.of(
                "connector.class",
                "io.debezium.connector.postgresql.PostgresConnector",
                "plugin.name",
                "pgoutput",
                "database.hostname",
                server.getHost(),
                "database.port",
                Integer.toString(server.getPort()),
                "database.user",
                "postgres",
                "database.dbname",
                server.getPath().substring(1),
                "slot.name",
                name,
                "topic.prefix",
                name));
        for (Map<String, String> settings : more) {
            all.putAll(settings);
        }
        return all;
    }

    /** Creates or changes a connector that has the {@link #FAITHFUL} settings and these. */
    void connect(String name, Upstream origin, Map<String, String> more) {
        put(name, settings(name, origin, FAITHFUL, more));
    }

    void connect(String name, MySql origin) {
        connect(name, origin, Map.of());
    }

    void connect(String name, MySql origin, Map<String, String> more) {
        var all = new HashMap<>(FAITHFUL);
        all.keySet().removeAll(List.of("heartbeat.action.query", "snapshot.locking.mode"));
        all.put(
                "connector.class",
                origin.kind == MySql.Kind.MARIADB
                        ? "io.debezium.connector.mariadb.MariaDbConnector"
                        : "io.debezium.connector.mysql.MySqlConnector");
        all.put("database.hostname", "127.0.0.1");
        all.put("database.port", Integer.toString(origin.port()));
        all.put("database.user", "root");
        all.put("database.server.id", "100");
        all.put("topic.prefix", name);
        all.put("schema.history.internal.kafka.bootstrap.servers", broker.address());
        all.put("schema.history.internal.kafka.topic", "history-" + name);
        all.put("bigint.unsigned.handling.mode", "precise");
        all.put("enable.time.adjuster", "false");
        all.putAll(more);
        put(name, all);
    }

    void put(String name, Map<String, String> settings) {
        connectors.put(name, settings);
        ask("PUT", name + "/config", Json.write(settings));
    }

    /** Until its snapshot is over, and it reads its slot. */
    void awaitStreaming(String name, Upstream origin) {
        eventually(() -> assertThat(
                        origin.query("SELECT 1 FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid"
                                + " WHERE state = 'streaming' AND slot_name = '" + name + "'"))
                .as(() -> ask("GET", name + "/status", ""))
                .isNotEmpty());
    }

    /** Stops its task, which saves its offsets. */
    void stop(String name) {
        ask("PUT", name + "/stop", "");
        eventually(() -> assertThat(ask("GET", name + "/status", "")).contains("\"tasks\":[]"));
    }

    /** For one that is stopped. It takes another snapshot when it is resumed. */
    void forgetOffsets(String name) {
        ask("DELETE", name + "/offsets", "");
    }

    /** For one that is stopped. It goes on from that place in the log when it is resumed. */
    void advance(String name, long lsn) {
        String offsets = ask("GET", name + "/offsets", "");
        ask("PATCH", name + "/offsets", offsets.replaceAll("(\"lsn\\w*\"):\\d+", "$1:" + lsn));
    }

    /** For one that is stopped. {@code fields} are those of the offset's JSON. */
    void replaceOffset(String name, String fields) {
        String offsets = ask("GET", name + "/offsets", "");
        ask("PATCH", name + "/offsets", offsets.replaceAll("(\"offset\":\\{)[^}]*", "$1" + fields));
    }

    /** As docs/sources.md says to. The origin runs this while there is no slot. */
    void takeAnotherSnapshot(String name, Upstream origin, String meanwhile) {
        stop(name);
        forgetOffsets(name);
        eventually(() -> assertThat(origin.slots("active")).containsExactly(List.of("f")));
        origin.slots("pg_drop_replication_slot(slot_name)");
        origin.execute(meanwhile);
        resume(name);
    }

    String status(String name) {
        return ask("GET", name + "/status", "");
    }

    void resume(String name) {
        ask("PUT", name + "/resume", "");
    }

    void delete(String name) {
        connectors.remove(name);
        ask("DELETE", name, "");
    }

    /** As a crash would. Its connectors will send again all that came after the offsets that were last saved. */
    void kill() {
        process.destroyForcibly().onExit().join();
    }

    /**
     * As {@link #kill}, but not in the moment in which it has emptied its file of offsets to write that anew. Its connectors would take
     * another snapshot then, at which a source may rightly stop.
     */
    void killKeepingOffsets() {
        eventually(() -> {
            ServerJvm.signal(process, "STOP");
            try (var offsets = new ObjectInputStream(Files.newInputStream(folder.resolve("offsets")))) {
                var _ = offsets.readObject();
            } catch (IOException | ClassNotFoundException e) {
                ServerJvm.signal(process, "CONT");
                throw new AssertionError(e);
            }
        });
        kill();
    }

    /** After {@link #kill}, with the connectors that it had. */
    void start() throws IOException {
        launch();
        connectors.forEach(this::put);
    }

    String addressOf(String name) {
        return url + "/connectors/" + name;
    }

    /** Follows the connector's tables of these names into tables of the same names. */
    SourceSpec source(String name, Map<String, String> login, Optional<String> rejects, String... tables) {
        return sourceWith(Map.of("connector", addressOf(name), "origin", login), name, rejects, tables);
    }

    /** As {@link #source}, with these settings of its kafka table, which name the connector. */
    SourceSpec sourceWith(Map<String, Object> more, String name, Optional<String> rejects, String... tables) {
        var settings = new HashMap<>(more);
        settings.putAll(Map.of("brokers", broker.address(), "format", "debezium"));
        SourceSpec.Kafka kafka = Json.read(Json.write(settings), SourceSpec.Kafka.class);
        return new SourceSpec(
                Arrays.stream(tables).collect(Collectors.toMap(table -> table, table -> name + ".public." + table)),
                rejects,
                Optional.empty(),
                Optional.of(kafka));
    }

    @Override
    public void close() {
        kill();
        http.close();
    }

    private void launch() throws IOException {
        process = ServerJvm.start(
                folder,
                "-Duser.timezone=UTC",
                "org.apache.kafka.connect.cli.ConnectStandalone",
                folder.resolve("worker.properties").toString());
    }

    /** It tries again while the worker is starting. */
    private String ask(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(addressOf(path)))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        var answer = new StringBuilder();
        eventually(() -> {
            try {
                HttpResponse<String> response = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .join();
                assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
                answer.append(response.body());
            } catch (CompletionException e) {
                throw new AssertionError("Kafka Connect does not answer; see " + folder.resolve("log"), e);
            }
        });
        return answer.toString();
    }
}
