package dev.shunt.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.changelog.ChangelogScan;
import dev.shunt.engine.changelog.MergedChanges;
import dev.shunt.engine.changelog.ShardChangelog;
import dev.shunt.engine.changelog.Stamp;
import dev.shunt.engine.program.ProgramCompiler;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpaceReconcilerTest {
    private static final List<Field> FIELDS = List.of(new Field("n", Type.BIGINT));

    private final MemoryState state = new MemoryState();
    private final Store.Output old = new Store.Output(new StoreId(1), "v", FIELDS, 1_000, Optional.empty(), List.of());
    private final Store.Output next =
            new Store.Output(new StoreId(2), "v", FIELDS, 1_000, Optional.of(old.id()), List.of());

    /** Only the new definition reads the loaded table. Each row is named for when it came. */
    @Test
    void anOutputThatGoesLiveInALoadGetsAllElseFromAPredecessorThatNeededNoTwin() {
        Store.Output twin = next.twin(new StoreId(StoreId.FIRST_TWIN), Optional.empty(), List.of());
        long beforeTheLoad = 1;
        long ofTheLoad = 2;
        long besideIt = 3;
        long inTheOldView = 4;
        reconcile(old, next);
        feed(next, beforeTheLoad);
        reconcile(old, next, twin);
        feed(next, ofTheLoad);
        feed(next, besideIt);
        feed(twin, besideIt);
        feed(old, inTheOldView);

        reconcile(next, twin);
        new ShardChangelog(state, next).stampFrom(twin.id(), stampAt(1), state, work());
        assertThat(stampedRows()).containsExactly(beforeTheLoad, besideIt, inTheOldView);

        reconcile(next);
        new ShardChangelog(state, next).stamp(stampAt(2), state, work());
        assertThat(stampedRows()).containsExactly(beforeTheLoad, ofTheLoad, besideIt, inTheOldView);
    }

    private void reconcile(Store... stores) {
        SpaceReconciler.reconcile(state, new ProgramCompiler(1, Sizes.STANDARD).compile(new Dataflow(List.of(stores))));
    }

    private void feed(Store.Output output, long value) {
        var operator = new OutputOperator(output);
        var row = new WeightedBatch(
                new Vector[] {new Vector.Longs(LongForm.INTEGER, new long[] {value}, null)}, new long[] {1}, 1);
        var traces = new HashMap<>(state.traces(Space.of(output.id())));
        traces.put(
                operator.pendingPart(),
                operator.trace(traces, operator.pendingPart())
                        .attach(Run.onHeap(OutputOperator.shapeOf(1), List.of(row), work())));
        state.put(Space.of(output.id()), traces);
    }

    private List<Long> stampedRows() {
        try (var rows = new MergedChanges(List.of(
                new ChangelogScan(new ShardChangelog(state, next), new ShardId(0), Optional.empty(), work())))) {
            return Stream.generate(rows::nextDelta)
                    .takeWhile(Objects::nonNull)
                    .map(change -> change.weight() * (Long) change.row()[0])
                    .toList();
        }
    }

    private Stamp stampAt(long point) {
        return new Stamp(new ChangePosition(2, point), new CheckpointId(1, point), 0, List.of(next.id()));
    }

    private static WorkContext work() {
        return WorkContext.ofQuery(_ -> {});
    }
}
