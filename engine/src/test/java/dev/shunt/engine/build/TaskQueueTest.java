package dev.shunt.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskQueueTest {
    private static final int THREADS = 4;
    private static final int STEPS = 100;

    private static final class Merge implements BuildTask {
        private int steps;

        @Override
        public List<RunningBackfill> owners() {
            return List.of();
        }

        @Override
        public boolean step() {
            return ++steps < STEPS;
        }

        boolean holdsBuffers() {
            return steps > 0 && steps < STEPS;
        }
    }

    @ParameterizedTest(name = "{0} shards")
    @CsvSource({"4,100", "5,125", "7,175", "33,825"})
    void theLastMergesKeepAllThreadsBusyAndFewHoldBuffers(int shards, int leastRounds) {
        var queue = new TaskQueue(THREADS);
        List<Merge> merges = Stream.generate(Merge::new).limit(shards).toList();
        merges.forEach(queue::addFirst);

        int rounds = 0;
        for (; !queue.isEmpty(); rounds++) {
            var running = new LinkedHashSet<BuildTask>();
            for (int thread = 0; thread < THREADS; thread++) {
                queue.beginNext(running, _ -> false, _ -> {}).ifPresent(running::add);
            }
            running.forEach(task -> queue.stepEnded(task, task.step()));
            assertThat(merges).filteredOn(Merge::holdsBuffers).hasSizeLessThan(2 * THREADS);
        }

        assertThat(rounds).isBetween(leastRounds, leastRounds + 2);
    }
}
