package dev.shunt.database;

/** A place in a changelog: the view under one version of the graph, over the writes up to one commit point. Neither ever goes back. */
public record ChangePosition(long version, long point) implements Comparable<ChangePosition> {
    @Override
    public int compareTo(ChangePosition other) {
        return point == other.point ? Long.compare(version, other.version) : Long.compare(point, other.point);
    }

    public boolean covers(ChangePosition other) {
        return point >= other.point && version >= other.version;
    }

    /** The least that is greater. */
    public ChangePosition next() {
        return new ChangePosition(version + 1, point);
    }

    @Override
    public String toString() {
        return version + "/" + point;
    }
}
