package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunt.testing.Ports;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real MySQL, from the folder that {@code MYSQL_BIN} names, or else the one that {@code ./check} has installed. */
final class MySql implements AutoCloseable {
    private static final Path PROGRAMS = Path.of(
            System.getenv().getOrDefault("MYSQL_BIN", System.getProperty("user.home") + "/.cache/shunt/mysql/bin"));

    private final int port = Ports.reserve(1);
    private final Path folder;
    private final Process process;

    MySql(Path folder, boolean hasGtids) throws IOException {
        this.folder = Files.createDirectories(folder);
        assertThat(launch("--initialize-insecure").onExit().join().exitValue())
                .as(Files.readString(folder.resolve("log")))
                .isZero();
        process = launch(
                "--port=" + port,
                "--bind-address=127.0.0.1",
                "--socket=socket",
                "--mysqlx=OFF",
                "--default-time-zone=+00:00",
                "--gtid-mode=" + (hasGtids ? "ON" : "OFF"),
                "--enforce-gtid-consistency=ON");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        eventually(() -> assertThatCode(() -> execute("DO 0")).doesNotThrowAnyException());
        Files.writeString(folder.resolve("password"), "sesame\n");
        execute(
                "CREATE USER reader IDENTIFIED BY 'sesame'; GRANT SELECT, REPLICATION CLIENT, REPLICATION SLAVE ON *.* TO reader");
    }

    int port() {
        return port;
    }

    /** With only the privileges that the manual names. */
    Map<String, String> login() {
        return Map.of(
                "url",
                "mysql://127.0.0.1:" + port,
                "user",
                "reader",
                "password_file",
                folder.resolve("password").toString());
    }

    /** In a session of its own. */
    void execute(String statements) {
        try (Connection connection = connect()) {
            Postgres.execute(connection, statements);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    List<List<String>> query(String sql) {
        try (Connection connection = connect()) {
            return Postgres.query(connection, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mariadb://127.0.0.1:%d/?user=root&allowMultiQueries=true".formatted(port));
    }

    private Process launch(String... options) throws IOException {
        var command = new ArrayList<>(List.of(
                PROGRAMS.resolve("mysqld").toString(),
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + folder.resolve("data"),
                "--tmpdir=" + folder,
                "--innodb-use-native-aio=OFF",
                "--innodb-flush-method=nosync",
                "--innodb-redo-log-capacity=8M",
                "--innodb-flush-log-at-trx-commit=0",
                "--sync-binlog=0"));
        command.addAll(List.of(options));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }
}
