package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.batch.Sizes;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowChange;
import dev.shunt.testing.EngineRig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** However a random graph is laid out, a write that changes a few rows reads a few, and not all that share a busy key with them. */
class SkewedKeysTest {
    /** Nine in ten are of one station, and as many have no crew. Each kit has four. */
    private static final int FACTS = 12_000;

    private static final int MOST_ROWS_READ = FACTS / 12;

    private static final String TABLES = """
            CREATE TABLE stations (id BIGINT PRIMARY KEY, basin BIGINT);
            CREATE TABLE crews (id BIGINT PRIMARY KEY, team BIGINT);
            CREATE TABLE kits (id BIGINT PRIMARY KEY, make BIGINT);
            CREATE TABLE assays (id BIGINT PRIMARY KEY, nitrate BIGINT);
            CREATE TABLE uploads (id BIGINT PRIMARY KEY, bottle BIGINT, station BIGINT, crew BIGINT, kit BIGINT);
            """;
    private static final String RESULTS = """
            CREATE VIEW samples AS {facts};
            CREATE VIEW results AS SELECT s.id, station, crew, kit, {looked} AS level FROM samples s {busy} {rare};
            CREATE VIEW report AS {report};
            """;
    private static final String WINDOW = "CREATE VIEW ordered AS {window};";
    private static final String COLUMNS = "SELECT id, station, crew, kit FROM ";
    private static final Map<String, List<String>> CHOICES = Map.of(
            "facts",
            List.of(
                    COLUMNS + "uploads",
                    COLUMNS
                            + "(SELECT *, row_number() OVER (PARTITION BY bottle ORDER BY id DESC) AS n FROM uploads) u WHERE n = 1",
                    "SELECT DISTINCT ON (bottle) id, station, crew, kit FROM uploads ORDER BY bottle, id",
                    COLUMNS
                            + "(SELECT *, row_number() OVER (PARTITION BY station, bottle ORDER BY id) AS n FROM uploads) u WHERE n = 1",
                    "SELECT id, station, crew, lag(kit, 1, kit) OVER (PARTITION BY bottle ORDER BY id) AS kit FROM uploads",
                    "SELECT id, station, crew, lag(kit, 1, kit) OVER (PARTITION BY station ORDER BY id) AS kit FROM uploads",
                    "SELECT bottle AS id, station, min(crew) AS crew, min(kit) AS kit FROM uploads GROUP BY station, bottle",
                    "SELECT bottle AS id, min(station) AS station, min(crew) AS crew, min(kit) AS kit FROM uploads GROUP BY bottle"),
            "busy",
            List.of(
                    "JOIN stations d ON d.id = station",
                    "LEFT JOIN stations d ON d.id = station",
                    "LEFT JOIN (SELECT id, team AS basin FROM crews) d ON d.id = crew",
                    "JOIN stations d ON d.id = station LEFT JOIN crews ON crews.id = crew"),
            "rare",
            List.of(
                    "LEFT JOIN assays r ON r.id = s.id",
                    "JOIN assays r ON r.id = s.id",
                    "JOIN (SELECT id, make AS nitrate FROM kits) r ON r.id = kit",
                    "LEFT JOIN kits ON kits.id = kit LEFT JOIN assays r ON r.id = make",
                    "LEFT JOIN (SELECT id / 2 AS id, sum(nitrate) AS nitrate FROM assays GROUP BY 1) r ON r.id = s.id"),
            "looked",
            List.of("basin + nitrate", "coalesce(nitrate, basin)"),
            "report",
            List.of(
                    "SELECT station, count(*), sum(level) FROM results GROUP BY 1",
                    "SELECT level % 7 AS band, max(id), count(DISTINCT kit) FROM results GROUP BY 1",
                    "SELECT crew, min(level) FROM results GROUP BY 1"),
            "spread",
            List.of("station", "station", "crew"),
            "window",
            List.of(
                    "SELECT * FROM (SELECT id, level, row_number() OVER (PARTITION BY {spread} ORDER BY level DESC, id) AS n FROM results WHERE level > 90) r WHERE n <= 10",
                    "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY {spread} ORDER BY id DESC) AS n FROM samples) r WHERE n <= 3",
                    "SELECT id, lag(kit) OVER (PARTITION BY {spread} ORDER BY id) FROM samples",
                    "SELECT id, lag(level) OVER (PARTITION BY {spread} ORDER BY id) FROM results"));

    /** A window reads the block around a change. */
    private final EngineRig engine = EngineRig.inMemory(1, 2, 1).sized(new Sizes(1024, 64, 1 << 16, 1 << 16));

    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.skewedKeys", 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneWriteReadsFewRows(int seed) {
        var parts = new RandomParts(seed, CHOICES);
        apply("");
        fill();
        if (seed % 2 == 0) {
            // What is live has a say in the layout.
            apply(parts.filled(RESULTS + WINDOW));
            parts.draw(parts.pick(List.of("facts", "rare", "window")));
        }
        String graph = parts.filled(RESULTS + WINDOW);
        apply(graph);

        assertReadsFew(graph, "assays", 501L, 99L);
        assertReadsFew(graph, "kits", 501L, 7L);
        assertReadsFew(graph, "uploads", 501L, 501L, 0L, null, 9L);
        assertReadsFew(graph, "uploads", FACTS + 1L, FACTS + 1L, 0L, null, 9L);
        assertReadsFew(graph, "stations", 500L, 3L);
        assertReadsFew(graph, "crews", 500L, 3L);
    }

    private void assertReadsFew(String graph, String table, Object... values) {
        long before = engine.rowsRead();
        engine.write(live.dataflow(), List.of(row(table, values)));

        assertThat(engine.rowsRead() - before)
                .as("rows read for %s %s below%n%s", table, Arrays.toString(values), graph)
                .isLessThan(MOST_ROWS_READ);
    }

    private void fill() {
        var rows = new ArrayList<RowChange>();
        LongStream.range(0, FACTS).forEach(id -> {
            boolean isRare = id % 10 == 0;
            rows.add(row("uploads", id, id, isRare ? id : 0, isRare ? id : null, id / 4));
            rows.add(row("assays", id, id % 100));
            rows.add(row("kits", id, id));
            if (isRare) {
                rows.add(row("stations", id, id % 3));
                rows.add(row("crews", id, id % 3));
            }
        });
        engine.write(live.dataflow(), rows);
    }

    private RowChange row(String table, Object... values) {
        return EngineRig.upsert(live.catalog().tables().get(table), values);
    }

    private void apply(String views) {
        Plan plan = new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("v.sql", TABLES + views)),
                        new PlanOptions(false, false, true, Optional.empty()),
                        freeNumber);
        freeNumber = plan.nextFreeNumber();
        engine.fill(plan.transition(), 10_000);
        live = plan.next();
        engine.write(live.dataflow(), List.of());
    }
}
