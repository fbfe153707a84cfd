package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A backfill of 1.2 million groups races writes of every kind, and whole reads of the view must equal PostgreSQL's. */
@Tag("long") // RandomEditsTest and PromisesIT race fills with writes on fewer rows.
class LargeBackfillIT {
    private static final int GROUPS = 1_200_000;
    private static final int ROWS = 1_500_000;
    private static final int ROWS_PER_COPY = 100_000;
    private static final int READS_DURING = 2;
    private static final String TABLES = """
            CREATE TABLE scans (id BIGINT PRIMARY KEY, lane BIGINT NOT NULL, void BOOLEAN NOT NULL, weight INT);
            CREATE TABLE marks (id INT PRIMARY KEY, written INT NOT NULL);
            """;
    private static final String OLD = "SELECT lane, count(*) FROM scans WHERE NOT void GROUP BY lane";
    private static final String NEW = """
            SELECT lane, count(*), max(weight), sum(weight) FILTER (WHERE weight > 500) FROM scans WHERE NOT void GROUP BY lane
            """;

    private record Digest(int columns, long rows, long hash) {}

    private record Read(int written, Digest lanes) {}

    private final long seed = Long.getLong("seed", System.nanoTime());
    private final SplittableRandom random = new SplittableRandom(seed);
    private final List<String> transactions = new ArrayList<>();
    private final AtomicInteger acknowledged = new AtomicInteger();
    private volatile boolean writing = true;

    @Test
    void everyReadEqualsPostgres(@TempDir Path folder) throws Exception {
        var reads = new ArrayList<Read>();
        try (var cluster = LocalCluster.start(folder, 3);
                Connection writer = cluster.connect(0);
                Connection reader = cluster.connect(1);
                var threads = Executors.newCachedThreadPool()) {
            cluster.apply(TABLES);
            load(writer);
            cluster.apply(graph(OLD));
            Future<?> writes = threads.submit(() -> write(writer));
            try {
                Future<MigrationReport> backfill = threads.submit(() -> cluster.apply(graph(NEW)));
                for (int i = 0; i < READS_DURING && !backfill.isDone(); i++) {
                    reads.add(read(reader));
                }
                assertThat(backfill.get().tables())
                        .extracting(TableChange::changeClass)
                        .containsExactly(ChangeClass.BACKFILL);
                assertThat(acknowledged.get())
                        .as("transactions that raced the backfill")
                        .isPositive();
                reads.add(read(reader));
            } finally {
                writing = false;
            }
            writes.get();
            Postgres.execute(reader, "FLUSH");
            reads.add(read(reader));
        }
        assertThat(reads.subList(reads.size() - 2, reads.size())).allMatch(read -> read.lanes.columns == 4);
        assertThat(reads.getLast().written).isEqualTo(transactions.size());
        compareWithPostgres(reads);
    }

    private void compareWithPostgres(List<Read> reads) throws SQLException, IOException {
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            load(postgres);
            int replayed = 0;
            for (Read read : reads) {
                while (replayed < read.written) {
                    Postgres.execute(postgres, transactions.get(replayed++));
                }
                assertThat(read.lanes)
                        .as("after %d transactions of seed %d", read.written, seed)
                        .isEqualTo(digest(postgres, read.lanes.columns == 2 ? OLD : NEW));
            }
        }
    }

    private static String graph(String lanes) {
        return TABLES + "CREATE MATERIALIZED VIEW lanes AS " + lanes + ";";
    }

    private static void load(Connection database) throws SQLException, IOException {
        for (int first = 0; first < ROWS; first += ROWS_PER_COPY) {
            String lines = IntStream.range(first, first + ROWS_PER_COPY)
                    .mapToObj(id -> id + "\t" + id % GROUPS + "\t" + (id >= GROUPS && id % 3 == 0) + "\t"
                            + id * 31L % 997 + "\n")
                    .collect(Collectors.joining());
            database.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY scans FROM STDIN", new StringReader(lines));
        }
    }

    private Void write(Connection connection) throws SQLException, InterruptedException {
        while (writing) {
            var sql = new StringBuilder("BEGIN;");
            for (int i = 0; i < 25; i++) {
                sql.append(changeRow()).append(moveRow());
            }
            sql.append(
                    "INSERT INTO marks VALUES (1, %d) ON CONFLICT (id) DO UPDATE SET written = EXCLUDED.written; COMMIT"
                            .formatted(transactions.size() + 1));
            transactions.add(sql.toString());
            Postgres.execute(connection, sql.toString());
            acknowledged.incrementAndGet();
            Thread.sleep(25);
        }
        return null;
    }

    /** Inserts a row, or moves one to another group or across the filter. Half go to a few hot groups. */
    private String changeRow() {
        return upsert(random.nextInt(ROWS + ROWS / 5), random.nextInt(random.nextBoolean() ? 50 : GROUPS));
    }

    /** Gives a group's row a far key. The scan goes by key, so many of these cross its position, either way. */
    private String moveRow() {
        int from = random.nextInt(ROWS);
        return "DELETE FROM scans WHERE id = " + from + ";" + upsert(random.nextInt(ROWS), from % GROUPS);
    }

    private String upsert(int id, int lane) {
        return "INSERT INTO scans VALUES (%d, %d, %s, %s) ON CONFLICT (id) DO UPDATE SET lane = EXCLUDED.lane, void = EXCLUDED.void, weight = EXCLUDED.weight;"
                .formatted(id, lane, random.nextInt(4) == 0, random.nextInt(10) == 0 ? "NULL" : random.nextInt(1000));
    }

    private static Read read(Connection connection) throws SQLException {
        Postgres.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        String written = Postgres.query(connection, "SELECT coalesce(max(written), 0) FROM marks")
                .getFirst()
                .getFirst();
        var read = new Read(Integer.parseInt(written), digest(connection, "SELECT * FROM lanes"));
        Postgres.execute(connection, "COMMIT");
        return read;
    }

    private static Digest digest(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            int columns = rows.getMetaData().getColumnCount();
            long count = 0;
            long sum = 0;
            for (; rows.next(); count++) {
                long hash = 0;
                for (int column = 1; column <= columns; column++) {
                    hash = new SplittableRandom(hash + (rows.getObject(column) == null ? -1 : rows.getLong(column)))
                            .nextLong();
                }
                sum += hash;
            }
            return new Digest(columns, count, sum);
        }
    }
}
