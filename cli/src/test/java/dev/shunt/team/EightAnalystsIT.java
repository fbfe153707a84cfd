package dev.shunt.team;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.Exit;
import dev.shunt.team.Analyst.Attempt;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Eight analysts apply random edits to one graph at once, while rows are written and nodes are killed or frozen. Each read
 * takes the table and all views at one point, and PostgreSQL computes the views again from the table's rows.
 */
@Tag("long")
class EightAnalystsIT {
    private static final long SEED = Long.getLong("team.seed", 1);

    /** The history must hold them all, and keeps 200. */
    private static final int EDITS_EACH = Integer.getInteger("team.edits", 8);

    private static final int ANALYSTS = 8;
    private static final int NODES = 3;
    private static final int ROWS = 300;

    @TempDir
    private Path home;

    private final Map<Integer, Edition> editionsByStamp = new ConcurrentHashMap<>();
    private final Map<String, Integer> firstVersion = new HashMap<>();
    private LocalCluster cluster;
    private volatile boolean working = true;

    private record Read(List<List<String>> sales, Map<String, List<List<String>>> views) {
        Map<String, Integer> stamps() {
            return views.keySet().stream()
                    .collect(Collectors.toMap(
                            view -> view,
                            view -> Integer.valueOf(views.get(view).getFirst().getFirst())));
        }
    }

    @Test
    void everyReadIsOfASwappedVersionAndNoEditIsLostUnknowingly() throws Exception {
        try (LocalCluster started = LocalCluster.start(home, NODES);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            cluster = started;
            setUp();
            Future<Integer> writes = threads.submit(this::write);
            Future<Integer> faults = threads.submit(this::inflictFaults);
            List<Future<List<Read>>> readers = IntStream.range(0, NODES)
                    .mapToObj(node -> threads.submit(() -> keepReading(node)))
                    .toList();
            var attempts = new HashMap<Integer, Attempt>();
            try {
                for (Future<List<Attempt>> analyst : threads.invokeAll(analysts())) {
                    analyst.get()
                            .forEach(attempt -> attempts.put(attempt.edition().stamp(), attempt));
                }
            } finally {
                working = false;
            }
            assertThat(List.of(writes.get(), faults.get())).allMatch(count -> count > 0);

            List<MigrationReport> history = Json.read(
                            cluster.shunt("history", "--json").out(), MigrationApi.History.class)
                    .migrations();
            List<Map<String, Integer>> versions = versionsOf(history, attempts);
            int reads = 0;
            for (Future<List<Read>> reader : readers) {
                check(reader.get(), versions);
                reads += reader.get().size();
            }
            try (Connection connection = connect(0)) {
                assertThat(read(connection).stamps()).isEqualTo(versions.getLast());
            }
            long queued =
                    history.stream().filter(each -> each.queuedMillis() > 0).count();
            System.out.printf(
                    "%d edits, %d swaps, %d queued, %d reads, %d writes, %d faults%n",
                    attempts.size(), versions.size() - 1, queued, reads, writes.get(), faults.get());
            assertThat(List.of(queued, (long) reads, versions.size() - 1L)).allMatch(count -> count > 0);
        }
    }

    /** Makes the edits in the order of the history, and holds that to what each analyst saw and was told. */
    private List<Map<String, Integer>> versionsOf(List<MigrationReport> history, Map<Integer, Attempt> attempts) {
        var versions = new ArrayList<>(List.of(firstVersion));
        var wentLive = new ArrayList<Attempt>();
        for (MigrationReport migration : history.subList(1, history.size())) {
            assertThat(migration.phase()).as("%s", migration).isIn(Phase.DONE, Phase.REFUSED);
            Attempt attempt = attempts.get(Integer.valueOf(migration.message().orElseThrow()));
            if (migration.phase() == Phase.DONE && !migration.tables().isEmpty()) {
                var next = new HashMap<>(versions.getLast());
                int replaced =
                        next.put(attempt.edition().view(), attempt.edition().stamp());
                assertThat(attempt.overwrite() || attempt.parent() == replaced)
                        .as("%s replaced edit %d without having seen it", attempt, replaced)
                        .isTrue();
                versions.add(next);
                wentLive.add(attempt);
            }
        }
        for (Attempt attempt : attempts.values()) {
            if (attempt.result().exit() == Exit.DONE) {
                assertThat(wentLive).contains(attempt);
            } else {
                assertThat(attempt.result().exit()).as("%s", attempt).isEqualTo(Exit.REFUSED);
                assertThat(attempt.result().out())
                        .contains("both edited " + attempt.edition().view());
                assertThat(attempt.certain() && wentLive.contains(attempt))
                        .as("%s went live", attempt)
                        .isFalse();
            }
        }
        return versions;
    }

    private void check(List<Read> reads, List<Map<String, Integer>> versions) throws SQLException {
        assertThat(reads.stream().map(read -> versions.indexOf(read.stamps())))
                .as("the versions that one node's reads were of")
                .doesNotContain(-1)
                .isSorted();
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            for (Read read : reads) {
                Postgres.execute(postgres, "BEGIN; " + Edition.TABLE + insert(read.sales));
                for (String view : Edition.VIEWS) {
                    Edition edition = editionsByStamp.get(read.stamps().get(view));
                    Postgres.execute(postgres, "CREATE VIEW %s AS %s".formatted(view, edition.query()));
                    assertThat(read.views.get(view))
                            .as("%s in %s", edition, read.stamps())
                            .containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, "TABLE " + view));
                }
                Postgres.execute(postgres, "ROLLBACK");
            }
        }
    }

    private void setUp() throws IOException, SQLException {
        var random = new Random(SEED);
        Path graph = cluster.graph(Edition.TABLE);
        for (String view : Edition.VIEWS) {
            Edition edition = Edition.draw(view, editionsByStamp.size(), random);
            editionsByStamp.put(edition.stamp(), edition);
            firstVersion.put(view, edition.stamp());
            Files.writeString(graph.resolve(view + ".sql"), edition.sql());
        }
        assertThat(cluster.shunt("apply", graph.toString(), "--yes").exit()).isZero();
        try (Connection connection = connect(0)) {
            Postgres.execute(
                    connection,
                    insert(IntStream.range(0, ROWS)
                                    .mapToObj(id -> row(id, random))
                                    .toList()) + "; FLUSH");
        }
    }

    private List<Callable<List<Attempt>>> analysts() {
        return IntStream.rangeClosed(1, ANALYSTS)
                .<Callable<List<Attempt>>>mapToObj(
                        number -> () -> new Analyst(number, cluster, home, SEED, editionsByStamp).work(EDITS_EACH))
                .toList();
    }

    private int inflictFaults() throws InterruptedException {
        var random = new Random(SEED);
        int faults = 0;
        for (Thread.sleep(3_000); working; Thread.sleep(4_000)) {
            int node = faults++ % 2 == 0 ? cluster.status().coordinator() : random.nextInt(NODES);
            boolean kill = random.nextInt(3) > 0;
            cluster.signal(kill ? "KILL" : "STOP", node);
            Thread.sleep(4_000);
            if (kill) {
                cluster.up();
            } else {
                cluster.signal("CONT", node);
            }
        }
        return faults;
    }

    private int write() throws InterruptedException {
        var random = new Random(SEED);
        int writes = 0;
        while (working) {
            try (Connection connection = connect(random.nextInt(NODES))) {
                for (; working; writes++) {
                    Postgres.execute(
                            connection,
                            insert(List.of(row(random.nextInt(ROWS), random))) + "; DELETE FROM sales WHERE id = "
                                    + random.nextInt(3 * ROWS));
                    Thread.sleep(5);
                }
            } catch (SQLException _) {
                Thread.sleep(100);
            }
        }
        return writes;
    }

    private List<Read> keepReading(int node) throws InterruptedException {
        var reads = new ArrayList<Read>();
        for (; working; Thread.sleep(200)) {
            try (Connection connection = connect(node)) {
                reads.add(read(connection));
            } catch (SQLException failure) {
                assertThat(failure.getSQLState()).as("%s", failure).matches("08...|57P0.|40001");
            }
        }
        return reads;
    }

    private static Read read(Connection connection) throws SQLException {
        Postgres.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        var views = new LinkedHashMap<String, List<List<String>>>();
        for (String view : Edition.VIEWS) {
            views.put(view, Postgres.query(connection, "TABLE " + view));
        }
        return new Read(Postgres.query(connection, "TABLE sales"), views);
    }

    private Connection connect(int node) throws SQLException {
        return DriverManager.getConnection(cluster.jdbcUrl(node) + "&loginTimeout=2&socketTimeout=20");
    }

    private static List<String> row(int id, Random random) {
        return IntStream.of(id, random.nextInt(8), random.nextInt(20), random.nextInt(100))
                .mapToObj(Integer::toString)
                .toList();
    }

    private static String insert(List<List<String>> rows) {
        return rows.stream()
                .map(row -> "(" + String.join(", ", row) + ")")
                .collect(Collectors.joining(", ", "INSERT INTO sales VALUES ", ""));
    }
}
