package dev.shunt.engine.exchange;

import java.util.Comparator;

/** The exchange ahead of one level of one epoch. */
public record Round(long epoch, int level) implements Comparable<Round> {
    private static final Comparator<Round> ORDER =
            Comparator.comparingLong(Round::epoch).thenComparingInt(Round::level);

    @Override
    public int compareTo(Round other) {
        return ORDER.compare(this, other);
    }
}
