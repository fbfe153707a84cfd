package dev.shunt.health;

import java.time.Duration;
import java.util.Optional;

/** Turns running totals into moving averages. */
final class CapacityGauge {
    /** Neighbours come in bursts of seconds, and stay for minutes. */
    private static final Duration HALF_LIFE = Duration.ofSeconds(20);

    /** Also how many it takes before there is a figure. By then the arithmetic has been compiled. */
    private static final int SAMPLES_OF_ARITHMETIC = 10;

    private record Sample(Duration at, ProcessorTimes times) {}

    private final MovingMedian arithmeticNanos = new MovingMedian(SAMPLES_OF_ARITHMETIC);
    private Optional<Sample> last = Optional.empty();
    private long samples;

    // In nanoseconds, of which the older count for less.
    private double elapsed;
    private double busy;
    private double own;
    private double stolen;

    synchronized void add(ProcessorTimes times, Duration now) {
        last.filter(before -> before.times.cores().equals(times.cores())).ifPresent(before -> {
            double kept = Math.pow(0.5, nanosBetween(before.at, now) / HALF_LIFE.toNanos());
            elapsed = kept * elapsed
                    + nanosBetween(before.at, now) * times.cores().count();
            busy = kept * busy + nanosBetween(before.times.busy(), times.busy());
            own = kept * own + nanosBetween(before.times.own(), times.own());
            stolen = kept * stolen + nanosBetween(before.times.stolen(), times.stolen());
            arithmeticNanos.add(times.arithmetic().toNanos());
            samples++;
        });
        last = Optional.of(new Sample(now, times));
    }

    /** Empty at first, and in a sandbox whose totals stand still. */
    synchronized Optional<Capacity> read() {
        return last.filter(_ -> samples >= SAMPLES_OF_ARITHMETIC && busy > 0 && arithmeticNanos.median() > 0)
                .map(latest -> new Capacity(
                        latest.times.cores(),
                        1e9 / arithmeticNanos.median(),
                        stolen / (stolen + busy),
                        busy / elapsed,
                        own / elapsed));
    }

    private static double nanosBetween(Duration before, Duration after) {
        return Math.max(0, after.minus(before).toNanos());
    }
}
