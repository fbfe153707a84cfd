package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Times how fast each kind of source works off a backlog, from its declaration until a view shows the last change.
 * Change {@code n} is a formula of {@code n}, so PostgreSQL can work out what every table must end as. Run it with
 * {@code scripts/bench-sources}.
 */
public final class SourceBenchmark {
    private static final int PARTITIONS = 4;
    private static final int ROWS_PER_TRANSACTION = 100;
    private static final long FIRST_MICROS = 1_700_000_000_000_000L;
    private static final String TABLE = """
            CREATE TABLE %s (id BIGINT PRIMARY KEY, version BIGINT, depot INT, status TEXT, price NUMERIC(12, 2),
                seen TIMESTAMP);""";
    private static final String CHANGES = """
            SELECT n %% %d AS id, n AS version, n %% 997 AS depot, 'status ' || n %% 7 AS status,
                (n %% 100000 / 100.0)::numeric(12, 2) AS price, timestamp '2023-11-14 22:13:20' + n * interval '1 ms' AS seen
            FROM generate_series(%s, %s - 1) n""";
    private static final String TOTALS = """
            SELECT depot, status, count(*) AS parcels, sum(id) AS ids, sum(version) AS versions, sum(price) AS price,
                sum(extract(epoch FROM seen)) AS seen FROM %s GROUP BY depot, status""";
    private static final String ROW_SCHEMA = """
            {"type":"struct","fields":[{"type":"int64","optional":false,"field":"id"},\
            {"type":"int64","optional":true,"field":"version"},{"type":"int32","optional":true,"field":"depot"},\
            {"type":"string","optional":true,"field":"status"},{"type":"bytes","optional":true,\
            "name":"org.apache.kafka.connect.data.Decimal","version":1,\
            "parameters":{"scale":"2","connect.decimal.precision":"12"},"field":"price"},\
            {"type":"int64","optional":true,"name":"io.debezium.time.MicroTimestamp","version":1,"field":"seen"}],\
            "optional":true,"name":"depot.public.parcels.Value","field":"%s"}""";
    private static final String SCHEMA = "{\"type\":\"struct\",\"fields\":["
            + ROW_SCHEMA.formatted("before") + "," + ROW_SCHEMA.formatted("after")
            + ",{\"type\":\"struct\",\"field\":\"source\",\"fields\":["
            + Stream.of(
                            "version",
                            "connector",
                            "name",
                            "ts_ms",
                            "snapshot",
                            "db",
                            "sequence",
                            "schema",
                            "table",
                            "txId",
                            "lsn",
                            "xmin")
                    .map(name -> "{\"type\":\"string\",\"optional\":true,\"field\":\"" + name + "\"}")
                    .collect(Collectors.joining(","))
            + "]},{\"type\":\"string\",\"optional\":false,\"field\":\"op\"}],\"name\":\"depot.public.parcels.Envelope\"}";

    private final SourceRig rig;
    private final Upstream upstream;
    private final long changes;
    private final long keys;

    private SourceBenchmark(SourceRig rig, Upstream upstream, long changes) {
        this.rig = rig;
        this.upstream = upstream;
        this.changes = changes;
        keys = changes / 4;
    }

    /** Takes an empty folder, and the number of changes for each source. */
    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                var upstream = new Upstream();
                var rig = new SourceRig(LocalCluster.start(folder, 3, "--memory", "4g"))) {
            rig.cluster.apply(Stream.of("parcels", "plain", "debezium", "debezium_with_schema")
                    .map(table -> TABLE.formatted(table)
                            + "CREATE MATERIALIZED VIEW %s_totals AS %s;".formatted(table, TOTALS.formatted(table)))
                    .collect(Collectors.joining("\n")));
            System.out.println("source                         changes  seconds  changes/s  load  answers");
            var benchmark = new SourceBenchmark(rig, upstream, Long.parseLong(arguments[1]));
            benchmark.kafka(broker, "plain", Format.JSON, n -> benchmark.row(n, false));
            benchmark.kafka(broker, "debezium", Format.DEBEZIUM, n -> benchmark.envelope(n, false));
            benchmark.kafka(
                    broker,
                    "debezium_with_schema",
                    Format.DEBEZIUM,
                    n -> "{\"schema\":" + SCHEMA + ",\"payload\":" + benchmark.envelope(n, true) + "}");
            benchmark.postgres();
        }
    }

    private void kafka(KafkaBroker broker, String table, Format format, LongFunction<String> record) throws Exception {
        broker.createTopic(table, PARTITIONS);
        try (Producer<String, String> producer =
                broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10, "linger.ms", 50))) {
            for (long n = 0; n < changes; n++) {
                var _ = producer.send(new ProducerRecord<>(table, "{\"id\":" + n % keys + "}", record.apply(n)));
            }
        }
        measure("kafka " + table, table, SourceRig.topic(broker, table, format, Optional.empty()), changes, changes);
    }

    private void postgres() throws IOException {
        SourceSpec source = upstream.source(Optional.empty(), "parcels");
        upstream.execute(TABLE.formatted("parcels") + "INSERT INTO parcels " + CHANGES.formatted(keys, 0, keys));
        measure("postgres copy", "parcels", source, keys, keys);
        upstream.execute("""
                DO $$ BEGIN FOR start IN %d..%d BY %d LOOP
                    INSERT INTO parcels %s ON CONFLICT (id) DO UPDATE SET (version, depot, status, price, seen)
                        = (EXCLUDED.version, EXCLUDED.depot, EXCLUDED.status, EXCLUDED.price, EXCLUDED.seen);
                    COMMIT;
                END LOOP; END $$""".formatted(
                keys,
                changes - 1,
                ROWS_PER_TRANSACTION,
                CHANGES.formatted(keys, "start", "least(start + %d, %d)".formatted(ROWS_PER_TRANSACTION, changes))));
        measure("postgres stream", "parcels", source, changes - keys, changes);
    }

    /** The source is to make {@code count} changes, the last of which is number {@code end - 1}. */
    private void measure(String title, String table, SourceSpec source, long count, long end) throws IOException {
        long start = System.nanoTime();
        rig.declare(Map.of(table, source));
        for (SourceStatus status = rig.status(table); status.changes() < end; status = rig.status(table)) {
            if (status.state() == SourceStatus.State.STOPPED) {
                throw new IOException(status.toString());
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        List<List<String>> actual = rig.query("SELECT * FROM " + table + "_totals ORDER BY 1, 2");
        double seconds = (System.nanoTime() - start) / 1e9;
        String lastOfEachKey = "(" + CHANGES.formatted(keys, end - keys, end) + ") last";
        boolean right = actual.equals(upstream.query(TOTALS.formatted(lastOfEachKey) + " ORDER BY 1, 2"))
                && rig.status(table).changes() == end;
        double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
        System.out.printf(
                Locale.ROOT,
                "%-27s %,10d %8.1f %,10.0f %5.0f  %s%n",
                title,
                count,
                seconds,
                count / seconds,
                load,
                right ? "right" : "WRONG");
        rig.declare(Map.of());
        if (!right) {
            throw new IOException(table + "_totals is not what PostgreSQL makes of the same changes");
        }
    }

    private String envelope(long n, boolean precise) {
        return "{\"before\":null,\"after\":" + row(n, precise)
                + ",\"source\":{\"version\":\"3.0.0.Final\",\"connector\":\"postgresql\",\"name\":\"depot\",\"ts_ms\":"
                + n
                + ",\"snapshot\":\"false\",\"db\":\"depot\",\"sequence\":null,\"schema\":\"public\",\"table\":\"parcels\",\"txId\":"
                + n / ROWS_PER_TRANSACTION + ",\"lsn\":" + 97 * n + ",\"xmin\":null},\"op\":\"u\",\"ts_ms\":" + n + "}";
    }

    private String row(long n, boolean precise) {
        BigDecimal price = BigDecimal.valueOf(n % 100_000, 2);
        return "{\"id\":" + n % keys + ",\"version\":" + n + ",\"depot\":" + n % 997 + ",\"status\":\"status " + n % 7
                + "\",\"price\":\""
                + (precise
                        ? Base64.getEncoder()
                                .encodeToString(price.unscaledValue().toByteArray())
                        : price)
                + "\",\"seen\":" + (FIRST_MICROS + 1000 * n) + "}";
    }
}
