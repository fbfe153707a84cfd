package dev.shunt.referee;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The system under test, reached only as docs/contract.md allows. {@code folder} is null for one started elsewhere. */
record Cluster(String launcher, List<String> addresses, Path folder) {
    private static final String USER = System.getenv().getOrDefault("PGUSER", "shunt");

    static Cluster local(String launcher, int nodes, int port, Path folder) {
        return new Cluster(
                launcher,
                IntStream.range(0, nodes)
                        .mapToObj(i -> "127.0.0.1:" + (port + i))
                        .toList(),
                folder);
    }

    int size() {
        return addresses.size();
    }

    /** Starts every node that is not running. */
    void up() throws IOException, InterruptedException {
        if (folder == null) return;
        Shell.require(List.of(
                launcher,
                "up",
                "--dir",
                folder.toString(),
                "--nodes",
                Integer.toString(size()),
                "--port",
                addresses.getFirst().split(":", -1)[1]));
    }

    void down() throws IOException, InterruptedException {
        if (folder != null) Shell.run(List.of(launcher, "down", "--dir", folder.toString()));
    }

    Connection connect(int node, int timeoutSeconds) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://" + addresses.get(node % size()) + "/shunt?preferQueryMode=simple&loginTimeout="
                        + timeoutSeconds / 5 + "&socketTimeout=" + timeoutSeconds,
                USER,
                System.getenv("PGPASSWORD"));
    }

    Shell.Result run(List<String> arguments) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(launcher));
        command.addAll(arguments);
        command.addAll(
                List.of("--url", "postgresql://" + USER + "@" + String.join(",", addresses) + "/shunt", "--json"));
        return Shell.run(command);
    }

    JsonObject json(String... arguments) throws IOException, InterruptedException {
        Shell.Result result = run(List.of(arguments));
        if (result.exit() != 0) throw new IOException(arguments[0] + " exited " + result.exit() + ": " + result.err());
        return JsonParser.parseString(result.out()).getAsJsonObject();
    }

    Path folderOf(int node) {
        return folder.resolve("node-" + node);
    }

    String pidOf(int node) throws IOException {
        return Files.readString(folderOf(node).resolve("pid")).strip();
    }
}
