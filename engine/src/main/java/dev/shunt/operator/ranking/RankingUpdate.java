package dev.shunt.operator.ranking;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreOperator;
import dev.shunt.trace.Trace;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** One update of a ranking or a window. */
final class RankingUpdate extends PartitionStages implements StoreOperator.Update {
    private final RankingOperator operator;
    private final PageIndex index;

    RankingUpdate(RankingOperator operator, RankingPass pass, PageIndex index) {
        super(
                pass,
                pass.scanAdded(List.of(PositionRange.ALL)),
                () -> List.of(PositionRange.ALL),
                pass.work().sizes().batchRows());
        this.operator = operator;
        this.index = index;
    }

    @Override
    BatchCursor ofSmall(WeightedBatch added) {
        Keys keys = Keys.ofSorted(pass.shape().order(), pass.shape().partitionWidth(), added);
        var large = new boolean[keys.size()];
        if (operator.keepsPages() && pass.goal() != RankingPass.Goal.DIFFERENCE) {
            int most = pass.goal() == RankingPass.Goal.ATTACH
                    ? pass.work().sizes().blockRows()
                    : operator.calculation().pagesComputedWhole() * pass.pageRows();
            for (int key = 0; key < large.length; key++) {
                large[key] = keys.firstRows()[key + 1] - keys.firstRows()[key] > most;
            }
            index.flagPaged(keys, operator.calculation().pagesOfAnAppend(), large);
        }
        return pass.goal() == RankingPass.Goal.ATTACH
                ? keepPages(added, keys, large)
                : new SmallPartitions(operator, pass, added, keys, large, this::ofLarge);
    }

    @Override
    BatchCursor ofLarge(byte[] partition) {
        return ofLarge(pass, partition);
    }

    private BatchCursor ofLarge(RankingPass own, byte[] partition) {
        return operator.keepsPages()
                ? operator.calculation().ofPaged(own, index, PositionRange.within(partition))
                : new RankScan((RankFunction) operator.calculation(), own, partition);
    }

    /** Where nothing reads the changes, only pages are kept up, so that a later reader's first change does not read a whole partition. */
    private BatchCursor keepPages(WeightedBatch added, Keys keys, boolean[] large) {
        flagGrown(keys, large);
        return new StagedCursor() {
            private int key;

            @Override
            BatchCursor nextStage() {
                while (key < large.length && !large[key]) {
                    key++;
                }
                return key == large.length ? null : ofLarge(pass.partitionOf(added, keys.firstRows()[key++]));
            }
        };
    }

    /** Measures the partitions of a few added rows. One that keeps growing is soon among them. */
    private void flagGrown(Keys keys, boolean[] large) {
        int most = pass.work().sizes().blockRows();
        long seed = pass.stored().storedRows();
        var drawn = new int[keys.size()];
        int count = 0;
        for (int key = 0; seed > 0 && key < drawn.length; key++) {
            int rows = keys.firstRows()[key + 1] - keys.firstRows()[key];
            drawn[count] = key;
            count += !large[key] && Math.floorMod(HashCommon.murmurHash3(seed + key), most) < rows ? 1 : 0;
        }
        if (count == 0) {
            return;
        }
        var sizes = new int[count];
        KeyedCursor found = pass.stored().lookupFirst(keys.select(drawn, count), most, new BitSet(), pass.work());
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                int key = found.keyIndexes()[row];
                large[drawn[key]] = ++sizes[key] >= most;
            }
        }
    }

    @Override
    public Map<String, Trace> after() {
        return operator.state(pass.stored().plus(pass.added(), pass.work()), index.after());
    }
}
