package dev.shunt.engine.scan;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.RowChange;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.engine.table.MergedBlock;
import dev.shunt.engine.table.MergedBlocks;
import dev.shunt.storage.StateReader;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Batch;
import java.util.List;

/** Each block of a table, and after it the rows that are not yet folded into the block. */
final class TableBatches extends StoreScan {
    private final TableLayout table;
    private final MergedBlocks blocks;
    private List<RowChange> loose = List.of();
    private MergedBlock block;
    /** That of the first row in the block that no batch has reached. */
    private int place;

    TableBatches(TableLayout table, StateReader state, byte[] from) {
        this.table = table;
        this.blocks = table.mergedBlocks(state, from);
    }

    @Override
    Batch next() {
        if (!loose.isEmpty()) {
            List<Object[]> rows =
                    loose.stream().map(row -> table.row(row.key(), row.row())).toList();
            byte[] first = loose.getFirst().key();
            loose = List.of();
            return give(
                    batchOf(rows, ONES),
                    first,
                    rows.stream().mapToLong(LongValues::bytesIn).sum());
        }
        if (!hasRow()) {
            return null;
        }
        int from = place;
        place += (int) Math.min(mostRows, block.size() - from);
        loose = block.looseRows(from, place);
        Batch.Source slots = table.packedColumns(block);
        int[] packed = block.packedRows(from, place);
        Batch.Source columns =
                (column, rows, count) -> column == WeightedBatch.WEIGHT ? ONES : slots.read(column, rows, count);
        return give(new Batch(columns, packed, packed.length), block.key(from), block.heapBytes());
    }

    private boolean hasRow() {
        if (block == null || place == block.size()) {
            block = blocks.next();
            place = 0;
        }
        return block != null;
    }

    @Override
    public byte[] resumesAt() {
        return loose.isEmpty() && hasRow() ? block.key(place) : null;
    }

    @Override
    public void close() {
        blocks.close();
    }
}
