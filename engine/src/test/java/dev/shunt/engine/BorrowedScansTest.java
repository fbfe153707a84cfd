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
import dev.shunt.expression.Expression;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.RandomSizes;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One shard has most rows, so the other nodes borrow its pieces. Messages come twice and out of order, and generations end. */
class BorrowedScansTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 8);
    private static final int ROWS = 240;
    private static final Store FACTS_BY_GROUP = byGroup(3, FACTS);
    private static final Store OTHERS_BY_GROUP = byGroup(4, OTHERS);
    private static final Dataflow LIVE = dataflow(FACTS, OTHERS, FACTS_BY_GROUP, OTHERS_BY_GROUP);

    static Stream<Source> sources() {
        return Stream.of(stored(FACTS_BY_GROUP), joined(JoinKind.FULL, FACTS_BY_GROUP, OTHERS_BY_GROUP), lookedUp());
    }

    /** Each fact, with the other of its group. */
    private static Source lookedUp() {
        var others = new Source.Side(OTHERS.id(), Expression.TRUE, List.of(column(1)));
        return new Source.LookedUp(
                new Source.Side(FACTS_BY_GROUP.id(), Expression.TRUE, List.of(column(0))),
                List.of(new Source.Lookup(others, List.of(column(0)), Optional.empty())),
                Expression.TRUE);
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("sources")
    void eachRowCountsOnceAndNothingIsLeft(Source source) {
        int loans = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            try (EngineRig rig = EngineRig.inMemory(3, 3 + seed % 2, seed).sized(RandomSizes.tiny(seed))) {
                build(rig, source, new Random(seed));
                loans += rig.loans();
            }
        }
        assertThat(loans).isGreaterThan(2 * SEEDS);
    }

    private static void build(EngineRig rig, Source source, Random random) {
        rig.write(dataflow(FACTS, OTHERS), each(0, ROWS, id -> row(FACTS, id, group(random), id % 100)));
        rig.write(dataflow(FACTS, OTHERS), each(0, 12, id -> row(OTHERS, id, 20 * id, id % 7)));
        rig.fill(LIVE, ROWS);
        Dataflow transition = dataflow(
                FACTS,
                OTHERS,
                FACTS_BY_GROUP,
                OTHERS_BY_GROUP,
                sums(6, source, column(0), column(1)),
                groups(7, source, column(1), Accumulator.Kind.MINIMUM, column(0)));

        for (int epoch = 0; !epoch(rig, transition, random, epoch < 40).filled(); epoch++) {
            if (source instanceof Source.LookedUp && epoch < 40 && random.nextInt(4) == 0) {
                // One row that differs touches many facts, in many pieces.
                var _ = rig.missedEpoch(transition, List.of(row(OTHERS, group(random), random.nextInt(100), 0)), 1);
            }
            assertThat(epoch).isLessThan(1_000);
            // Not for ever, as the piece with a large group takes longer than most generations.
            if (epoch < 100 && random.nextInt(15) == 0) {
                rig.restart(rig.checkpoint());
            } else if (random.nextBoolean()) {
                rig.saveOnFollowers();
            }
        }
        rig.finishComputing();

        assertMatchesOracle(rig, transition);
        assertThat(rig.bytesHeld()).isZero();
    }

    /** A store that misses an epoch has to catch up, by a pass over the difference. */
    private static EpochOutcome epoch(EngineRig rig, Dataflow transition, Random random, boolean mayMiss) {
        int rows = random.nextInt(1, 30);
        return mayMiss && random.nextInt(10) == 0
                ? rig.missedEpoch(transition, writes(random, 60), rows)
                : rig.epoch(
                        transition,
                        writes(random, 3),
                        BuildOrder.scanning(rig.status(), rows).inRanges(random.nextBoolean()));
    }

    private static List<RowChange> writes(Random random, int count) {
        return each(0, count, _ -> {
            long id = random.nextInt(ROWS + 20);
            return random.nextInt(4) == 0
                    ? EngineRig.delete(FACTS, id)
                    : row(FACTS, id, group(random), random.nextInt(100));
        });
    }

    /** Most rows have one of three. */
    private static long group(Random random) {
        return random.nextInt(3) == 0 ? random.nextInt(ROWS) : 20L * random.nextInt(3);
    }
}
