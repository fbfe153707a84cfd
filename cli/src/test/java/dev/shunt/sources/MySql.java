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

/** A real MySQL, from the folder that {@code MYSQL_BIN} names or else the one that {@code ./check} has installed, or Debian's MariaDB. */
final class MySql implements AutoCloseable {
    enum Kind {
        WITHOUT_GTIDS,
        WITH_GTIDS,
        MARIADB
    }

    private static final Path PROGRAMS = Path.of(
            System.getenv().getOrDefault("MYSQL_BIN", System.getProperty("user.home") + "/.cache/shunt/mysql/bin"));
    private static final List<String> MYSQLD = List.of(
            PROGRAMS.resolve("mysqld").toString(), "--innodb-flush-method=nosync", "--innodb-redo-log-capacity=8M");

    final Kind kind;

    private final int port = Ports.reserve(1);
    private final Path folder;
    private final Process process;

    MySql(Path folder, boolean hasGtids) throws IOException {
        this(folder, hasGtids ? Kind.WITH_GTIDS : Kind.WITHOUT_GTIDS);
    }

    MySql(Path folder, Kind kind) throws IOException {
        this.kind = kind;
        this.folder = Files.createDirectories(folder);
        Process setup = kind == Kind.MARIADB
                ? launch(
                        List.of("mariadb-install-db"),
                        "--auth-root-authentication-method=normal",
                        "--skip-test-db",
                        "--innodb-log-file-size=8M")
                : launch(MYSQLD, "--initialize-insecure");
        assertThat(setup.onExit().join().exitValue())
                .as(Files.readString(folder.resolve("log")))
                .isZero();
        String[] options = {
            "--port=" + port, "--bind-address=127.0.0.1", "--socket=socket", "--default-time-zone=+00:00"
        };
        var server = new ArrayList<>(
                kind == Kind.MARIADB
                        ? List.of(
                                "/usr/sbin/mariadbd",
                                "--log-bin=binlog",
                                "--binlog-format=ROW",
                                "--innodb-log-file-size=8M")
                        : MYSQLD);
        if (kind != Kind.MARIADB) {
            server.addAll(List.of(
                    "--mysqlx=OFF",
                    "--gtid-mode=" + (kind == Kind.WITH_GTIDS ? "ON" : "OFF"),
                    "--enforce-gtid-consistency=ON"));
        }
        process = launch(server, options);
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

    private Process launch(List<String> program, String... options) throws IOException {
        var command = new ArrayList<>(List.of(
                program.getFirst(),
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + folder.resolve("data"),
                "--tmpdir=" + folder,
                "--innodb-use-native-aio=OFF",
                "--innodb-flush-log-at-trx-commit=0",
                "--sync-binlog=0"));
        command.addAll(program.subList(1, program.size()));
        command.addAll(List.of(options));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
                .start();
    }
}
