package dev.shunt.health;

import java.time.Duration;

/** The highest rate of the last five to ten minutes. A network that has become thinner is not judged by what it carried before that. */
final class RecentPeak {
    private static final Duration PERIOD = Duration.ofMinutes(5);

    private long period;
    private long inThisPeriod;
    private long inTheLast;

    synchronized void add(long rate, Duration now) {
        if (now.dividedBy(PERIOD) != period) {
            period = now.dividedBy(PERIOD);
            inTheLast = inThisPeriod;
            inThisPeriod = 0;
        }
        inThisPeriod = Math.max(inThisPeriod, rate);
    }

    synchronized long get() {
        return Math.max(inThisPeriod, inTheLast);
    }

    /** Whether so much will still be remembered in five minutes. */
    synchronized boolean keeps(long rate) {
        return inThisPeriod >= rate;
    }
}
