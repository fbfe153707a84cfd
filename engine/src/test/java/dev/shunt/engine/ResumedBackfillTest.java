package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backfills over many blocks that lose their generation again and again, while rows on both sides of their scans change. */
@Tag("long")
class ResumedBackfillTest {
    private static final int ROWS = 12_000;
    private static final int GROUPS = 5_000;
    private static final Store FACTS_BY_GROUP = byGroup(3, FACTS);
    private static final Store OTHERS_BY_GROUP = byGroup(4, OTHERS);
    private static final Store MAXIMA = groups(5, stored(FACTS), column(1), Accumulator.Kind.MAXIMUM, column(2));
    private static final Dataflow LIVE = dataflow(FACTS, OTHERS, FACTS_BY_GROUP, OTHERS_BY_GROUP, MAXIMA);

    private final Random random = new Random(Long.getLong("fuzz.first", 1));
    private final EngineRig rig =
            EngineRig.seeded(2, List.of(new MemoryState(), new MemoryState()), random.nextLong(), 100_000);

    static Stream<Source> sources() {
        return Stream.concat(
                Stream.of(
                        stored(FACTS),
                        stored(FACTS_BY_GROUP),
                        stored(MAXIMA),
                        joined(JoinKind.LEFT, FACTS, OTHERS_BY_GROUP)),
                Stream.of(JoinKind.values()).map(kind -> joined(kind, FACTS_BY_GROUP, OTHERS_BY_GROUP)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("sources")
    void eachRowAndEachChangeCountsOnceAndNothingIsLeft(Source source) {
        Dataflow transition = transition(source);
        load();
        int spaces = rig.states().getFirst().heldSpaces().size();
        rig.failingOverBetweenRanges();

        for (int epoch = 0;
                !rig.epoch(transition, writes(), epoch % 5 == 4 ? 0 : 1_500).filled();
                epoch++) {
            assertThat(epoch)
                    .as("epochs, though few generations last for more than a range")
                    .isLessThan(300);
        }

        assertThat(rig.rangesSaved()).isGreaterThan(1);
        assertMatchesOracle(rig, transition);
        rig.write(LIVE, List.of());
        assertThat(rig.states().getFirst().heldSpaces()).hasSize(spaces);
    }

    /** So a checkpoint may hold the chunks of half a range, and a buffer that the replay adds to again. */
    @ParameterizedTest(name = "{index}")
    @MethodSource("sources")
    void theCheckpointMayBeThatOfAnyEpoch(Source source) {
        Dataflow transition = transition(source);
        load();
        List<MemoryState> checkpoint = rig.checkpoint();
        var log = new ArrayList<RowChange>();

        for (boolean filled = false; !filled; ) {
            List<RowChange> writes = writes();
            log.addAll(writes);
            var order = BuildOrder.scanning(rig.status(), 1_000);
            filled = rig.epoch(transition, writes, order.inRanges(random.nextBoolean()))
                    .filled();
            if (random.nextBoolean()) {
                checkpoint = rig.checkpoint();
                log.clear();
            }
            if (random.nextInt(6) == 0) {
                rig.restart(checkpoint);
                filled = rig.write(transition, log).filled();
            }
        }

        assertMatchesOracle(rig, transition);
    }

    @Test
    void theStatusCanBeAskedForWhileBackfillsEnd() {
        Dataflow transition = transition(stored(FACTS));
        CompletableFuture<Void> epochs = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 2_000; round++) {
                rig.epoch(transition, List.of(), 1);
                rig.write(LIVE, List.of());
            }
        });

        while (!epochs.isDone()) {
            assertThat(rig.status().wantsEpoch()).isFalse();
        }
        epochs.join();
    }

    @Test
    void aBackfillThatIsGivenUpLeavesNothingOfItsRanges() {
        Dataflow transition = transition(stored(FACTS));
        load();
        int spaces = rig.states().getFirst().heldSpaces().size();
        rig.failingOverBetweenRanges();
        while (rig.rangesSaved() < 2) {
            rig.epoch(transition, writes(), 500);
        }

        rig.write(LIVE, writes());
        assertThat(rig.states().getFirst().heldSpaces()).hasSize(spaces);

        rig.restart(rig.checkpoint());
        rig.fill(transition, ROWS);
        assertMatchesOracle(rig, transition);
    }

    /** One node may save a range, finish its scan and say so, all before another has begun that epoch. */
    @Test
    void theEndOfAScanDoesNotOvertakeTheRangeBeforeIt() {
        Dataflow transition = dataflow(FACTS, sums(3, stored(FACTS), column(1), column(2)));
        for (int seed = 0; seed < 500; seed++) {
            try (EngineRig small = EngineRig.inMemory(3, 3, seed).failingOverBetweenRanges()) {
                small.write(dataflow(FACTS), each(0, 4 + seed % 9, id -> row(FACTS, id, 0, id)));
                small.fill(transition, 1 + seed % 3);
                assertMatchesOracle(small, transition);
            }
        }
    }

    private static Dataflow transition(Source source) {
        var stores = new ArrayList<>(LIVE.stores());
        stores.add(sums(6, source, column(0), column(1)));
        stores.add(groups(7, source, column(1), Accumulator.Kind.MINIMUM, column(0)));
        return new Dataflow(stores);
    }

    /** The live stores get segments, and changes over those. */
    private void load() {
        rig.write(dataflow(FACTS, OTHERS), each(0, ROWS, id -> row(FACTS, id, random.nextInt(GROUPS), id % 100)));
        rig.write(dataflow(FACTS, OTHERS), each(0, ROWS / 2, id -> row(OTHERS, id, random.nextInt(GROUPS), id % 7)));
        rig.fill(LIVE, ROWS);
        for (int round = 0; round < 10; round++) {
            rig.write(LIVE, writes());
        }
    }

    private List<RowChange> writes() {
        return each(0, 100, _ -> {
            Store.Table table = random.nextBoolean() ? FACTS : OTHERS;
            long id = random.nextInt(ROWS + 500);
            return random.nextInt(3) == 0
                    ? EngineRig.delete(table, id)
                    : row(table, id, random.nextInt(GROUPS), random.nextInt(100));
        });
    }
}
