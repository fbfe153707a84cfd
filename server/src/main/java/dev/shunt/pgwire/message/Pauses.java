package dev.shunt.pgwire.message;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Counts the times that this whole process has stood still, as under SIGSTOP or in a long collection. */
final class Pauses {
    private static final Duration SHORTEST = Duration.ofMillis(500);
    private static final Duration BEAT = Duration.ofMillis(100);

    private static long ranAtNanos = System.nanoTime();
    private static long count;

    static {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("pauses").factory())
                .scheduleWithFixedDelay(Pauses::beat, 0, BEAT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private Pauses() {}

    /** It has the pause that has just ended, whichever thread wakes first. */
    static synchronized long count() {
        beat();
        return count;
    }

    private static synchronized void beat() {
        long now = System.nanoTime();
        if (now - ranAtNanos > SHORTEST.toNanos()) {
            count++;
        }
        ranAtNanos = now;
    }
}
