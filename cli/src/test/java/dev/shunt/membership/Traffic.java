package dev.shunt.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writers, a reader and one migration after another, all through any node. Rows come in numbered batches, and follow
 * from their ids, so the reader can work out every answer from the batches that it sees.
 */
final class Traffic implements AutoCloseable {
    private static final int BATCH_ROWS = 20;
    private static final int BUCKETS = 7;
    private static final int FIRST_BATCHES = 2_000;
    private static final int WRITERS = 2;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());

    private final LocalCluster cluster;
    private final BitSet acknowledged = new BitSet();
    private final AtomicInteger nextBatch = new AtomicInteger(FIRST_BATCHES);
    private final AtomicInteger writes = new AtomicInteger();
    private final AtomicInteger reads = new AtomicInteger();
    private final AtomicInteger liveDivisor = new AtomicInteger(2);
    private final List<FutureTask<Void>> clients = new ArrayList<>();
    private volatile boolean stopping;

    private interface Work {
        void run(Statement statement) throws SQLException, InterruptedException;
    }

    Traffic(LocalCluster cluster) throws SQLException {
        this.cluster = cluster;
        cluster.apply(graph(liveDivisor.get()));
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute(insert(0, FIRST_BATCHES));
            statement.execute("FLUSH");
        }
        acknowledged.set(0, FIRST_BATCHES);
        for (int writer = 0; writer < WRITERS; writer++) {
            launch(() -> repeat(this::write));
        }
        launch(() -> repeat(statement -> {
            verify(statement);
            Thread.sleep(500);
        }));
        launch(this::migrate);
    }

    /** Returns once writes, reads and a whole migration have got through since the call. */
    void awaitProgress() throws InterruptedException, ExecutionException {
        int writesBefore = writes.get();
        int readsBefore = reads.get();
        int divisorBefore = liveDivisor.get();
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (writes.get() == writesBefore || reads.get() == readsBefore || liveDivisor.get() == divisorBefore) {
            for (FutureTask<Void> client : clients) {
                if (client.isDone()) {
                    client.get();
                }
            }
            assertThat(System.nanoTime() - deadline).as("the clients are stuck").isNegative();
            Thread.sleep(50);
        }
    }

    /** Every acknowledged batch is there, none is there in part, and the view is one definition's answer over them. */
    void verify(Statement statement) throws SQLException {
        BitSet missing;
        synchronized (acknowledged) {
            missing = (BitSet) acknowledged.clone();
        }
        int oldestDivisor = liveDivisor.get();
        statement.execute("FLUSH");
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        Map<Long, List<Long>> batches = rows(statement, "SELECT batch, COUNT(*) FROM events GROUP BY batch");
        Map<Long, List<Long>> totals = rows(statement, "SELECT bucket, divisor, total FROM totals");
        statement.execute("COMMIT");

        batches.keySet().forEach(batch -> missing.clear(batch.intValue()));
        assertThat(missing.stream()).as("acknowledged batches that are lost").isEmpty();
        assertThat(batches.values()).containsOnly(List.of((long) BATCH_ROWS));
        assertThat(totals).hasSize(BUCKETS);
        long divisor = totals.get(0L).getFirst();
        assertThat(divisor).isGreaterThanOrEqualTo(oldestDivisor);
        assertThat(totals).isEqualTo(expectedTotals(batches.keySet(), divisor));
        reads.incrementAndGet();
    }

    /** Throws whatever a client found wrong. */
    @Override
    public void close() throws ExecutionException {
        stopping = true;
        try {
            for (FutureTask<Void> client : clients) {
                client.get();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void write(Statement statement) throws SQLException, InterruptedException {
        int batch = nextBatch.getAndIncrement();
        statement.execute(insert(batch, batch + 1));
        synchronized (acknowledged) {
            acknowledged.set(batch);
        }
        writes.incrementAndGet();
        Thread.sleep(25);
    }

    /** Each version sums something else, so each migration scans the table. None may be refused or rolled back. */
    private Void migrate() {
        while (!stopping) {
            int divisor = liveDivisor.get() + 1;
            var plan = new MigrationApi.PlanRequest(List.of(new SourceFile("graph.sql", graph(divisor))), OPTIONS);
            try (var client = new AdminClient(ClusterUrl.parse(cluster.url()))) {
                MigrationApi.ApplyReply reply = client.apply(MigrationApi.ApplyRequest.of(
                        plan, UUID.randomUUID().toString(), System.getProperty("user.name")));
                assertThat(reply.problem()).isEmpty();
                assertThat(client.follow(reply.migration().orElseThrow(), _ -> {})
                                .phase())
                        .isEqualTo(Phase.DONE);
            }
            liveDivisor.set(divisor);
        }
        return null;
    }

    /** Moves to another node every second, and whenever one is out of reach or asks for a retry. */
    private Void repeat(Work work) throws SQLException, InterruptedException {
        while (!stopping) {
            try (Connection connection =
                            cluster.connect(ThreadLocalRandom.current().nextInt(cluster.size()));
                    Statement statement = connection.createStatement()) {
                long until = System.nanoTime() + Duration.ofSeconds(1).toNanos();
                while (System.nanoTime() - until < 0) {
                    work.run(statement);
                }
            } catch (SQLException failure) {
                if (!failure.getSQLState().matches("08...|4000[13]|5[37]...")) {
                    throw failure;
                }
                Thread.sleep(20);
            }
        }
        return null;
    }

    private void launch(Callable<Void> client) {
        clients.add(new FutureTask<>(client));
        Thread.ofPlatform().daemon().start(clients.getLast());
    }

    private static Map<Long, List<Long>> expectedTotals(Set<Long> batches, long divisor) {
        var sums = new TreeMap<Long, Long>();
        for (long batch : batches) {
            for (long id = batch * BATCH_ROWS; id < (batch + 1) * BATCH_ROWS; id++) {
                sums.merge(id % BUCKETS, id % divisor, Long::sum);
            }
        }
        var totals = new TreeMap<Long, List<Long>>();
        sums.forEach((bucket, sum) -> totals.put(bucket, List.of(divisor, sum)));
        return totals;
    }

    private static Map<Long, List<Long>> rows(Statement statement, String query) throws SQLException {
        var rows = new TreeMap<Long, List<Long>>();
        try (ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                var rest = new ArrayList<Long>();
                for (int column = 2; column <= result.getMetaData().getColumnCount(); column++) {
                    rest.add(result.getLong(column));
                }
                assertThat(rows.put(result.getLong(1), rest)).isNull();
            }
        }
        return rows;
    }

    private static String insert(int fromBatch, int toBatch) {
        return IntStream.range(fromBatch * BATCH_ROWS, toBatch * BATCH_ROWS)
                .mapToObj(id -> "(%d, %d, %d)".formatted(id, id / BATCH_ROWS, id % BUCKETS))
                .collect(Collectors.joining(", ", "INSERT INTO events VALUES ", ""));
    }

    private static String graph(int divisor) {
        return """
                CREATE TABLE events (id INT PRIMARY KEY, batch INT NOT NULL, bucket INT NOT NULL);
                CREATE MATERIALIZED VIEW totals AS
                  SELECT bucket, %d AS divisor, SUM(id %% %1$d) AS total FROM events GROUP BY bucket;
                """.formatted(divisor);
    }
}
