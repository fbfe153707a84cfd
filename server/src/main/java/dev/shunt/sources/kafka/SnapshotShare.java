package dev.shunt.sources.kafka;

/** What one table has had of the last complete snapshot. Debezium marks only its first and last rows, and counts none. */
final class SnapshotShare {
    private long rows;
    private boolean hasFirst;
    private boolean hasLast;
    private boolean isFirstOfAll;
    private boolean hasLastOfAll;

    void add(Change.SnapshotRow row) {
        rows++;
        hasFirst |= row.marker().startsWith("first");
        hasLast |= row.marker().startsWith("last");
        isFirstOfAll |= row.marker().equals("first");
        hasLastOfAll |= row.marker().equals("last");
    }

    boolean hasLast() {
        return hasLast;
    }

    boolean hasLastOfAll() {
        return hasLastOfAll;
    }

    boolean isEmpty() {
        return rows == 0;
    }

    /** Whether it may be whole once the snapshot is over. A table's only row has one mark, and compaction may take the first. */
    boolean mayBeWhole(TopicLanes topic) {
        if (rows <= 1) {
            return rows == 0 || hasLast || isFirstOfAll;
        }
        return hasLast && (hasFirst || topic.cleanup().compacts());
    }

    /** The first row tells nothing of the other partitions, unless the snapshot is too young for retention. */
    boolean hasItsBeginning(TopicLanes topic, long sentMillis) {
        return rows > 0
                && ((hasFirst && topic.all().size() == 1)
                        || ((hasFirst || rows == 1) && topic.cleanup().keeps(sentMillis)));
    }
}
