package dev.shunt.releases;

import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static dev.shunt.testing.ReleaseFixture.assertChecksums;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.ReleaseFixture;
import dev.shunt.testing.TableChecksum;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Run by {@code scripts/release-fixtures}. Every write also goes to PostgreSQL, the oracle, which gives the checksums. */
final class FixtureMaker {
    private static final Map<String, String> USERS =
            new TreeMap<>(Map.of("ana", "read", "bo", "write", "cy", "migrate", "di", "admin"));

    private final ReleaseFixture fixture;
    private final Path checkouts;
    private final Path work;
    private final FixtureGraph graph = new FixtureGraph();
    private final Connection oracle = Postgres.shared().freshDatabase();
    private final ReleasedCluster cluster;
    private Map<String, String> liveViews;
    private int acknowledgedTraffic;

    private FixtureMaker(ReleaseFixture fixture, Path checkouts, Path work) throws IOException, SQLException {
        this.fixture = fixture;
        this.checkouts = checkouts;
        this.work = Files.createDirectories(work);
        cluster = new ReleasedCluster(work, launcher(founder()));
    }

    public static void main(String[] arguments) throws Exception {
        List<ReleaseFixture> named =
                Arrays.stream(arguments).skip(2).map(ReleaseFixture::valueOf).toList();
        for (ReleaseFixture fixture : named.isEmpty() ? List.of(ReleaseFixture.values()) : named) {
            new FixtureMaker(fixture, Path.of(arguments[0]), Path.of(arguments[1], fixture.name())).make();
            System.out.println("Made " + fixture.folder());
        }
    }

    private String founder() {
        return switch (fixture) {
            case OF_165E749 -> "165e749";
            case OF_40F579D, OF_3E0D3305_AT_LEVEL_1 -> "40f579d";
            case OF_3E0D3305 -> "3e0d3305";
            case OF_B213AC10 -> "b213ac10";
            case OF_F18330BA -> "f18330ba";
            case OF_2A98FE00 -> "2a98fe00";
        };
    }

    private boolean keepsFolders() {
        return fixture != ReleaseFixture.OF_165E749;
    }

    private boolean hasRunFiles() {
        return fixture.compareTo(ReleaseFixture.OF_B213AC10) >= 0;
    }

    private Path launcher(String commit) {
        return checkouts.resolve(commit).resolve("shunt");
    }

    private void make() throws Exception {
        cluster.require(List.of("rm", "-rf", fixture.folder().toString()));
        Files.createDirectories(fixture.folder());
        try (cluster) {
            try (var origins = new Origins(work, oracle)) {
                cluster.up();
                found(origins);
                if (fixture == ReleaseFixture.OF_3E0D3305_AT_LEVEL_1) {
                    cluster.restartWith(launcher("3e0d3305"));
                }
                changeColumns();
                leavePendingChanges();
                holdAndQueue();
                killUnderTraffic(origins);
            }
            if (keepsFolders()) {
                archive();
            }
            cluster.up();
            describe();
        }
    }

    private void found(Origins origins) throws IOException, SQLException {
        if (keepsFolders()) {
            graph.addLaterFeatures();
        }
        if (founder().equals("40f579d")) {
            graph.addMisreadView();
        }
        execute(oracle, "CREATE SCHEMA staging; CREATE SCHEMA marts");
        for (var table : graph.tables.entrySet()) {
            execute(oracle, "CREATE TABLE %s (%s)".formatted(table.getKey(), table.getValue()));
        }
        origins.write(200);
        Files.createDirectories(work.resolve("graph"));
        Files.writeString(work.resolve("graph/shunt.toml"), origins.declarations());
        apply("Found the graph");
        for (var rows : graph.rows.entrySet()) {
            copy(rows.getKey(), rows.getValue());
        }
        try (Connection shunt = cluster.connect()) {
            for (var user : USERS.entrySet()) {
                execute(
                        shunt,
                        "CREATE USER %1$s PASSWORD '%1$s%1$s' ROLE %2$s".formatted(user.getKey(), user.getValue()));
            }
            execute(shunt, "CREATE USER gone PASSWORD 'gonegone'");
            execute(shunt, "DROP USER gone");
        }
        origins.write(100);
    }

    /** Leaves rows of sales that were written under three sets of columns and defaults. */
    private void changeColumns() throws IOException, SQLException {
        graph.tables.put("sales", FixtureGraph.SALES_WITH_DEFAULT.formatted("shop"));
        graph.views.computeIfPresent("ranked", (_, _) -> FixtureGraph.RANKED.formatted(5));
        apply("Drop, widen and add a column", "--allow-data-loss");
        execute(oracle, "ALTER TABLE sales DROP obsolete, ALTER units TYPE BIGINT, ADD channel TEXT DEFAULT 'shop'");
        copy("sales", "SELECT n, n % 53, 1.5, 5000000000, 'later', 'phone' FROM generate_series(20001, 22000) n");
        if (keepsFolders()) {
            growLogUntilItIsTrimmed();
        }
        graph.tables.remove("dropped");
        graph.tables.put("sales", FixtureGraph.SALES_WITH_DEFAULT.formatted("web"));
        graph.views.put("by_channel", "SELECT channel, sum(units) AS units FROM sales GROUP BY channel");
        apply("Drop a table, and change a default", "--allow-data-loss");
        execute(oracle, "ALTER TABLE sales ALTER channel SET DEFAULT 'web'");
        write("INSERT INTO sales (id, shop, amount) VALUES (-1, 1, 0.01), (30000, 2, 0.02)");
    }

    private void growLogUntilItIsTrimmed() throws IOException, SQLException {
        try (Connection shunt = cluster.connect()) {
            for (int node = 0; node < ReleaseFixture.NODES; node++) {
                Path log = cluster.folderOf(node).resolve("log");
                while (!FolderAudit.isTrimmed(log)) {
                    execute(shunt, "INSERT INTO dropped VALUES (1, '%s')".formatted("x".repeat(100_000)));
                }
            }
        }
    }

    /** Few enough that no block is packed again. */
    private void leavePendingChanges() throws SQLException {
        write("UPDATE sales SET note = '%s', amount = amount + 1 WHERE id %% 97 = 0"
                .formatted(FolderAudit.PENDING_UPDATE));
        write("DELETE FROM sales WHERE id % 101 = 0");
        write("UPDATE plain_types SET t = NULL, n = n + 0.5 WHERE id % 50 = 7");
        write("DELETE FROM wide_keys WHERE v % 60 = 0");
        if (keepsFolders()) {
            write("UPDATE later_types SET c = 'new' WHERE c = 'c7'");
            write("DELETE FROM keyless WHERE a = 3");
        }
    }

    private void holdAndQueue() throws IOException {
        liveViews = new LinkedHashMap<>(graph.views);
        graph.views.put("by_region", FixtureGraph.BY_REGION.formatted(", max(amount) AS largest"));
        apply("Hold this", "--hold");
        if (keepsFolders()) {
            graph.views.put(
                    "by_region", FixtureGraph.BY_REGION.formatted(", max(amount) AS largest, min(units) AS fewest"));
            Process queued = cluster.begin(applying("Queue this", "--overwrite"));
            eventually(() -> assertThat(cluster.status().get("migrations").findValuesAsText("phase"))
                    .contains("held", "queued"));
            queued.destroyForcibly();
        }
    }

    /**
     * Checkpoints are 5 s apart, and a cluster that has been idle takes one after its first write. All that follows is done
     * before the next, or {@link FolderAudit} fails.
     */
    private void killUnderTraffic(Origins origins) throws Exception {
        var acknowledged = new AtomicInteger();
        var traffic = CompletableFuture.runAsync(() -> {
            try (Connection shunt = cluster.connect()) {
                while (true) {
                    execute(shunt, "INSERT INTO traffic VALUES (" + (acknowledged.get() + 1) + ")");
                    acknowledged.incrementAndGet();
                }
            } catch (SQLException _) {
                // The nodes have been killed.
            }
        });
        try (Connection shunt = cluster.connect()) {
            for (int checkpoints = 0; checkpoints < 2; checkpoints++) {
                long last = checkpoint(shunt);
                while (checkpoint(shunt) == last) {
                    Thread.sleep(20);
                }
            }
            origins.write(10);
            write("UPDATE sales SET note = '%s' WHERE id %% 194 = 0 OR id %% 500 = 1"
                    .formatted(FolderAudit.IN_THE_TAIL));
            write("DELETE FROM sales WHERE id % 1000 = 2");
            copy(
                    "loaded",
                    "SELECT n, repeat('%s', 50) FROM generate_series(1, 2000) n".formatted(FolderAudit.IN_THE_LOAD));
            write("UPDATE loaded SET body = 'after the load' WHERE id = 5");
            write("DELETE FROM loaded WHERE id = 6");
            write("INSERT INTO sales (id, shop, amount) VALUES (101, 3, 100.50)");
            for (String table : List.of("orders", "scans")) {
                TableChecksum expected = TableChecksum.of(oracle, "SELECT * FROM " + table);
                while (!TableChecksum.of(shunt, expected.query()).equals(expected)) {
                    Thread.sleep(20);
                }
            }
        }
        assertThat(traffic).isNotDone();
        cluster.kill();
        traffic.join();
        acknowledgedTraffic = acknowledged.get();
        execute(oracle, "INSERT INTO traffic SELECT generate_series(1, %d)".formatted(acknowledgedTraffic));
    }

    private static long checkpoint(Connection shunt) throws IOException, SQLException {
        String status =
                Postgres.query(shunt, "CALL shunt.status('{}')").getFirst().getFirst();
        return new ObjectMapper().readTree(status).get("checkpoint").asLong();
    }

    /** Without the logs for people, which hold the paths of this machine. */
    private void archive() throws Exception {
        for (int node = 0; node < ReleaseFixture.NODES; node++) {
            FolderAudit.checkLogAndLoads(cluster.folderOf(node));
            if (!hasRunFiles()) {
                FolderAudit.checkBlocks(cluster.folderOf(node));
            }
        }
        cluster.require(List.of(
                "tar",
                "--create",
                "--use-compress-program=xz -9",
                "--sort=name",
                "--owner=0",
                "--group=0",
                "--exclude=node.log*",
                "--exclude=LOG*",
                "--file=" + fixture.archive(),
                "--directory=" + cluster.data(),
                "."));
    }

    /** The release must itself find the oracle's rows in what it left. */
    private void describe() throws IOException, SQLException {
        var tables = new TreeMap<String, TableChecksum>();
        for (String table : graph.tables.keySet()) {
            // The write that was on its way may have committed.
            String rows = table.equals("traffic") ? " WHERE id <> " + (acknowledgedTraffic + 1) : "";
            tables.put(table, TableChecksum.of(oracle, "SELECT * FROM " + table + rows));
        }
        var users = new TreeMap<>(USERS);
        users.put("shunt", "admin");
        try (Connection shunt = cluster.connect()) {
            assertChecksums(shunt, tables);
        }
        if (fixture == ReleaseFixture.OF_3E0D3305_AT_LEVEL_1) {
            assertThat(cluster.json("upgrade").get("feature_level").asInt()).isOne();
        }
        cluster.shunt("backup", fixture.backup().toString());
        if (hasRunFiles()) {
            cluster.shunt("backup", fixture.fileBackup().toString(), "--files");
        }
        var mapper = new ObjectMapper();
        JsonNode manifest =
                mapper.readTree(fixture.backup().resolve("manifest.json").toFile());
        var sources = mapper.createObjectNode();
        for (var source : manifest.at("/contents/sources").properties()) {
            sources.set(source.getKey(), mapper.readTree(source.getValue().asText()));
        }
        var expected = new ReleaseFixture.Expected(
                tables,
                checksums(liveViews),
                checksums(graph.views),
                users,
                sources,
                cluster.json("history"),
                cluster.status().path("migrations"),
                hasRunFiles());
        assertThat(expected.sources().findValues("position")).hasSize(2).allMatch(JsonNode::isTextual);
        mapper.writerWithDefaultPrettyPrinter()
                .writeValue(fixture.expectedFile().toFile(), expected);
    }

    private Map<String, TableChecksum> checksums(Map<String, String> views) throws SQLException {
        var checksums = new TreeMap<String, TableChecksum>();
        for (var view : views.entrySet()) {
            String name = view.getKey();
            execute(oracle, "CREATE OR REPLACE VIEW %s AS %s".formatted(name, FixtureGraph.asMeant(view.getValue())));
            checksums.put(name, TableChecksum.of(oracle, "SELECT * FROM " + name));
        }
        return checksums;
    }

    private void apply(String message, String... flags) throws IOException {
        cluster.shunt(applying(message, flags));
    }

    private String[] applying(String message, String... flags) throws IOException {
        Files.writeString(work.resolve("graph/graph.sql"), graph.text());
        var arguments = new ArrayList<>(List.of("apply", work.resolve("graph").toString(), "--yes"));
        arguments.addAll(List.of(flags));
        if (keepsFolders()) {
            arguments.addAll(List.of("--message=" + message, "--author=fixture"));
        }
        return arguments.toArray(String[]::new);
    }

    private void write(String sql) throws SQLException {
        try (Connection shunt = cluster.connect()) {
            execute(shunt, "FLUSH");
            execute(shunt, sql);
        }
        execute(oracle, sql);
    }

    private void copy(String table, String query) throws IOException, SQLException {
        var rows = new StringWriter();
        copier(oracle).copyOut("COPY (" + query + ") TO STDOUT", rows);
        try (Connection shunt = cluster.connect()) {
            for (Connection target : List.of(shunt, oracle)) {
                copier(target).copyIn("COPY " + table + " FROM STDIN", new StringReader(rows.toString()));
            }
        }
    }

    private static CopyManager copier(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }
}
