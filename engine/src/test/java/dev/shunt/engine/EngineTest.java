package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.OTHERS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.byGroup;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.index;
import static dev.shunt.engine.Flows.joined;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.rows;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.engine.program.CompiledFlow;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.ProgramCompiler;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EngineTest {
    private static final Store.Index FIRST = byGroup(3, FACTS);
    private static final Store.Groups SECOND = sums(4, stored(FIRST), column(1), column(2));
    private static final Dataflow CHAIN = dataflow(FACTS, FIRST, SECOND, sums(5, stored(SECOND), column(1), column(2)));

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<byte[]> sent = new ArrayList<>();

    /** One of two nodes that lead a shard each. Its messages go to {@link #sent}. */
    private Engine node(int number, ShardState state) {
        return new Engine(
                new NodeId(number),
                List.of(new NodeId(0), new NodeId(1)),
                Map.of(new ShardId(number), state),
                (_, message) -> sent.add(message),
                tasks::add,
                new BuildResources(tasks::add, 1, 1 << 20));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Test
    void anIdleEpochTakesOneRoundWhichMayArriveBeforeItStarts() {
        Engine early = node(0, new MemoryState());
        Engine late = node(1, new MemoryState());
        CompletableFuture<EpochOutcome> earlyOutcome = early.run(1, CHAIN, Map.of(), BuildOrder.NONE, WorkLimit.NONE);
        runTasks();
        late.receive(new NodeId(0), sent.getFirst());

        CompletableFuture<EpochOutcome> lateOutcome = late.run(1, CHAIN, Map.of(), BuildOrder.NONE, WorkLimit.NONE);
        runTasks();
        assertThat(lateOutcome).isCompleted();
        assertThat(earlyOutcome).isNotDone();

        early.receive(new NodeId(1), sent.getLast());
        runTasks();
        assertThat(earlyOutcome).isCompleted();
        assertThat(sent).hasSize(2);
    }

    @Test
    void onceClosedItLeavesTheStateAlone() {
        MemoryState state = new MemoryState();
        Engine engine = node(0, state);
        CompletableFuture<EpochOutcome> outcome = engine.run(1, CHAIN, Map.of(), BuildOrder.NONE, WorkLimit.NONE);
        tasks.remove().run();

        assertThat(engine.close()).isCompleted();
        runTasks();

        assertThat(state.heldSpaces()).isEmpty();
        assertThatThrownBy(outcome::join).isInstanceOf(CancellationException.class);
    }

    @Test
    void closingWaitsForARunningTask() {
        Tasks gate = new Tasks(Runnable::run);

        assertThat(gate.submit(() -> gate.close().isDone())).isCompletedWithValue(false);
        assertThat(gate.close()).isCompleted();
    }

    @Test
    void theLastChangeOfAKeyWinsAndUnknownTablesAreIgnored() {
        EngineRig rig = EngineRig.inMemory(2, 2, 1);
        rig.fill(CHAIN, 1);

        rig.write(
                CHAIN,
                List.of(
                        row(FACTS, 1, 1, 1),
                        EngineRig.delete(FACTS, 2L),
                        row(OTHERS, 3, 3, 3),
                        row(FACTS, 2, 2, 2),
                        EngineRig.delete(FACTS, 1L)));

        assertThat(rows(rig, FIRST)).containsExactly(List.of(2L, 2L, 2L));
    }

    @Test
    void aNodeWithoutShardsHoldsNobodyUp() {
        EngineRig rig = EngineRig.inMemory(3, 2, 1);
        rig.write(CHAIN, each(0, 50, id -> row(FACTS, id, id % 5, id)));

        rig.fill(CHAIN, 10);

        assertMatchesOracle(rig, CHAIN);
    }

    @Test
    void aShipmentOfManyPartsArrivesWholeInAnyOrder() {
        // Equal texts would be packed as one.
        Expression padding =
                Calls.of(Function.REPEAT, new Expression.Constant("x", Type.TEXT), new Expression.Column(2, Type.INT));
        Dataflow wide =
                dataflow(FACTS, index(3, flow(stored(FACTS), List.of(column(1), column(0), column(2), padding))));
        EngineRig rig = EngineRig.inMemory(2, 4, 1);
        rig.fill(wide, 1);

        rig.write(wide, each(0, 8000, id -> row(FACTS, id, id + 1, id)));

        assertMatchesOracle(rig, wide);
    }

    @Test
    void changesThatOutgrowTheirMemorySpillAndAreStillJoinedWhole() {
        Dataflow joins =
                dataflow(FACTS, OTHERS, FIRST, sums(4, joined(JoinKind.LEFT, FIRST, OTHERS), column(0), column(1)));
        EngineRig rig = EngineRig.inMemory(2, 2, 1).within(NodeLimit.of(1 << 20, ThreadMeter.NONE));
        rig.fill(joins, 1);
        rig.write(joins, each(0, 10, id -> row(OTHERS, id, id, id)));
        rig.write(joins, each(0, 40_000, id -> row(FACTS, id, id % 20, id)));
        long read = rig.rowsRead();

        rig.write(joins, each(0, 40_000, id -> row(FACTS, id, id % 19, -id)));

        assertThat(rig.rowsRead() - read)
                .as("the writes, the old rows, and the changes from their runs")
                .isGreaterThan(4 * 40_000);
        assertThat(rig.bytesHeld()).isZero();
        assertMatchesOracle(rig, joins);
    }

    @Test
    void anEditCompilesOnlyWhatItTouches() {
        var compiler = new ProgramCompiler(2, Sizes.STANDARD);
        Program before = compiler.compile(dataflow(FACTS, FIRST, SECOND));

        Program after =
                compiler.compile(dataflow(FACTS, byGroup(3, FACTS), sums(4, stored(FIRST), column(2), column(1))));

        assertThat(after.node(FIRST.id()).operator())
                .isSameAs(before.node(FIRST.id()).operator());
        assertThat(flowFrom(after, 0)).isSameAs(flowFrom(before, 0));
        assertThat(flowFrom(after, 1)).isNotSameAs(flowFrom(before, 1));
    }

    private static CompiledFlow flowFrom(Program program, int level) {
        return program.levels()
                .get(level)
                .sources()
                .getFirst()
                .inputs()
                .getFirst()
                .flow();
    }

    @Test
    void realThreadsGiveTheSameRows() {
        try (ExecutorService pool = Executors.newFixedThreadPool(4);
                EngineRig rig = EngineRig.pooled(
                        3, Stream.generate(MemoryState::new).limit(7).toList(), pool)) {
            for (long epoch = 0; epoch < 300; epoch++) {
                long round = epoch;
                rig.epoch(CHAIN, each(epoch, epoch + 40, id -> row(FACTS, id, (id + round) % 11, round)), 2);
            }
            rig.fill(CHAIN, 1000);
            assertMatchesOracle(rig, CHAIN);
        }
    }

    @Test
    void aCheckReportsAFailingRowUntilItIsMendedAlsoAfterARestart() {
        Expression failure = Calls.of(Function.FAILURE_OF, Calls.of(Function.DIVIDE, column(1), column(2)));
        Expression fails = Expressions.not(Calls.of(Function.IS_NULL, failure));
        Flow failing = new Flow(stored(FACTS), fails, List.of(failure, column(0), column(2)), Expression.ONE);
        Store check = new Store.Check(
                new StoreId(3), List.of(new StoreInput(failing, List.of(), OptionalInt.empty())), Optional.empty());
        Dataflow checked = dataflow(FACTS, check);
        RowFailure expected = new RowFailure(check.id(), SqlState.DIVISION_BY_ZERO, "division by zero", "(8, 0)");
        EngineRig rig = EngineRig.inMemory(2, 3, 1);

        assertThat(rig.write(checked, List.of(row(FACTS, 8, 1, 0), row(FACTS, 9, 1, 1)))
                        .failures())
                .containsExactly(expected);
        rig.restart(rig.checkpoint());
        assertThat(rig.write(checked, List.of()).failures()).containsExactly(expected);
        assertThat(rig.write(checked, List.of(row(FACTS, 8, 1, 2))).failures()).isEmpty();
    }
}
