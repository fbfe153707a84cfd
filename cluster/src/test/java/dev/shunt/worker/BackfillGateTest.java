package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.world.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackfillGateTest {
    private final World world = new World(1);
    private final BackfillGate gate = new BackfillGate(world::after, Runnable::run);
    private final CompletableFuture<Void> epoch = new CompletableFuture<>();

    @Test
    void stepsWaitOnlyWhileAnEpochIsOverdue() {
        gate.watch(epoch);
        world.runFor(BackfillGate.OVERDUE_AFTER.dividedBy(2));
        assertThat(step()).isDone();

        world.runFor(BackfillGate.OVERDUE_AFTER);
        CompletableFuture<Void> step = step();
        assertThat(step).isNotDone();

        epoch.cancel(false);
        assertThat(step).isDone();
    }

    @Test
    void anEpochThatNeverEndsDoesNotStopThem() {
        gate.watch(epoch);
        world.runFor(BackfillGate.OVERDUE_AFTER.plusMillis(1));
        CompletableFuture<Void> step = step();

        world.runFor(BackfillGate.LONGEST_PAUSE);

        assertThat(step).isDone();
    }

    private CompletableFuture<Void> step() {
        return CompletableFuture.runAsync(() -> {}, gate);
    }
}
