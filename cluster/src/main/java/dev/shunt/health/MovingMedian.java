package dev.shunt.health;

import java.util.Arrays;

/** The median of the last samples, which of two is the higher. It starts as if all had been zero. */
final class MovingMedian {
    private final long[] samples;
    private int next;

    MovingMedian(int count) {
        samples = new long[count];
    }

    void add(long sample) {
        samples[next] = sample;
        next = (next + 1) % samples.length;
    }

    long median() {
        return ranked(samples.length / 2);
    }

    long lowerQuartile() {
        return ranked(samples.length / 4);
    }

    private long ranked(int place) {
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return sorted[place];
    }
}
