package dev.shunt.database;

/** A position in the one order of all writes. */
public record CommitPoint(long position) implements Comparable<CommitPoint> {
    public static final CommitPoint START = new CommitPoint(0);

    @Override
    public int compareTo(CommitPoint other) {
        return Long.compare(position, other.position);
    }

    public boolean covers(CommitPoint other) {
        return position >= other.position;
    }
}
