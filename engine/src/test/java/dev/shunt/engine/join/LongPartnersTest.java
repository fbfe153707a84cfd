package dev.shunt.engine.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What an epoch keeps of the stored rows that its changes meet. */
class LongPartnersTest {
    private static final String TABLES = """
        CREATE TABLE lines (id INT PRIMARY KEY, g INT);
        CREATE TABLE notes (g INT, id INT PRIMARY KEY, note TEXT);
        """;
    private static final String VIEW =
            "CREATE VIEW v AS SELECT lines.id, note FROM lines LEFT JOIN notes ON notes.g = lines.g";
    private static final int NOTES = 48;

    private final EngineRig engine = EngineRig.inMemory(1, 1, 1);

    @Test
    void thoseOfOneKeyAreReadAgainAndNotKept() {
        Side notes = notesUnder(1);

        try (var state = engine.states().getFirst().seal();
                Bucket bucket = Bucket.untouchedBy(List.of(), notes, state, key(0))) {
            List<Bucket.Copies> first = rowsOf(bucket);
            List<Bucket.Copies> second = rowsOf(bucket);

            assertThat(first.size()).isEqualTo(second.size()).isEqualTo(NOTES);
            assertThat(second.stream().filter(first::contains).count() * 500_000)
                    .isLessThan(18 << 20);
        }
    }

    @Test
    void thoseOfManyKeysAreNotAllFetchedAtOnce() {
        int keys = NOTES / 2;
        Side notes = notesUnder(keys);
        List<KeyDelta.Input> inputs =
                IntStream.range(0, keys).mapToObj(_ -> new KeyDelta.Input()).toList();

        try (var state = engine.states().getFirst().seal()) {
            long fetched = notes.fetchUntouched(
                    state,
                    LongStream.range(0, keys).mapToObj(LongPartnersTest::key).toList(),
                    inputs);

            assertThat(fetched).isLessThan(10 << 20);
            assertThat(inputs.stream().map(input -> rowsOf(input.untouched).size()))
                    .containsOnly(2);
        }
    }

    private Side notesUnder(long keys) {
        Plan tables = apply(GraphVersion.EMPTY, TABLES, 1);
        engine.write(
                tables.next().dataflow(),
                LongStream.range(0, NOTES)
                        .mapToObj(id -> EngineRig.upsert(
                                tables.next().catalog().tables().get("notes"), id % keys, id, id + "x".repeat(500_000)))
                        .toList());
        GraphVersion live =
                apply(tables.next(), TABLES + VIEW, tables.nextFreeNumber()).next();
        Flow view = live.catalog().relations().get("v").flows().getFirst();
        Source.Side side = ((Source.Joined) view.source()).right();
        return new Side(side, live.dataflow().storesById().get(side.store()), 1);
    }

    private Plan apply(GraphVersion live, String graph, int freeNumber) {
        Plan plan = new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("v.sql", graph)),
                        new PlanOptions(false, false, true, Optional.empty()),
                        freeNumber);
        engine.fill(plan.transition(), 10_000);
        return plan;
    }

    private static byte[] key(long value) {
        return KeyCodec.encode(new Object[] {value});
    }

    private static List<Bucket.Copies> rowsOf(Bucket bucket) {
        var rows = new ArrayList<Bucket.Copies>();
        try (Bucket.Cursor cursor = bucket.cursor()) {
            for (Bucket.Copies row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(row);
            }
        }
        return rows;
    }
}
