package dev.shunt.health;

import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Times one task again and again, one run at a time. A run that fails is timed like any other. */
final class Canary {
    private final EventLoop loop;
    private final Supplier<CompletableFuture<?>> task;
    private final Supplier<Duration> excused;
    private Optional<Duration> runningSince = Optional.empty();
    private Duration excusedBefore = Duration.ZERO;
    private Duration lastTook = Duration.ZERO;
    private Duration lastExcused = Duration.ZERO;
    private boolean counts = true;

    Canary(EventLoop loop, Supplier<CompletableFuture<?>> task) {
        this(loop, task, () -> Duration.ZERO);
    }

    /** {@code excused} is a running total of some of the time in which no task could run. */
    Canary(EventLoop loop, Supplier<CompletableFuture<?>> task, Supplier<Duration> excused) {
        this.loop = loop;
        this.task = task;
        this.excused = excused;
    }

    /** How long the last run took, or the present one has taken so far if that is longer. So one that hangs shows. */
    synchronized Duration latency() {
        return countingSince()
                .map(loop::since)
                .filter(age -> age.compareTo(lastTook) > 0)
                .orElse(lastTook);
    }

    synchronized Duration latencyLessExcused() {
        Duration soFar = countingSince()
                .map(since -> loop.since(since).minus(excused.get().minus(excusedBefore)))
                .orElse(Duration.ZERO);
        return Collections.max(List.of(soFar, lastTook.minus(lastExcused), Duration.ZERO));
    }

    synchronized void runUnlessRunning() {
        if (runningSince.isEmpty()) {
            runningSince = Optional.of(loop.now());
            excusedBefore = excused.get();
            loop.await(task.get(), _ -> ended(), _ -> ended());
        }
    }

    /** The last run does not count, nor does the next to end. */
    synchronized void disregard() {
        lastTook = Duration.ZERO;
        lastExcused = Duration.ZERO;
        counts = false;
    }

    private Optional<Duration> countingSince() {
        return runningSince.filter(_ -> counts);
    }

    private synchronized void ended() {
        if (counts) {
            lastTook = loop.since(runningSince.orElseThrow());
            lastExcused = excused.get().minus(excusedBefore);
        }
        counts = true;
        runningSince = Optional.empty();
    }
}
