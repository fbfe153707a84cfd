package dev.shunt.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class MergePacingTest {
    private static final long MILLISECOND = 1_000_000;

    private long now;
    private boolean late;
    private final MergePacing pacing = new MergePacing(() -> late, () -> now, nanos -> now += nanos);
    private final Queue<Runnable> running = new ArrayDeque<>();
    private final Executor backfills = pacing.ofBackfills(running::add);
    private final WorkMonitor merge = pacing.newMonitor();

    @Test
    void aMergeGetsAnEighthOfItsTimeUntilABackfillIsSavedAndAllOfItAfterwards() {
        backfills.execute(() -> {});
        assertThat(millisecondsFor(100)).isEqualTo(800);

        Runnable tooEarly = pacing.cutting();
        running.remove().run();
        tooEarly.run();
        Runnable recorded = pacing.cutting();
        assertThat(millisecondsFor(100)).isEqualTo(800);

        recorded.run();
        assertThat(millisecondsFor(100)).isEqualTo(100);
    }

    @Test
    void itGetsAThirdWhileEpochsAreLate() {
        late = true;

        assertThat(millisecondsFor(100)).isEqualTo(300);
    }

    private long millisecondsFor(int ofWork) {
        long start = now;
        for (int step = 0; step < ofWork; step++) {
            now += MILLISECOND;
            merge.check();
        }
        return (now - start) / MILLISECOND;
    }
}
