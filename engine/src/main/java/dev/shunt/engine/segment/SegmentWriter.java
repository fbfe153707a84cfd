package dev.shunt.engine.segment;

import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts rows, which come in order, into blocks. */
public final class SegmentWriter {
    /** A probe that misses the cache fetches a whole block. */
    private static final int BLOCK_BYTES = 24 << 10;

    /** About how many times smaller rows are once they are packed. */
    private static final int PACKING = 3;

    private final RowOrder order;
    private final int blockRows;
    private final Consumer<byte[]> blocks;
    private final List<byte[]> fences = new ArrayList<>();
    private final LongArrayList bytesBefore = LongArrayList.of(0);
    private final ByteWriter position = new ByteWriter();
    private long rowCount;

    public SegmentWriter(RowOrder order, int blockRows, Consumer<byte[]> blocks) {
        this.blockRows = blockRows;
        this.order = order;
        this.blocks = blocks;
    }

    public void add(WeightedBatch rows) {
        if (rows.size() == 0) {
            return;
        }
        int most = Math.clamp((long) BLOCK_BYTES * PACKING * rows.size() / rows.heapBytes(), 1, blockRows);
        int each = Math.ceilDiv(rows.size(), Math.ceilDiv(rows.size(), most));
        for (int from = 0; from < rows.size(); from += each) {
            int until = Math.min(rows.size(), from + each);
            byte[] block = rows.slice(from, until).pack();
            order.write(rows, until - 1, position);
            fences.add(position.toByteArray());
            bytesBefore.add(bytesBefore.getLong(bytesBefore.size() - 1) + block.length);
            blocks.accept(block);
        }
        rowCount += rows.size();
    }

    public SegmentIndex finish() {
        return new SegmentIndex(fences.toArray(byte[][]::new), bytesBefore.toLongArray(), rowCount);
    }
}
