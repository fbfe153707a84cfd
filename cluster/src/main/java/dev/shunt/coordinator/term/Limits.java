package dev.shunt.coordinator.term;

/**
 * What a node's memory allows.
 *
 * @param backlogBytes committed writes that may wait for a checkpoint
 * @param epochRows the most written rows in one epoch
 * @param scanRowsPerGrant the most rows that an epoch lets a shard scan for a migration. Only the simulation limits that
 * @param fanOutEntries the most entries that an epoch may change on one node, beyond those that its writes explain
 * @param largeLoadRows a load with so many rows lets other writes in between its slices, however cheap it is thought to be
 * @param loadedRows the most rows of all smaller loads together that may be unpublished, however cheap they are thought to be
 */
public record Limits(
        long backlogBytes,
        long epochRows,
        long scanRowsPerGrant,
        long fanOutEntries,
        long largeLoadRows,
        long loadedRows) {
    /** For the smallest cluster, whose loads together may have only as many rows as one. */
    public Limits(long backlogBytes, long epochRows, long scanRowsPerGrant, long fanOutEntries, long largeLoadRows) {
        this(backlogBytes, epochRows, scanRowsPerGrant, fanOutEntries, largeLoadRows, largeLoadRows);
    }

    /** Scans are not held back. */
    public Limits(long backlogBytes, long epochRows, long fanOutEntries, long largeLoadRows) {
        this(backlogBytes, epochRows, Integer.MAX_VALUE, fanOutEntries, largeLoadRows);
    }

    /** With no limit that any write could reach. */
    public Limits(long backlogBytes, long epochRows, long scanRowsPerGrant) {
        this(backlogBytes, epochRows, scanRowsPerGrant, Integer.MAX_VALUE, Long.MAX_VALUE);
    }

    /** The sizes of loads and their parts follow the limits, so that the simulation meets them with a few rows. */
    public long shareOfALargeLoad(int divisor) {
        return Math.ceilDiv(largeLoadRows, divisor);
    }
}
