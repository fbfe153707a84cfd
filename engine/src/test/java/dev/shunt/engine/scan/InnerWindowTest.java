package dev.shunt.engine.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Source;
import dev.shunt.engine.row.Keys;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InnerWindowTest {
    private static final String TABLES = """
        CREATE TABLE lines (id INT PRIMARY KEY, g INT);
        CREATE TABLE notes (id INT PRIMARY KEY, g INT, note TEXT);
        """;
    private static final int NOTES = 24;
    private static final byte[] LAST_KEY = {-1, -1};

    private final EngineRig engine = EngineRig.inMemory(1, 1, 1);
    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT g, max(note) AS note FROM notes GROUP BY g) n ON n.g = lines.g",
                "notes n ON n.id = lines.g",
                "notes n ON n.g = lines.g"
            })
    void longPartnersAreReadAgainAndNotKept(String partners) {
        fill(500_000);

        assertThat(keepsAll("SELECT lines.id, note FROM lines LEFT JOIN " + partners))
                .isFalse();
    }

    @Test
    void soAreThoseOfWhichAFilterHasMadeLongValues() {
        fill(50_000);

        assertThat(
                        keepsAll(
                                "SELECT lines.id, note FROM lines LEFT JOIN notes n ON n.id = lines.g AND repeat(note, 10) > n.g::TEXT"))
                .isFalse();
    }

    @Test
    void shortOnesAreKept() {
        fill(50);

        assertThat(keepsAll("SELECT lines.id, note FROM lines LEFT JOIN notes n ON n.g = lines.g"))
                .isTrue();
    }

    /** Both sides have many batches under one key. */
    @Test
    void everyPairIsMadeOnceThoughItsPartnerWasForgotten() {
        fill(500_000);

        apply("SELECT count(*) FROM notes a JOIN notes b ON a.g / 20 = b.g / 20 AND a.note <= b.note");

        assertThat(engine.read(live.catalog().relations().get("v").flows().getFirst()))
                .containsExactly(new Object[] {20L * 21 / 2 + 4 * 5 / 2});
    }

    private boolean keepsAll(String view) {
        apply(view);
        var joined = (Source.Joined)
                live.catalog().relations().get("v").flows().getFirst().source();
        JoinSide side = JoinPass.of(joined, live.dataflow().storesById()::get)
                .getFirst()
                .inner();
        try (var state = engine.states().getFirst().seal();
                var window = new InnerWindow(side, state)) {
            List<KeyedBatch> first = batchesOf(window);
            List<KeyedBatch> second = batchesOf(window);
            assertThat(second.stream().mapToInt(batch -> batch.size).sum()).isEqualTo(NOTES);
            return first.equals(second);
        }
    }

    private static List<KeyedBatch> batchesOf(InnerWindow window) {
        window.rewind(Keys.EMPTY);
        var batches = new ArrayList<KeyedBatch>();
        for (KeyedBatch batch = window.next(LAST_KEY); batch != null; batch = window.next(LAST_KEY)) {
            batches.add(batch);
        }
        return batches;
    }

    private void fill(int characters) {
        apply("SELECT 1");
        engine.write(
                live.dataflow(),
                IntStream.range(0, NOTES)
                        .mapToObj(id -> EngineRig.upsert(
                                live.catalog().tables().get("notes"),
                                (long) id,
                                (long) id,
                                id + "x".repeat(characters)))
                        .toList());
    }

    private void apply(String view) {
        var sources = List.of(new SourceFile("v.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view));
        Plan plan =
                new Planner().plan(live, sources, new PlanOptions(false, false, true, Optional.empty()), freeNumber);
        freeNumber = plan.nextFreeNumber();
        engine.fill(plan.transition(), 10_000);
        live = plan.next();
        engine.write(live.dataflow(), List.of());
    }
}
