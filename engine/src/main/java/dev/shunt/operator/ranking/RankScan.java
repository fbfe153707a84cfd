package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;

/** Counts one partition's ranks from its first row, until they pass the limit. */
final class RankScan extends StagedCursor {
    private final RankFunction ranks;
    private final RankingPass pass;
    private SliceScan slices;
    private Calculation.Surroundings before;
    private Calculation.Surroundings after;

    RankScan(RankFunction ranks, RankingPass pass, byte[] partition) {
        this.ranks = ranks;
        this.pass = pass;
        slices = pass.scan(PositionRange.within(partition));
        before = ranks.nothingAround();
        after = before;
    }

    @Override
    BatchCursor nextStage() {
        PartitionSlice slice = slices == null ? null : slices.next();
        if (slice == null) {
            return null;
        }
        RankFunction.Ranked ranked = ranks.evaluate(slice, before, after, pass, null);
        slices = ranked.hidesAllAfter(slice.size() - 1) ? null : slices;
        before = past(before, slice, slice.before());
        after = past(after, slice, slice.after());
        return ranked.changes(0, slice.size());
    }

    private Calculation.Surroundings past(Calculation.Surroundings around, PartitionSlice slice, long[] weights) {
        return !PartitionSlice.showsAny(weights, 0, slice.size())
                ? around
                : new Calculation.Surroundings(
                        ranks.extendPrefix(around.prefix(), ranks.summarize(slice, weights, 0, slice.size())),
                        around.suffix());
    }
}
