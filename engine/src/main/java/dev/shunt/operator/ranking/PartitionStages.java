package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Goes through the rows that a pass adds: many whole partitions at a time, or else a large one by itself. */
abstract class PartitionStages extends StagedCursor {
    /** A partition with more is not held whole. */
    static final int MOST_BYTES = 2 << 20;

    final RankingPass pass;
    private final int mostRows;
    private Supplier<List<PositionRange>> ranges;
    private BatchCursor rows;

    /** The rows so far of the last partition that was met. */
    private final List<WeightedBatch> unfinished = new ArrayList<>();

    private WeightedBatch ahead;

    /**
     * @param rows those of {@code ranges}, which are needed only to go on after a large partition
     * @param mostRows a partition is large if it goes on after so many rows
     */
    PartitionStages(RankingPass pass, BatchCursor rows, Supplier<List<PositionRange>> ranges, int mostRows) {
        this.pass = pass;
        this.rows = rows;
        this.ranges = ranges;
        this.mostRows = mostRows;
    }

    abstract BatchCursor ofSmall(WeightedBatch partitions);

    abstract BatchCursor ofLarge(byte[] partition);

    void finish() {}

    @Override
    final BatchCursor nextStage() {
        WeightedBatch batch = ahead == null ? SliceScan.nextRows(rows) : ahead;
        if (batch.size() == 0) {
            finish();
            return null;
        }
        if (isLarge()) {
            byte[] partition = pass.partitionOf(batch, 0);
            skip(partition);
            return ofLarge(partition);
        }
        ahead = SliceScan.nextRows(rows);
        int whole = ahead.size() == 0 ? batch.size() : startOfPartition(batch, ahead);
        if (whole == 0) {
            unfinished.add(batch);
            return NONE;
        }
        unfinished.add(whole == batch.size() ? batch : batch.slice(0, whole));
        WeightedBatch partitions = pass.shape().concatenate(unfinished);
        unfinished.clear();
        if (whole < batch.size()) {
            unfinished.add(batch.slice(whole, batch.size()));
        }
        return ofSmall(partitions);
    }

    private boolean isLarge() {
        long count = 0;
        long bytes = 0;
        for (WeightedBatch piece : unfinished) {
            count += piece.size();
            bytes += unfinished.size() > 1 ? piece.heapBytes() : 0;
        }
        return count > mostRows || bytes > MOST_BYTES;
    }

    /** The first row that is in the partition with which the next batch starts. */
    private int startOfPartition(WeightedBatch batch, WeightedBatch next) {
        BatchShape shape = pass.shape();
        return Positions.first(
                0, batch.size(), row -> shape.order().compare(shape.partitionWidth(), batch, row, next, 0) == 0);
    }

    private void skip(byte[] partition) {
        List<PositionRange> all = ranges.get();
        int next = Positions.first(
                0, all.size(), range -> Arrays.compareUnsigned(all.get(range).start(), partition) > 0);
        var rest = new ArrayList<PositionRange>();
        beyond(partition, all.get(Math.max(0, next - 1))).ifPresent(rest::add);
        rest.addAll(all.subList(Math.max(1, next), all.size()));
        ranges = () -> rest;
        rows = pass.scanAdded(rest);
        unfinished.clear();
        ahead = null;
    }

    /** What is left of a range after one partition. */
    static Optional<PositionRange> beyond(byte[] partition, PositionRange range) {
        return PositionRange.within(partition)
                .upperBound()
                .map(range::from)
                .filter(rest -> rest.contains(rest.start()));
    }
}
