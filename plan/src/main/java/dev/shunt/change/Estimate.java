package dev.shunt.change;

import java.util.List;
import java.util.Optional;

/**
 * What a migration is expected to take.
 *
 * @param upperSeconds a bound that allows for a wrong guess and one failover; beyond it the migration is late
 * @param diskBytes the bound on extra disk on the fullest node, as {@code memoryBytes} is on memory
 * @param tables each view that has work done on its account
 */
public record Estimate(
        double seconds,
        double upperSeconds,
        long rowsRead,
        long rowsWritten,
        long diskBytes,
        long memoryBytes,
        Upkeep upkeep,
        Basis basis,
        List<Table> tables) {
    /** For a change that touches no row. It is one record in the log, so a failover leaves nothing to do again. */
    public static final Estimate OF_METADATA = new Estimate(0.1, 5, 0, 0, 0, 0, Upkeep.NONE, Basis.NONE, List.of());

    public static final Estimate OF_NOTHING = new Estimate(0, 0, 0, 0, 0, 0, Upkeep.NONE, Basis.NONE, List.of());

    public Estimate withBounds(double mostSeconds, long mostDiskBytes, long mostMemoryBytes) {
        return new Estimate(
                seconds, mostSeconds, rowsRead, rowsWritten, mostDiskBytes, mostMemoryBytes, upkeep, basis, tables);
    }

    /**
     * One view's part of the work and of the bounds, without what every migration takes.
     *
     * @param load the part of the cluster that it takes to keep its new state fresh
     * @param changelogRows the rows of its new version, if its changelog is filled from those
     */
    public record Table(
            String name,
            long rowsRead,
            long rowsWritten,
            double seconds,
            double upperSeconds,
            long diskBytes,
            long memoryBytes,
            double load,
            long changelogRows) {}

    /**
     * What it takes to keep the graph fresh under the present writes.
     *
     * @param arrivingRowsPerSecond the changes that reach the new state, once those of one key in one epoch are merged
     * @param capacityRowsPerSecond how many of those the migration's share of the cluster could take in
     * @param loadBefore the part of the time that the cluster is busy now, as {@code loadAfter} is for the new graph
     * @param hotRow present if one write could take long
     */
    public record Upkeep(
            long arrivingRowsPerSecond,
            long capacityRowsPerSecond,
            double loadBefore,
            double loadAfter,
            Optional<HotRow> hotRow) {
        public static final Upkeep NONE = new Upkeep(0, 0, 0, 0, Optional.empty());
    }

    /** A row that a new join pairs with so many others that changing it would hold back every view for {@code seconds}. */
    public record HotRow(String view, long partners, double seconds) {}

    /**
     * What the figures were worked out from, so that later estimates can learn from the outcome.
     *
     * @param stepsPerShard the work, in units of reading one row, without timed expressions; 0 if nothing is to be learnt
     * @param share the part of the time that was thought to be free for it
     * @param waitSeconds for epochs of writes, and for cold code to be compiled
     * @param diskBytes as counted for the fullest node, with no allowance
     */
    public record Basis(double stepsPerShard, double share, double waitSeconds, long diskBytes) {
        public static final Basis NONE = new Basis(0, 1, 0, 0);
    }
}
