package dev.shunt.engine.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ShardChangelogTest {
    private final Store.Output output = new Store.Output(
            new StoreId(1), "v", List.of(new Field("n", Type.BIGINT)), 3_600_000, Optional.empty(), List.of());
    private final MemoryState state = new MemoryState();
    private long point;

    @Test
    void itsIdOutlivesFailoversButNoVouch() {
        long vouch = 1_800_000_000_000L;
        long first = idAfterAStampIn(1);
        assertThat(idAfterAStampIn(40)).isEqualTo(first);

        long second = idAfterAStampIn(vouch);
        assertThat(second).isNotEqualTo(first).isEqualTo(idAfterAStampIn(vouch + 40));
        assertThat(idAfterAStampIn(vouch + 20_000)).isNotIn(first, second);
    }

    @Test
    void twoThatBeginTogetherHaveDifferentIds() {
        Store.Output other = output.with(new StoreId(2), List.of());
        var stamp =
                new Stamp(new ChangePosition(1, 1), new CheckpointId(1, 1), 1_000, List.of(output.id(), other.id()));

        assertThat(List.of(output, other))
                .map(each -> {
                    new ShardChangelog(state, each).stamp(stamp, state, WorkContext.ofQuery(_ -> {}));
                    return new ShardChangelog(state, each)
                            .head()
                            .orElseThrow()
                            .bounds()
                            .id();
                })
                .doesNotHaveDuplicates();
    }

    @Test
    void changesAgeByTheTimeThatGenerationsHaveRunWhateverTheWallClocksSay() {
        long minute = 60_000;
        long day = 1_440 * minute;
        ChangePosition start = oldestAfterAStamp(1, day, Optional.of(0L));
        change();

        assertThat(oldestAfterAStamp(1, 0, Optional.of(100 * minute))).isEqualTo(start);
        assertThat(oldestAfterAStamp(1, day, Optional.of(130 * minute))).isEqualTo(start);
        assertThat(oldestAfterAStamp(2, 2 * day, Optional.of(20 * minute))).isEqualTo(start);
        assertThat(oldestAfterAStamp(5, 3 * day, Optional.of(10 * minute))).isEqualTo(start);
        assertThat(oldestAfterAStamp(5, 0, Optional.of(10 * minute + 1))).isGreaterThan(start);
    }

    @Test
    void changesFromBeforeLevelFiveAreKeptForOneMorePeriod() {
        long today = 1_800_000_000_000L;
        ChangePosition start = oldestAfterAStamp(1, today, Optional.empty());
        change();

        assertThat(oldestAfterAStamp(1, today, Optional.empty())).isEqualTo(start);
        assertThat(oldestAfterAStamp(1, today, Optional.of(5_000_000L))).isEqualTo(start);
        assertThat(oldestAfterAStamp(1, today, Optional.of(8_600_000L))).isEqualTo(start);
        assertThat(oldestAfterAStamp(1, today, Optional.of(8_600_001L))).isGreaterThan(start);
    }

    @Test
    void aScanCountsTheLongRowThatItHasGiven() {
        oldestAfterAStamp(1, 0, Optional.of(0L));
        change(Vectors.of(new Object[] {"x".repeat(1 << 20)}, 1));
        oldestAfterAStamp(1, 0, Optional.of(1L));
        var lent = new AtomicLong();

        try (var scan = new ChangelogScan(
                new ShardChangelog(state, output),
                new ShardId(0),
                Optional.empty(),
                WorkContext.ofQuery(lent::addAndGet))) {
            assertThat(scan.next()).isNotNull();
            assertThat(lent).hasValueGreaterThan(1_000_000);
        }
        assertThat(lent).hasValue(0);
    }

    private void change() {
        change(new Vector.Longs(LongForm.INTEGER, new long[] {7}, null));
    }

    private void change(Vector value) {
        var operator = new OutputOperator(output);
        BatchShape shape = OutputOperator.shapeOf(1);
        var row = new WeightedBatch(new Vector[] {value}, new long[] {1}, 1);
        Run run = Run.onHeap(shape, List.of(row), WorkContext.ofQuery(_ -> {}));
        state.put(
                Space.of(output.id()),
                Map.of(operator.pendingPart(), Trace.empty(shape).attach(run)));
    }

    private ChangePosition oldestAfterAStamp(long generation, long wallMillis, Optional<Long> generationMillis) {
        point++;
        var stamp = new Stamp(
                new ChangePosition(1, point),
                new CheckpointId(generation, point),
                wallMillis,
                List.of(output.id()),
                Map.of(),
                Optional.of(true),
                generationMillis);
        new ShardChangelog(state, output).stamp(stamp, state, WorkContext.ofQuery(_ -> {}));
        return new ShardChangelog(state, output).head().orElseThrow().bounds().oldest();
    }

    private long idAfterAStampIn(long generation) {
        point++;
        var stamp = new Stamp(
                new ChangePosition(1, point), new CheckpointId(generation, point), 1_000 * point, List.of(output.id()));
        new ShardChangelog(state, output).stamp(stamp, state, WorkContext.ofQuery(_ -> {}));
        return new ShardChangelog(state, output).head().orElseThrow().bounds().id();
    }
}
