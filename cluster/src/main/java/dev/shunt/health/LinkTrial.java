package dev.shunt.health;

import dev.shunt.loop.BackOff;
import dev.shunt.loop.EventLoop;
import java.time.Duration;

/**
 * Times a large round trip, to show what a link can carry. Traffic alone cannot tell one thin link, which sets everybody's pace, from a
 * network in which all are thin. Trials begin with the first traffic, and rest while the link has lately shown that it is not thin.
 */
final class LinkTrial {
    private static final int BYTES = 256 << 10;
    private static final BackOff RESTS = new BackOff(Duration.ofMillis(250), Duration.ofMinutes(1));

    private final EventLoop loop;
    private final Echoes echoes;
    private final RecentPeak peak;
    private Duration rest = RESTS.first();
    private boolean hasBegun;

    LinkTrial(EventLoop loop, Echoes echoes, RecentPeak peak) {
        this.peak = peak;
        this.loop = loop;
        this.echoes = echoes;
    }

    void beginOnce() {
        if (!hasBegun) {
            hasBegun = true;
            loop.execute(() -> run(0));
        }
    }

    private void run(int round) {
        if (peak.keeps(Throughput.AMPLE_BYTES_PER_SECOND)) {
            runAgain(round);
            return;
        }
        Duration start = loop.now();
        loop.await(
                echoes.askOne(round, BYTES),
                _ -> {
                    long rate = 2_000_000_000L
                            * BYTES
                            / Math.max(1, loop.since(start).toNanos());
                    peak.add(Math.min(rate, Throughput.AMPLE_BYTES_PER_SECOND), loop.now());
                    runAgain(round);
                },
                _ -> runAgain(round));
    }

    private void runAgain(int round) {
        loop.schedule(rest, () -> run(round + 1));
        rest = RESTS.after(rest);
    }
}
