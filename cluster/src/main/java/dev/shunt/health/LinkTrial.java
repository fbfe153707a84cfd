package dev.shunt.health;

import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Times a large round trip, to show what a link can carry. Traffic alone cannot tell one thin link, which sets everybody's pace, from a
 * network in which all are thin. Trials begin with the first traffic, and end once the link has shown that it is not thin.
 */
final class LinkTrial {
    private static final int BYTES = 256 << 10;
    private static final Duration LONGEST_REST = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final Echoes echoes;
    private Duration rest = Duration.ofMillis(250);
    private boolean hasBegun;
    private volatile long bytesPerSecond;

    LinkTrial(EventLoop loop, Echoes echoes) {
        this.loop = loop;
        this.echoes = echoes;
    }

    long bytesPerSecond() {
        return bytesPerSecond;
    }

    void beginOnce() {
        if (!hasBegun) {
            hasBegun = true;
            loop.execute(() -> run(0));
        }
    }

    private void run(int round) {
        Duration start = loop.now();
        loop.await(
                echoes.askOne(round, BYTES),
                _ -> {
                    long rate = 2_000_000_000L
                            * BYTES
                            / Math.max(1, loop.since(start).toNanos());
                    bytesPerSecond = Math.clamp(rate, bytesPerSecond, Throughput.AMPLE_BYTES_PER_SECOND);
                    runAgain(round);
                },
                _ -> runAgain(round));
    }

    private void runAgain(int round) {
        if (bytesPerSecond < Throughput.AMPLE_BYTES_PER_SECOND) {
            loop.schedule(rest, () -> run(round + 1));
            rest = Collections.min(List.of(rest.multipliedBy(2), LONGEST_REST));
        }
    }
}
