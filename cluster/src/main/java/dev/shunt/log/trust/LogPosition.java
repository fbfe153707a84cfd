package dev.shunt.log.trust;

import java.util.Comparator;

/** A log's last entry. Greater is more up to date, as Raft defines it. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, -1);
    private static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

    @Override
    public int compareTo(LogPosition other) {
        return ORDER.compare(this, other);
    }

    public boolean reaches(LogPosition other) {
        return compareTo(other) >= 0;
    }
}
