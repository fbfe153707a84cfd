package dev.shunt.engine.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    void afterAJumpOfTheTimeNothingExpiresUntilItsPeriodHasTrulyPassed() {
        assertThat(aDayLater(Optional.empty()).expires(0, output.keptMillis())).isTrue();
        assertThat(aDayLater(Optional.of(3_000L)).expires(0, output.keptMillis()))
                .isFalse();
        assertThat(aDayLater(Optional.of(3_600_001L)).expires(0, output.keptMillis()))
                .isTrue();
    }

    private Stamp aDayLater(Optional<Long> millisSinceJump) {
        return new Stamp(
                new ChangePosition(1, 1),
                new CheckpointId(1, 1),
                86_400_000,
                List.of(output.id()),
                Map.of(),
                Optional.of(true),
                millisSinceJump);
    }

    private long idAfterAStampIn(long generation) {
        point++;
        var stamp = new Stamp(
                new ChangePosition(1, point), new CheckpointId(generation, point), 1_000 * point, List.of(output.id()));
        new ShardChangelog(state, output).stamp(stamp, state, WorkContext.ofQuery(_ -> {}));
        return new ShardChangelog(state, output).head().orElseThrow().bounds().id();
    }
}
