package dev.shunt.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExecutorsTest {

    private final BurstPool pool = new BurstPool(2, Urgency.BULK.daemons("burst-"));

    @Test
    void everyBurstRunsSideBySideOnTheSameThreads() {
        var both = new Phaser(2);
        var threads = new ArrayList<Thread>();
        for (int burst = 0; burst < 500; burst++) {
            List<CompletableFuture<Thread>> tasks = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> {
                                both.arriveAndAwaitAdvance();
                                return Thread.currentThread();
                            },
                            pool))
                    .limit(2)
                    .toList();
            tasks.forEach(task -> threads.add(task.join()));
        }

        assertThat(threads.stream().distinct()).hasSize(2);
    }

    @Test
    void tasksBeyondTheLimitWaitWithoutAThread() {
        var threads = new ArrayDeque<Runnable>();
        var limited = new LimitedExecutor(threads::add, 2);
        var done = new ArrayList<Integer>();
        List.of(1, 2, 3, 4).forEach(task -> limited.execute(() -> done.add(task)));
        assertThat(threads).hasSize(2);

        threads.remove().run();
        limited.execute(() -> done.add(5));
        threads.forEach(Runnable::run);

        assertThat(threads).hasSize(2);
        assertThat(done).containsExactly(1, 3, 4, 2, 5);
    }
}
