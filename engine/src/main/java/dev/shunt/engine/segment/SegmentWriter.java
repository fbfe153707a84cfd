package dev.shunt.engine.segment;

import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts rows, which come in order, into blocks. */
public final class SegmentWriter {
    private final RowOrder order;
    private final int blockRows;
    private final Consumer<byte[]> blocks;
    private final List<byte[]> fences = new ArrayList<>();
    private final LongArrayList bytesBefore = LongArrayList.of(0);
    private long rowCount;

    public SegmentWriter(RowOrder order, int blockRows, Consumer<byte[]> blocks) {
        this.blockRows = blockRows;
        this.order = order;
        this.blocks = blocks;
    }

    public void add(WeightedBatch rows) {
        for (WeightedBatch part : rows.cutIntoBlocks(blockRows)) {
            byte[] block = part.pack();
            fences.add(order.position(part, part.size() - 1));
            bytesBefore.add(bytesBefore.getLong(bytesBefore.size() - 1) + block.length);
            blocks.accept(block);
        }
        rowCount += rows.size();
    }

    public SegmentIndex finish() {
        return new SegmentIndex(fences.toArray(byte[][]::new), bytesBefore.toLongArray(), rowCount);
    }
}
