package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.constant;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.RandomSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A patch of an index, and forks of every kind of store below it, which get what differs from one backfill after another. */
class PatchBackfillTest {
    private static final int FORK = 100;
    private static final Store.Index INDEX = byGroup(3, FACTS);
    private static final Store.Index JOINED = index(4, flow(joined(JoinKind.FULL, INDEX, OTHERS), columns(0, 1, 3)));
    private static final Store.Groups MAXIMA =
            groups(5, stored(JOINED), column(0), Accumulator.Kind.MAXIMUM, column(1));
    private static final Store.Groups VALUES =
            groups(6, new Source.FedValues(MAXIMA.id(), 3005), column(0), Accumulator.Kind.MINIMUM, column(1));
    private static final Store.Ranking RANKS = new Store.Ranking(
            new StoreId(7),
            1,
            RankKind.ROW_NUMBER,
            List.of(new SortKey(column(1), false, false)),
            OptionalLong.empty(),
            List.of(new StoreInput(flow(stored(JOINED), columns(0, 1)), List.of(), OptionalInt.of(1007))),
            Optional.empty());

    /** Its two sides are patched in different epochs. */
    private static final Store.Groups DIAMOND = sums(8, joined(JoinKind.LEFT, INDEX, MAXIMA), column(0), column(3));

    private static final Store.Groups OF_RANKS = sums(9, stored(RANKS), column(1), column(2));
    private static final List<Store.Derived> DERIVED = List.of(INDEX, JOINED, MAXIMA, VALUES, RANKS, DIAMOND, OF_RANKS);

    private final Random random = new Random(1);
    private EngineRig rig = EngineRig.inMemory(2, 3, 1);
    private List<Store.Derived> derived = DERIVED;
    private int rows;

    @ParameterizedTest(name = "{1} of {0} rows, seed {2}")
    @CsvSource({
        "400,3,1",
        "400,3,2",
        "400,20,3",
        "400,20,4",
        "400,300,5",
        "400,400,6",
        "400,0,7",
        "3000,20,0",
        "3000,2500,0"
    })
    void everyForkIsRightThoughRowsChangeAndGenerationsEnd(int all, int patched, long seed) {
        if (seed > 0) {
            rig = EngineRig.inMemory(2, 3, seed).sized(RandomSizes.tiny(seed));
        }
        load(all);
        Dataflow transition = transition(patched);
        rig.failingOverBetweenRanges();

        for (int epoch = 0; !rig.epoch(transition, writes(), all / 3).filled(); epoch++) {
            assertThat(epoch).isLessThan(500);
            if (random.nextInt(3) == 0) {
                rig.states().forEach(state -> ((MemoryState) state).checkpoint());
            }
        }
        rig.write(transition, writes());

        assertMatchesOracle(rig, transition);
    }

    @Test
    void followersBorrowPiecesOfADifferenceThroughLookups() {
        var largest = new Source.Side(MAXIMA.id(), Expression.TRUE, List.of(column(2)));
        var source = new Source.LookedUp(
                new Source.Side(INDEX.id(), Expression.TRUE, columns(0, 1)),
                List.of(new Source.Lookup(largest, columns(0), Optional.empty())),
                Expression.TRUE);
        derived = List.of(INDEX, JOINED, MAXIMA, sums(10, source, column(2), column(1)));
        int loans = 0;
        for (int seed = 1; seed <= 8; seed++) {
            rig = EngineRig.inMemory(3, 4, seed).sized(RandomSizes.tiny(seed));
            load(400);
            Dataflow transition = transition(30);
            int loansBefore = 0;
            for (int epoch = 0; !rig.epoch(transition, List.of(), 40).filled(); epoch++) {
                assertThat(epoch).isLessThan(1_000);
                boolean isLast = rig.status().running().stream().anyMatch(each -> each.store() == FORK + 10);
                loansBefore = isLast ? loansBefore : rig.loans();
                if (isLast && random.nextInt(8) == 0) {
                    rig.restart(rig.checkpoint());
                } else {
                    rig.saveOnFollowers();
                }
            }
            loans += rig.loans() - loansBefore;
            rig.finishComputing();
            assertMatchesOracle(rig, transition);
            assertThat(rig.bytesHeld()).isZero();
        }
        assertThat(loans).isPositive();
    }

    @Test
    void theStoresBelowASmallPatchAreNotScannedAndNoEpochTakesInARow() {
        load(5_000);
        long read = rig.rowsRead();

        EpochOutcome outcome = rig.fill(transition(10), Long.MAX_VALUE);

        assertThat(rig.rowsRead() - read)
                .as("the patch's own scan, and little more")
                .isLessThan(rows + 1_000);
        assertThat(outcome.rowsChanged()).isZero();
        assertThat(outcome.rowsWrittenByStore()).containsEntry(FORK + 3, 10L);
        assertThat(outcome.rowsWrittenByStore().values()).allMatch(written -> written < 100);
        assertThat(rig.bytesHeld()).isZero();
        assertMatchesOracle(rig, transition(10));
    }

    @Test
    void forksThatWaitedAreNotOwedTheWritesOfThatTime() {
        load(2_000);
        Dataflow transition = withOrigins(transition(10), PatchBackfillTest::settled);
        rig.write(transition, each(10, rows, id -> row(FACTS, id, random.nextInt(rows / 4), -id)));
        long read = rig.rowsRead();

        EpochOutcome outcome = rig.fill(transition, Long.MAX_VALUE);

        assertThat(rig.rowsRead() - read)
                .as("the patch's own scan of two runs, and little more")
                .isLessThan(3L * rows);
        assertThat(outcome.rowsWrittenByStore().values()).allMatch(written -> written < 100);
        assertMatchesOracle(rig, transition);
    }

    @Test
    void forksWhoseOriginsHaveStoppedCatchUpByThemselves() {
        load(400);
        Dataflow transition = withOrigins(transition(10), origin -> origin.shapeFor(origin.id()));
        rig.write(transition, each(0, rows, id -> row(FACTS, id, random.nextInt(rows / 4), -id)));

        rig.fill(transition, Long.MAX_VALUE);

        var stores = new ArrayList<>(transition.stores());
        stores.removeIf(
                store -> store instanceof Store.Derived own && own.inputs().isEmpty());
        assertMatchesOracle(rig, new Dataflow(stores));
    }

    private Dataflow withOrigins(Dataflow transition, java.util.function.Function<Store.Derived, Store> change) {
        return new Dataflow(transition.stores().stream()
                .map(store -> store instanceof Store.Derived origin && derived.contains(origin)
                        ? change.apply(origin)
                        : store)
                .toList());
    }

    /** As after a swap. */
    private static Store settled(Store.Derived store) {
        StoreInput input = store.inputs().getFirst();
        return Stores.like(
                store,
                store.id(),
                List.of(new StoreInput(input.flow(), input.accumulators(), OptionalInt.empty())),
                Optional.empty());
    }

    private void load(int count) {
        rows = count;
        rig.write(dataflow(FACTS, OTHERS), each(0, rows, id -> row(FACTS, id, random.nextInt(rows / 4), id)));
        rig.write(dataflow(FACTS, OTHERS), each(0, rows / 5, id -> row(OTHERS, id, id % 7, id)));
        rig.fill(new Dataflow(live()), Long.MAX_VALUE);
        rig.restart(rig.checkpoint());
    }

    private List<RowChange> writes() {
        return each(0, 2, _ -> {
            Store.Table table = random.nextBoolean() ? FACTS : OTHERS;
            long id = random.nextInt(table.equals(FACTS) ? rows : rows / 4);
            return random.nextInt(3) == 0
                    ? EngineRig.delete(table, id)
                    : row(table, id, random.nextInt(rows / 4), random.nextInt(100));
        });
    }

    private List<Store> live() {
        return Stream.<Store>concat(Stream.of(FACTS, OTHERS), derived.stream()).toList();
    }

    /** The fork of the index loses the rows whose ids are less than {@code patched}. */
    private Dataflow transition(int patched) {
        var stores = new ArrayList<>(live());
        for (Store.Derived origin : derived) {
            StoreInput input = origin.inputs().getFirst();
            Flow all = input.flow().over(PatchBackfillTest::forkOf);
            var inputs = new ArrayList<>(List.of(new StoreInput(all, input.accumulators(), OptionalInt.empty())));
            if (origin.equals(INDEX)) {
                var some = new Flow(
                        all.source(),
                        Calls.of(Function.LESS, column(0), constant(patched)),
                        all.columns(),
                        constant(-1));
                inputs.add(new StoreInput(some, List.of(), OptionalInt.of(5000)));
            }
            stores.add(Stores.like(origin, forkOf(origin.id()), inputs, Optional.of(origin.id())));
        }
        return new Dataflow(stores);
    }

    private static StoreId forkOf(StoreId store) {
        return store.number() < INDEX.id().number() ? store : new StoreId(FORK + store.number());
    }
}
