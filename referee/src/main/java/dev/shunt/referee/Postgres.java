package dev.shunt.referee;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A private, throwaway PostgreSQL server on loopback. */
final class Postgres implements AutoCloseable {
    private final Path folder = Files.createTempDirectory("referee-postgres");
    private final int port = freePort();

    Postgres() throws IOException, InterruptedException {
        if (isRoot()) Shell.require(List.of("chown", "postgres", folder.toString()));
        run("initdb", "-D", folder.toString(), "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8", "-N");
        run(
                "pg_ctl",
                "-D",
                folder.toString(),
                "-w",
                "-l",
                folder + "/log",
                "start",
                "-o",
                "-p " + port + " -k " + folder + " -c listen_addresses=127.0.0.1 -c fsync=off -c jit=off"
                        + " -c shared_buffers=1GB -c work_mem=256MB -c temp_buffers=512MB -c max_locks_per_transaction=4096");
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(url());
    }

    @Override
    public void close() throws IOException, InterruptedException {
        run("pg_ctl", "-D", folder.toString(), "-m", "immediate", "stop");
        Shell.require(List.of("rm", "-rf", folder.toString()));
    }

    static int freePort() throws IOException {
        try (var socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        }
    }

    private static void run(String program, String... arguments) throws IOException, InterruptedException {
        var command = new ArrayList<String>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.add(locate(program));
        command.addAll(List.of(arguments));
        Shell.require(command);
    }

    /** Debian keeps the server's programs off the PATH. */
    private static String locate(String program) throws IOException {
        Path debian = Path.of("/usr/lib/postgresql");
        if (!Files.isDirectory(debian)) return program;
        try (var versions = Files.list(debian)) {
            return versions.map(version -> version.resolve("bin").resolve(program))
                    .filter(Files::exists)
                    .max(Comparator.naturalOrder())
                    .map(Path::toString)
                    .orElse(program);
        }
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }
}
