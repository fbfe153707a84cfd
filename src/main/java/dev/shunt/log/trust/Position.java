package dev.shunt.log.trust;

import java.util.Comparator;

/** A log's last entry. Greater is more up to date, as Raft defines it. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, -1);
    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }
}
