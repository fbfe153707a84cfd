package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.change.MigrationReport;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Times how long a source takes to fill a column that its origin has always had, and how far its views fall behind meanwhile. Row 0
 * has the time of the last write. Run it with {@code scripts/bench-sources ROWS postgres} or {@code kafka}.
 */
public final class ColumnBenchmark {
    private static final int ROWS_PER_WRITE = 100;
    private static final int MILLIS_PER_WRITE = 50;
    private static final String GRAPH = """
            CREATE TABLE parcels (id BIGINT PRIMARY KEY, written BIGINT, depot INT, status TEXT%s);
            CREATE MATERIALIZED VIEW depots AS SELECT depot, count(*) AS parcels, sum(written) AS written FROM parcels GROUP BY depot;
            """;
    private static final String PRICE = ", price INT";
    private static final String RECORD =
            "{\"id\":%1$d,\"written\":%2$d,\"depot\":%3$d,\"status\":\"status %3$d\",\"price\":%1$d}";

    private ColumnBenchmark() {}

    /** Takes an empty folder, the number of rows, and the kind of source. */
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        long rows = Long.parseLong(arguments[1]);
        try (var rig = new SourceRig(LocalCluster.start(folder, 1, "--memory", "4g"))) {
            rig.cluster.apply(GRAPH.formatted(""));
            if (arguments[2].equals("kafka")) {
                kafka(rig, folder, rows);
            } else {
                postgres(rig, rows);
            }
        }
    }

    private static void postgres(SourceRig rig, long rows) throws Exception {
        try (var origin = new Upstream()) {
            origin.execute(GRAPH.formatted(PRICE) + """
                    INSERT INTO parcels SELECT id, 0, least(id, 1 + id %% 997), 'status ' || id %% 997, id
                    FROM generate_series(0, %d - 1) id""".formatted(rows));
            measure(
                    rig,
                    origin.source(Optional.empty(), "parcels"),
                    rows,
                    first -> origin.execute("UPDATE parcels SET written = %d WHERE id = 0 OR id BETWEEN %d AND %d"
                            .formatted(System.currentTimeMillis(), first, first + ROWS_PER_WRITE - 1)));
        }
    }

    private static void kafka(SourceRig rig, Path folder, long rows) throws Exception {
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> producer =
                        broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10))) {
            broker.createTopic("parcels", 4);
            send(producer, 0, rows);
            measure(rig, SourceRig.topic(broker, "parcels", Format.JSON, Optional.empty()), rows, first -> {
                send(producer, first, first + ROWS_PER_WRITE);
                send(producer, 0, 1);
            });
        }
    }

    private static void send(Producer<String, String> producer, long from, long to) {
        for (long id = from; id < to; id++) {
            String record = RECORD.formatted(id, System.currentTimeMillis(), Math.min(id, 1 + id % 997));
            var _ = producer.send(new ProducerRecord<>("parcels", Long.toString(id), record));
        }
    }

    private static void measure(SourceRig rig, SourceSpec source, long rows, LongConsumer writeFrom) throws Exception {
        rig.declare(Map.of("feed", source));
        print("first reading: %.1f s", secondsUntilStreaming(rig));
        var worstLag = new AtomicLong();
        MigrationReport report;
        try (Connection reader = rig.cluster.connect(0);
                var _ = new Repeater(_ -> {
                    writeFrom.accept(ThreadLocalRandom.current().nextLong(rows - ROWS_PER_WRITE));
                    Thread.sleep(MILLIS_PER_WRITE);
                })) {
            eventually(() -> assertThat(lagMillis(reader)).isLessThan(1_000));
            try (var _ = new Repeater(_ -> {
                worstLag.accumulateAndGet(lagMillis(reader), Math::max);
                Thread.sleep(MILLIS_PER_WRITE);
            })) {
                report = addColumn(rig);
                Thread.sleep(5_000);
            }
        }
        print(
                "new column: %.1f s, estimated %.1f s and at most %.1f s; %s",
                report.elapsedMillis() / 1000.0,
                report.estimate().seconds(),
                report.estimate().upperSeconds(),
                report.phase());
        print("worst lag of a view meanwhile: %.1f s", worstLag.get() / 1000.0);
        print(
                "rows with the right value: %s of %d",
                rig.query("SELECT count(*) FROM parcels WHERE price = id")
                        .getFirst()
                        .getFirst(),
                rows);
        rig.admin.resetSource("feed");
        print(
                "reset: %.1f s, %d rows written",
                secondsUntilStreaming(rig), rig.status("feed").changes());
    }

    /** The command is not waited for, as the rig gives up on one after some minutes. */
    private static MigrationReport addColumn(SourceRig rig) throws InterruptedException {
        var _ = CompletableFuture.runAsync(() -> rig.cluster.apply(GRAPH.formatted(PRICE)));
        while (rig.admin.history().migrations().size() < 2
                || !rig.admin.status().migrations().isEmpty()) {
            Thread.sleep(500);
        }
        return rig.admin.history().migrations().getLast();
    }

    private static double secondsUntilStreaming(SourceRig rig) throws InterruptedException {
        long start = System.nanoTime();
        while (rig.status("feed").state() != State.STREAMING) {
            Thread.sleep(200);
        }
        return (System.nanoTime() - start) / 1e9;
    }

    private static long lagMillis(Connection reader) {
        try {
            String written = Postgres.query(reader, "SELECT written FROM depots WHERE depot = 0")
                    .getFirst()
                    .getFirst();
            return System.currentTimeMillis() - Long.parseLong(written);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
