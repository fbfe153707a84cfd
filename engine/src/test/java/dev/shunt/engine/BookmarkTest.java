package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Scans that resume within a ranking's partition or a group's values, over segments and entries, while their rows change. */
class BookmarkTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 40);
    private static final int ROWS = 600;

    @Test
    void eachRankedRowCountsOnce() {
        assertThat(LongStream.range(0, SEEDS)
                        .map(BookmarkTest::rangesOfARanking)
                        .sum())
                .isGreaterThan(2L * SEEDS);
    }

    @Test
    void eachValueOfAnExtremeCountsOnce() {
        assertThat(LongStream.range(0, SEEDS).map(BookmarkTest::rangesOfValues).sum())
                .isGreaterThan(2L * SEEDS);
    }

    private static long rangesOfARanking(long seed) {
        var random = new Random(seed);
        var ranks = new Store.Ranking(
                new StoreId(3),
                random.nextInt(2),
                RankKind.values()[random.nextInt(RankKind.values().length)],
                random.nextInt(5) == 0
                        ? List.of()
                        : List.of(new SortKey(column(random.nextInt(2)), random.nextBoolean(), random.nextBoolean())),
                random.nextBoolean() ? OptionalLong.empty() : OptionalLong.of(1 + random.nextInt(100)),
                List.of(new StoreInput(flow(stored(FACTS), columns(1, 2)), List.of(), OptionalInt.of(1003))),
                Optional.empty());
        return rangesSaved(random, ranks, sums(4, stored(ranks), column(1), column(2)));
    }

    private static long rangesOfValues(long seed) {
        var random = new Random(seed);
        Accumulator.Kind kind = random.nextBoolean() ? Accumulator.Kind.MINIMUM : Accumulator.Kind.MAXIMUM;
        Store.Groups extremes = groups(3, stored(FACTS), column(1), kind, column(2));
        var values = new Source.FedValues(
                extremes.id(), extremes.accumulators().getLast().id());
        return rangesSaved(random, extremes, sums(4, values, column(0), column(1)));
    }

    private static long rangesSaved(Random random, Store live, Store built) {
        int groups = 1 + random.nextInt(12);
        int values = random.nextBoolean() ? 1 + random.nextInt(8) : 300;
        Dataflow transition = dataflow(FACTS, live, built);
        try (EngineRig rig = EngineRig.inMemory(2, 2, random.nextLong())) {
            rig.write(dataflow(FACTS), writes(random, random.nextInt(3) * ROWS, groups, values));
            rig.fill(dataflow(FACTS, live), ROWS);
            rig.write(dataflow(FACTS, live), writes(random, 1 + random.nextInt(ROWS), groups, values));
            rig.failingOverBetweenRanges();
            for (boolean filled = false; !filled; ) {
                filled = rig.epoch(transition, writes(random, 5, groups, values), 1 + random.nextInt(30))
                        .filled();
            }
            assertMatchesOracle(rig, transition);
            return rig.rangesSaved();
        }
    }

    private static List<RowChange> writes(Random random, int count, int groups, int values) {
        return each(
                0,
                count,
                _ -> random.nextInt(5) == 0
                        ? EngineRig.delete(FACTS, (long) random.nextInt(ROWS))
                        : row(FACTS, random.nextInt(ROWS), random.nextInt(groups), random.nextInt(values)));
    }
}
