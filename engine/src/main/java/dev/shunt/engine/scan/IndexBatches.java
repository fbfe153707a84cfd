package dev.shunt.engine.scan;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.engine.store.MultisetLayout;
import dev.shunt.storage.StateReader;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Each block of an index's segment, and after it the changes that fall within the block. */
final class IndexBatches extends StoreScan {
    private final SegmentCursor segment;
    private final RowBatches changes;

    /** The last position of the block that was given last. */
    private byte[] fence = Keys.EMPTY;

    IndexBatches(MultisetLayout index, StateReader state, byte[] from) {
        segment = index.segment(state, true);
        if (segment != null) {
            segment.seek(from);
        }
        changes = new RowBatches(index.changes(state, RowScan.Range.within(Keys.EMPTY, from)));
    }

    @Override
    Batch next() {
        boolean hasBlock = segment != null && segment.hasRow();
        Batch changed = changes.nextThrough(hasBlock ? fence : null);
        if (changed != null || !hasBlock) {
            return changed == null ? null : give(changed, changes.floor(), changes.bytes());
        }
        PackedColumns block = segment.block();
        int[] rows = segment.row() == 0
                ? Vectors.ascending(block.rows())
                : IntStream.range(segment.row(), block.rows()).toArray();
        var batch = new Batch(
                (column, wanted, count) ->
                        block.select(column == WeightedBatch.WEIGHT ? block.width() - 1 : column, wanted, count),
                rows,
                block.rows() - segment.row());
        byte[] nextChange = changes.position();
        byte[] floor = nextChange != null && segment.compareTo(nextChange) > 0 ? nextChange : segment.position();
        fence = segment.fence();
        segment.nextBlock();
        return give(batch, floor, block.sizeInBytes());
    }

    @Override
    public byte[] resumesAt() {
        byte[] change = changes.position();
        if (change != null && Arrays.compareUnsigned(change, fence) <= 0) {
            return null;
        }
        boolean blockIsNext = segment != null && segment.hasRow() && (change == null || segment.compareTo(change) <= 0);
        return blockIsNext ? segment.position() : change;
    }

    @Override
    public void close() {
        changes.close();
    }
}
