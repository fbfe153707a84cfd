package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Writers push more into a node than it has memory for, as fast as they can. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "it reads the peak resident size from /proc")
@Tag("long") // ResourcesTest and WriteMemoryTest hold parts of the budget; only this holds the whole.
class MemoryBudgetIT {
    private static final int BUDGET_MEGABYTES = 768;
    private static final int WRITERS = 4;
    private static final int COPIES_PER_WRITER = 50;
    private static final int ROWS_PER_COPY = 10_000;
    private static final int NOTE_LENGTH = 500;
    private static final String TABLE =
            "CREATE TABLE notes (id BIGINT PRIMARY KEY, topic BIGINT NOT NULL, note TEXT NOT NULL);";
    private static final String VIEW =
            "CREATE MATERIALIZED VIEW topics AS SELECT topic, count(*) AS notes%s FROM notes GROUP BY topic;";

    @Test
    void stateLargerThanMemoryIsKeptMigratedAndRestartedWithinTheBudget(@TempDir Path folder) throws Exception {
        long rows = (long) WRITERS * COPIES_PER_WRITER * ROWS_PER_COPY;
        assertThat((rows * NOTE_LENGTH) >> 20).isGreaterThan(BUDGET_MEGABYTES);
        try (var cluster = LocalCluster.start(folder, 1, "--shards", "4", "--memory", BUDGET_MEGABYTES + "m");
                var threads = Executors.newCachedThreadPool()) {
            cluster.apply(TABLE + VIEW.formatted(""));
            var resident = new ResidentPeak(cluster.pid(0));
            var done = new CountDownLatch(1);
            Future<Long> peak = threads.submit(() -> peakResidentMegabytes(resident, done));
            try {
                for (Future<Void> writer : threads.invokeAll(IntStream.range(0, WRITERS)
                        .<Callable<Void>>mapToObj(number -> () -> load(cluster, number))
                        .toList())) {
                    writer.get();
                }
                cluster.apply(TABLE + VIEW.formatted(", sum(length(note)) AS characters"));
            } finally {
                done.countDown();
            }
            assertThat(peak.get()).isPositive().isLessThanOrEqualTo(BUDGET_MEGABYTES);

            cluster.close();
            cluster.up();
            try (Connection reader = cluster.connect(0)) {
                assertThat(Postgres.query(reader, "SELECT count(*), sum(notes), sum(characters) FROM topics"))
                        .containsExactly(List.of(
                                Long.toString(rows / 2), Long.toString(rows), Long.toString(rows * NOTE_LENGTH)));
            }
        }
    }

    private static Void load(LocalCluster cluster, int writer) throws SQLException, IOException {
        var random = new SplittableRandom(writer);
        var note = new byte[NOTE_LENGTH * 3 / 4];
        long id = (long) writer * COPIES_PER_WRITER * ROWS_PER_COPY;
        try (Connection connection = cluster.connect(0)) {
            for (int copy = 0; copy < COPIES_PER_WRITER; copy++) {
                var lines = new StringBuilder();
                for (int row = 0; row < ROWS_PER_COPY; row++, id++) {
                    random.nextBytes(note);
                    lines.append(id)
                            .append('\t')
                            .append(id / 2)
                            .append('\t')
                            .append(Base64.getEncoder().encodeToString(note))
                            .append('\n');
                }
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY notes FROM STDIN", new StringReader(lines.toString()));
            }
        }
        return null;
    }

    private static long peakResidentMegabytes(ResidentPeak peak, CountDownLatch done)
            throws IOException, InterruptedException {
        boolean isLast;
        do {
            isLast = done.await(20, TimeUnit.MILLISECONDS);
            peak.look();
        } while (!isLast);
        return peak.megabytes();
    }
}
