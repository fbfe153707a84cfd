package dev.shunt.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** The oracle: a private PostgreSQL 15 server on loopback, which starts on first use and goes when the JVM exits. */
public final class Postgres implements AutoCloseable {
    private static final Path DEBIAN_INSTALLS = Path.of("/usr/lib/postgresql");
    private static final String SETTINGS = "-c listen_addresses=127.0.0.1 -c fsync=off -c synchronous_commit=off"
            + " -c full_page_writes=off -c jit=off -c timezone=UTC -c max_locks_per_transaction=1024"
            + " -c wal_level=logical -c log_min_messages=fatal -c log_min_error_statement=fatal";

    private static Postgres shared;

    private final AtomicInteger databases = new AtomicInteger();
    private final Optional<Path> programs;
    private final Path folder;
    private final int port;

    private Postgres() throws IOException {
        this(Optional.empty());
    }

    private Postgres(Optional<Path> programs) throws IOException {
        this.programs = programs;
        folder = Files.createTempDirectory("shunt-postgres");
        if (isRoot()) {
            run(List.of("chown", "postgres", folder.toString()));
        }
        runServerProgram("initdb", "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8", "-N");
        port = Ports.reserve(1);
        start();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** A server that a test may harm. */
    public static Postgres ofItsOwn() throws IOException {
        return new Postgres();
    }

    /** The same, of PostgreSQL 18. */
    public static Postgres ofVersion18() throws IOException {
        String programs = Objects.requireNonNull(System.getenv("PG18_BIN"), "PG18_BIN is not set; ./check sets it");
        return new Postgres(Optional.of(Path.of(programs)));
    }

    /** Restarts the server, and keeps a copy of its disk as it was meanwhile. */
    public void copyDisk() throws IOException {
        runServerProgram("pg_ctl", "-m", "fast", "stop");
        run(List.of("cp", "-a", folder.toString(), folder + "-copy"));
        start();
    }

    /** Crashes the server, and starts it from the copy: as it is, or as a standby that is promoted. */
    public void goBackToTheCopy(boolean promoted) throws IOException {
        runServerProgram("pg_ctl", "-m", "immediate", "stop");
        run(List.of("rm", "-rf", folder.toString()));
        Files.move(Path.of(folder + "-copy"), folder);
        if (promoted) {
            Files.createFile(folder.resolve("standby.signal"));
        }
        start();
        if (promoted) {
            runServerProgram("pg_ctl", "-w", "promote");
        }
    }

    public static synchronized Postgres shared() {
        if (shared == null) {
            try {
                shared = new Postgres();
            } catch (IOException e) {
                throw new UncheckedIOException("PostgreSQL 15 must be installed to run this test", e);
            }
        }
        return shared;
    }

    /** Creates an empty database, and gives its JDBC address. Results come as text, just as the server prints them. */
    public String freshUrl() throws SQLException {
        String name = "test_" + databases.incrementAndGet();
        try (Connection connection = DriverManager.getConnection(url("postgres"));
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
        }
        return url(name);
    }

    /** Connects to a new, empty database. */
    public Connection freshDatabase() throws SQLException {
        Connection connection = DriverManager.getConnection(freshUrl());
        // The driver asks for the JVM's zone, whatever the server's is.
        execute(connection, "SET TIME ZONE 'UTC'");
        return connection;
    }

    public static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** A query's rows in the order given, as text, with null for NULL. */
    public static List<List<String>> query(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            int width = result.getMetaData().getColumnCount();
            var rows = new ArrayList<List<String>>();
            while (result.next()) {
                var row = new ArrayList<String>(width);
                for (int column = 1; column <= width; column++) {
                    row.add(result.getString(column));
                }
                rows.add(row);
            }
            return rows;
        }
    }

    private String url(String database) {
        return "jdbc:postgresql://127.0.0.1:%d/%s?user=postgres&binaryTransfer=false".formatted(port, database);
    }

    private void start() throws IOException {
        String options = "-p %d -k %s %s".formatted(port, folder, SETTINGS);
        runServerProgram("pg_ctl", "-w", "-l", folder.resolve("log").toString(), "-o", options, "start");
    }

    @Override
    public void close() {
        if (!Files.exists(folder)) {
            return;
        }
        try {
            runServerProgram("pg_ctl", "-m", "immediate", "stop");
            run(List.of("rm", "-rf", folder.toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The server refuses to run as root. */
    private void runServerProgram(String program, String... arguments) throws IOException {
        var command = new ArrayList<String>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.addAll(List.of(locate(program), "-D", folder.toString()));
        command.addAll(List.of(arguments));
        run(command);
    }

    private void run(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .directory(folder.getParent().toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }

    /** Debian keeps the server's programs off the PATH. Version 15 is preferred, and then the newest. */
    private String locate(String program) throws IOException {
        if (programs.isPresent()) {
            return programs.get().resolve(program).toString();
        } else if (!Files.isDirectory(DEBIAN_INSTALLS)) {
            return program;
        }
        try (var versions = Files.list(DEBIAN_INSTALLS)) {
            return versions.filter(version -> Files.exists(version.resolve("bin/" + program)))
                    .max(Comparator.comparing((Path version) -> version.endsWith("15"))
                            .thenComparing(Comparator.naturalOrder()))
                    .map(version -> version.resolve("bin/" + program).toString())
                    .orElse(program);
        }
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }
}
