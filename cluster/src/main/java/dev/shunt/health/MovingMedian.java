package dev.shunt.health;

import java.time.Duration;
import java.util.Arrays;

/** The median of the last samples. It starts as if all had been zero. */
final class MovingMedian {
    private final long[] micros;
    private int next;

    MovingMedian(int samples) {
        micros = new long[samples];
    }

    void add(Duration sample) {
        micros[next] = sample.toNanos() / 1_000;
        next = (next + 1) % micros.length;
    }

    long micros() {
        return ranked(micros.length / 2);
    }

    long lowerQuartileMicros() {
        return ranked(micros.length / 4);
    }

    private long ranked(int place) {
        long[] sorted = micros.clone();
        Arrays.sort(sorted);
        return sorted[place];
    }
}
