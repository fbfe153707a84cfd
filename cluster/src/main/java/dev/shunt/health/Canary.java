package dev.shunt.health;

import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Times one task again and again, one run at a time. A run that fails is timed like any other. */
final class Canary {
    private final EventLoop loop;
    private final Supplier<CompletableFuture<?>> task;
    private Optional<Duration> runningSince = Optional.empty();
    private Duration lastTook = Duration.ZERO;

    Canary(EventLoop loop, Supplier<CompletableFuture<?>> task) {
        this.loop = loop;
        this.task = task;
    }

    /** How long the last run took, or the present one has taken so far if that is longer. So one that hangs shows. */
    synchronized Duration latency() {
        return runningSince
                .map(loop::since)
                .filter(age -> age.compareTo(lastTook) > 0)
                .orElse(lastTook);
    }

    synchronized void runUnlessRunning() {
        if (runningSince.isEmpty()) {
            runningSince = Optional.of(loop.now());
            loop.await(task.get(), _ -> ended(), _ -> ended());
        }
    }

    private synchronized void ended() {
        lastTook = loop.since(runningSince.orElseThrow());
        runningSince = Optional.empty();
    }
}
