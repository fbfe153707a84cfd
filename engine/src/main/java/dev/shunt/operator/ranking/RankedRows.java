package dev.shunt.operator.ranking;

import dev.shunt.algebra.RankKind;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The rows of a ranking or a window, as they are read. Under a limit, or a call that reads whole partitions, a range that
 * starts within a partition is taken for all of that. */
record RankedRows(RankingOperator operator, Trace rows, StoredPages pages) implements StoreRows {
    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        RankingPass pass = operator.pass(RankingPass.Goal.READ, Trace.empty(rows.shape()), rows, columns, work);
        return cutsPartitions() && ranges.size() == 1 ? cut(pass, ranges.getFirst()) : whole(pass, ranges);
    }

    private boolean cutsPartitions() {
        return operator.keepsPages()
                && !(operator.calculation() instanceof WindowFunctions window && window.readsWholePartitions());
    }

    private BatchCursor whole(RankingPass pass, List<PositionRange> ranges) {
        return new Reading(this, pass, pass.scanAdded(ranges), () -> ranges);
    }

    /** The end of one partition, then whole ones, and then the start of another. */
    private BatchCursor cut(RankingPass pass, PositionRange range) {
        byte[] first = partitionAround(range.start(), range, pass);
        byte[] last = partitionAround(range.end(), range, pass);
        if (first != null && Arrays.equals(first, last)) {
            return part(pass, first, range);
        }
        PositionRange upToLast = last == null ? range : range.before(last);
        List<PositionRange> between = first != null
                ? PartitionStages.beyond(first, upToLast).stream().toList()
                : last != null && last.length == 0 ? List.of() : List.of(upToLast);
        return Sequence.of(
                List.of(part(pass, first, range), whole(pass, between), part(pass, last, range)), rows -> rows);
    }

    /** Null unless the bound lies within a partition that has the range's prefix. */
    private byte[] partitionAround(byte[] bound, PositionRange range, RankingPass pass) {
        if (bound.length <= range.prefix().length
                || !PositionRange.within(range.prefix()).contains(bound)) {
            return null;
        }
        WeightedBatch next = SliceScan.nextRows(pass.scanAdded(List.of(PositionRange.ALL.from(bound))));
        byte[] partition = next.size() == 0 ? bound : pass.partitionOf(next, 0);
        return Arrays.compareUnsigned(partition, bound) < 0 ? partition : null;
    }

    private BatchCursor part(RankingPass pass, byte[] partition, PositionRange range) {
        if (partition == null) {
            return BatchCursor.NONE;
        }
        byte[] start = Arrays.compareUnsigned(partition, range.start()) > 0 ? partition : range.start();
        return operator.calculation()
                .ofPaged(pass, new PageIndex(pages, pass.work()), new PositionRange(partition, start, range.end()));
    }

    @Override
    public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
        RankingPass pass = operator.pass(RankingPass.Goal.READ, Trace.empty(rows.shape()), rows, columns, work);
        Store.Ranking store = operator.store();
        long limit = store.limit().orElse(Long.MAX_VALUE);
        KeyedCursor stored =
                store.kind() == RankKind.ROW_NUMBER && limit < Integer.MAX_VALUE && keys.width() == store.keyWidth()
                        ? rows.lookupFirst(keys, (int) Math.max(1, limit), pass.read(), work)
                        : rows.lookup(keys, pass.read(), work);
        return new WithKeys(new Reading(this, pass, stored, keys::ranges), keys);
    }

    @Override
    public List<PositionRange> split(PositionRange range, int keyWidth, long size, WorkContext work) {
        return rows.split(
                range,
                cutsPartitions()
                        ? keyWidth
                        : Math.min(keyWidth, operator.store().keyWidth()),
                size,
                work);
    }

    @Override
    public long storedRows() {
        return rows.storedRows();
    }

    private static final class Reading extends PartitionStages {
        private final PartitionFunction calculation;
        private final StoredPages pages;
        private final WorkContext.Reservation memory;

        Reading(RankedRows store, RankingPass pass, BatchCursor rows, Supplier<List<PositionRange>> ranges) {
            super(
                    pass,
                    rows,
                    ranges,
                    store.operator.keepsPages()
                            ? pass.work().sizes().bufferRows() / 4
                            : pass.work().sizes().batchRows() / 2);
            calculation = store.operator.calculation();
            pages = store.pages;
            memory = pass.work().newReservation();
        }

        @Override
        BatchCursor ofSmall(WeightedBatch partitions) {

            return calculation
                    .ofWhole(PartitionSlice.ofNew(pass.shape(), partitions), pass, memory)
                    .changes(0, partitions.size());
        }

        @Override
        BatchCursor ofLarge(byte[] partition) {
            return calculation instanceof RankFunction ranks
                    ? new RankScan(ranks, pass, partition)
                    : calculation.ofPaged(pass, new PageIndex(pages, pass.work()), PositionRange.within(partition));
        }

        @Override
        void finish() {
            memory.close();
        }
    }

    /** Finds the keys of rows that start with them. */
    private static final class WithKeys implements KeyedCursor {
        private final BatchCursor rows;
        private final WeightedBatch keys;
        private final RowOrder order;
        private int[] indexes;
        private int key;

        WithKeys(BatchCursor rows, Keys keys) {
            this.rows = rows;
            this.keys = new WeightedBatch(keys.columns(), null, keys.size());
            order = RowOrder.byKey(keys.width());
        }

        @Override
        public WeightedBatch next() {
            WeightedBatch batch = rows.next();
            if (batch == null) {
                key = keys.size();
                return null;
            }
            indexes = new int[batch.size()];
            for (int row = 0; row < indexes.length; row++) {
                while (order.compare(keys.columns().length, keys, key, batch, row) < 0) {
                    key++;
                }
                indexes[row] = key;
            }
            return batch;
        }

        @Override
        public int[] keyIndexes() {
            return indexes;
        }

        @Override
        public int finishedKeys() {
            return key;
        }
    }
}
