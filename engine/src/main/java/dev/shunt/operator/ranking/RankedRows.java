package dev.shunt.operator.ranking;

import dev.shunt.algebra.RankKind;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The rows of a ranking or a window, as they are read. A range must not start or end within a partition. */
record RankedRows(RankingOperator operator, Trace rows, Trace pages) implements StoreRows {
    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        RankingPass pass = operator.pass(RankingPass.Goal.READ, Trace.empty(rows.shape()), rows, columns, work);
        return new Reading(this, pass, pass.scanAdded(ranges), () -> ranges);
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
        return rows.split(range, Math.min(keyWidth, operator.store().keyWidth()), size, work);
    }

    @Override
    public long storedRows() {
        return rows.storedRows();
    }

    private static final class Reading extends PartitionStages {
        private final Calculation calculation;
        private final Trace pages;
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
            Calculation.Surroundings nothing = calculation.nothingAround();
            return calculation
                    .evaluate(PartitionSlice.ofNew(pass.shape(), partitions), nothing, nothing, pass, memory)
                    .changes(0, partitions.size());
        }

        @Override
        BatchCursor ofLarge(byte[] partition) {
            return calculation instanceof RankFunction ranks
                    ? new RankScan(ranks, pass, partition)
                    : new PagedPartition(calculation, pass, new PageIndex(pages, pass.work()), partition);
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
