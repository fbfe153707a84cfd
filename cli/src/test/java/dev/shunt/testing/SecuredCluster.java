package dev.shunt.testing;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.testing.LocalCluster.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Node processes with credentials, started as an operator starts them on separate machines. For tests named *IT. */
public final class SecuredCluster implements AutoCloseable {
    public static final String LAUNCHER = Path.of("shunt").toAbsolutePath().toString();

    private final Path folder;
    private final int size;
    private final int firstPort;
    private final CredentialsFolder credentials;
    private final Map<Integer, Process> running = new HashMap<>();

    /** Makes the credentials, and starts no node yet. */
    public SecuredCluster(Path folder, int size) {
        this.folder = folder;
        this.size = size;
        firstPort = Ports.reserve(size);
        credentials = new CredentialsFolder(folder.resolve("credentials"));
        var command = new ArrayList<>(
                List.of(LAUNCHER, "credentials", credentials.path().toString()));
        IntStream.range(0, size).forEach(node -> command.add("node" + node + ",127.0.0.1"));
        Result made = run(Map.of(), command.toArray(String[]::new));
        if (made.exit() != 0) {
            throw new AssertionError(made);
        }
    }

    /** Starts every node for the first time, and returns when all serve. */
    public void found() {
        IntStream.range(0, size).forEach(node -> start(node, "--first-start"));
        IntStream.range(0, size).forEach(this::awaitServing);
    }

    /** Does not wait for it. */
    public void start(int node, String... options) {
        var command = new ArrayList<>(nodeCommand(node));
        command.addAll(List.of(
                "--credentials", credentials.path().resolve("node" + node).toString()));
        command.addAll(List.of(options));
        running.put(node, NodeLogs.OF_THIS_JVM.start(command, log(node)));
    }

    /** All of a node's command but its credentials. */
    public List<String> nodeCommand(int node) {
        String data = folder.resolve("node-" + node).toString();
        return List.of(
                LAUNCHER,
                "node",
                "--dir=" + data,
                "--id=" + node,
                "--peers=" + addresses(),
                "--shards=" + size,
                "--memory=1g");
    }

    public void awaitServing(int node) {
        eventually(() -> assertThatCode(() -> {
                    try (Connection connection = connect(node, "shunt", password())) {
                        Postgres.execute(connection, "FLUSH");
                    }
                })
                .doesNotThrowAnyException());
    }

    public void kill(int node) {
        running.remove(node).destroyForcibly().onExit().join();
    }

    public int port(int node) {
        return firstPort + node;
    }

    public Path log(int node) {
        return folder.resolve("node-" + node + ".log");
    }

    public Path authorityCertificate() {
        return credentials.authorityCertificate();
    }

    /** That of user shunt. */
    public String password() {
        try {
            return Files.readString(credentials.passwordFile()).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String url(String user) {
        return "postgresql://" + user + "@" + addresses() + "/shunt";
    }

    public Connection connect(int node, String user, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/shunt?sslmode=verify-full&channelBinding=require&sslrootcert=%s"
                        .formatted(port(node), authorityCertificate()),
                user,
                password);
    }

    /** The environment in which psql and {@code shunt} check the node's certificate and give this password. */
    public Map<String, String> environment(String password) {
        return Map.of(
                "PGSSLMODE",
                "verify-full",
                "PGSSLROOTCERT",
                authorityCertificate().toString(),
                "PGPASSWORD",
                password);
    }

    public Result run(Map<String, String> environment, String... command) {
        return LocalCluster.run(folder, environment, List.of(command));
    }

    /** Runs in the cluster's folder, and must succeed. */
    public void shell(String command) {
        Result result = run(Map.of("FOLDER", folder.toString()), "sh", "-c", "cd \"$FOLDER\" && " + command);
        assertThat(result.exit()).as(result.err()).isZero();
    }

    /** As user shunt. */
    public Result shunt(String... arguments) {
        var command = new ArrayList<>(List.of(LAUNCHER));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url", url("shunt")));
        return run(environment(password()), command.toArray(String[]::new));
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::kill);
    }

    private String addresses() {
        return IntStream.range(0, size)
                .mapToObj(node -> "127.0.0.1:" + port(node))
                .collect(Collectors.joining(","));
    }
}
