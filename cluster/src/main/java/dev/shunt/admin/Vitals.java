package dev.shunt.admin;

import java.util.List;

/**
 * What monitoring wants to know. Asking writes nothing to the log, so for the second or so in which a coordinator does
 * not know that it has been replaced, the answer may be out of date.
 *
 * @param serving whether reads can be answered now
 * @param lastMigration the number of the newest one, running or not
 * @param fencedSteps orders and records of deposed coordinators that were refused, over the migrations in the history
 * @param failingChecks how many of the graph's checks hold a row that makes a view fail
 * @param samples one for each second since the time that was asked for, as far back as this coordinator remembers
 */
public record Vitals(
        StatusApi.Status status,
        long atMillis,
        boolean serving,
        long lastMigration,
        long fencedSteps,
        int failingChecks,
        Flow flow,
        List<Disk> disks,
        List<Sample> samples) {
    public record Request(long sinceMillis) {
        public static final Request WITHOUT_SAMPLES = new Request(Long.MAX_VALUE);
    }

    /**
     * How writes move through the cluster.
     *
     * @param committedRows written or deleted, since the cluster began
     * @param backlogBytes the writes that no checkpoint holds yet
     * @param epoch the published one's number in its generation
     * @param epochSeconds what the last few epochs of writes took
     */
    public record Flow(long committedRows, long unpublishedRows, long backlogBytes, long epoch, double epochSeconds) {}

    public record Disk(int node, long freeBytes) {}

    /** {@code lagSeconds} is the worst since the sample before. */
    public record Sample(long atMillis, double lagSeconds, long committedRows) {}
}
