package dev.shunt.operator.ranking;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** One shard's state of one ranking or window, fed directly. */
final class RankingRig {
    private static final Space SPACE = Space.of(new StoreId(1));

    private final MemoryState shard;
    private RankingOperator operator;
    private final BatchInput input;
    private final BiFunction<Batch, long[], WeightedBatch> conversion;
    private final WorkContext work;
    private Map<String, Trace> state = Map.of();

    RankingRig(Store.Ranking store, List<Type> fed, WorkContext work) {
        List<Expression> columns = IntStream.range(0, fed.size())
                .<Expression>mapToObj(column -> new Expression.Column(column, fed.get(column)))
                .toList();
        var flow = new Flow(new Source.Stored(new StoreId(0)), Expression.TRUE, columns, Expression.ONE);
        operator = new RankingOperator(store);
        input = operator.inputs(new StoreInput(flow, List.of(), OptionalInt.empty()))
                .getFirst();
        conversion = input.compile(new VectorCompiler());
        this.work = work;
        shard = new MemoryState(work.sizes());
    }

    /** As when another dataflow comes into force. */
    void reshape(Store.Ranking store) {
        operator = new RankingOperator(store);
        state = operator.adopt(state);
    }

    static Store.Ranking stack(int keyWidth, List<SortKey> order, WindowStack calls) {
        return ranking(keyWidth, RankKind.ROW_NUMBER, order, OptionalLong.empty())
                .sortingInPlace()
                .withStack(calls);
    }

    static Store.Ranking ranking(int keyWidth, RankKind kind, List<SortKey> order, OptionalLong limit) {
        return new Store.Ranking(new StoreId(1), keyWidth, kind, order, limit, List.of(), Optional.empty());
    }

    static Store.Ranking window(int keyWidth, List<SortKey> order, List<WindowCall> calls) {
        return new Store.Ranking(
                new StoreId(1),
                keyWidth,
                RankKind.ROW_NUMBER,
                Optional.of(new WindowCalls(1, calls)),
                order,
                OptionalLong.empty(),
                List.of(),
                Optional.empty());
    }

    Map<String, Trace> additions(WeightedBatch fed) {
        BatchShape shape = input.shape().rows();
        List<WeightedBatch> parts = BatchCursor.of(fed, Vector.USUAL_ROWS).toList().stream()
                .map(batch -> conversion.apply(batch.asBatch(), batch.weights()))
                .toList();
        return parts.isEmpty()
                ? Map.of()
                : Map.of(input.shape().name(), Trace.empty(shape).insert(shape.concatenate(parts), work));
    }

    /** Gives the changes. */
    List<WeightedBatch> apply(Map<String, Trace> additions, BitSet columns) {
        return finish(operator.apply(state, additions, columns, RunStore.HEAP, work));
    }

    /** The same, and the state stays as it is. */
    List<WeightedBatch> difference(Map<String, Trace> additions, BitSet columns) {
        return operator.changes(state, additions, columns, RunStore.HEAP, work).toList();
    }

    void attach(Map<String, Trace> additions) {
        finish(operator.attach(state, additions, RunStore.HEAP, work));
    }

    private List<WeightedBatch> finish(StoreOperator.Update update) {
        List<WeightedBatch> changes = update.toList();
        state = update.after();
        return changes;
    }

    /** Ends an epoch, so that runs are merged, and with a checkpoint go to files. */
    void seal(boolean checkpoint) {
        shard.put(SPACE, state);
        shard.seal().close();
        if (checkpoint) {
            shard.checkpoint();
            shard.seal().close();
        }
        state = shard.traces(SPACE);
    }

    StoreRows rows() {
        return operator.rows(state);
    }

    /** The rows of all traces that have not cancelled. */
    long heldRows() {
        return state.values().stream()
                .flatMap(trace -> trace.scan(PositionRange.ALL, new BitSet(), work).toList().stream())
                .mapToLong(WeightedBatch::size)
                .sum();
    }
}
