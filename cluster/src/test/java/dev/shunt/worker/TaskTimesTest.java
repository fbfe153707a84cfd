package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TaskTimesTest {
    private final AtomicLong clock = new AtomicLong();
    private final AtomicLong processor = new AtomicLong();
    private final TaskTimes times = new TaskTimes(clock::get, _ -> processor.get());
    private final Executor tasks = times.counting(Runnable::run);

    @Test
    void theTimeBetweenTasksIsNoWorkAndAWaitForACoreNoProcessorTime() {
        tasks.execute(() -> spend(100, 50));
        clock.addAndGet(5_000);
        tasks.execute(() -> spend(300, 50));

        assertThat(times.read(EpochId.NONE)).isEqualTo(new EpochWork(EpochId.NONE, 400, 100));
    }

    @Test
    void tasksSideBySideCountOnceAndAlreadyWhileTheyRun() {
        tasks.execute(() -> spend(700, 700));
        times.reset();

        tasks.execute(() -> tasks.execute(() -> {
            spend(100, 100);
            assertThat(times.read(EpochId.NONE)).isEqualTo(new EpochWork(EpochId.NONE, 100, 100));
        }));

        assertThat(times.read(EpochId.NONE).busyNanos()).isEqualTo(100);
    }

    @Test
    void aTaskThatIsStuckOnTheDiskDoesNotPassForComputing() {
        tasks.execute(() -> spend(100, 100));

        tasks.execute(() -> {
            spend(3_900, 0);
            assertThat(times.read(EpochId.NONE)).isEqualTo(new EpochWork(EpochId.NONE, 4_000, 100));
        });
    }

    private void spend(long nanos, long onAProcessor) {
        clock.addAndGet(nanos);
        processor.addAndGet(onAProcessor);
    }
}
