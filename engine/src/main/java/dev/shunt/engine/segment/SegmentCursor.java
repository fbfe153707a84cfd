package dev.shunt.engine.segment;

import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.vector.PackedColumns;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Stands on one row of a segment, or at its end. It starts at the end, until it is told to seek. For one thread. */
public final class SegmentCursor {
    /** A seek costs about as much as this many steps. */
    private static final int STEPS_BEFORE_SEEK = 4;

    private final SegmentIndex index;
    private final IntFunction<byte[]> blocks;
    private final RowOrder order;
    private final ByteWriter scratch = new ByteWriter();
    private PackedColumns block;
    private int blockNumber = -1;
    private int row;

    public SegmentCursor(SegmentIndex index, IntFunction<byte[]> blocks, RowOrder order) {
        this.index = index;
        this.blocks = blocks;
        this.order = order;
    }

    public SegmentIndex index() {
        return index;
    }

    /** Goes to the first row whose position is at least this. */
    public void seek(byte[] position) {
        enter(index.blockOf(position));
        row = block == null ? 0 : ceiling(position);
    }

    /** The same as {@link #seek}, for a position that is not behind and is likely to be near. */
    public void advanceTo(byte[] position) {
        for (int steps = 0; hasRow() && compareTo(position) < 0; steps++) {
            if (steps == STEPS_BEFORE_SEEK) {
                seek(position);
                return;
            }
            next();
        }
    }

    private int ceiling(byte[] position) {
        int low = 0;
        int high = block.rows() - 1;
        // Most stores are keyed by an id, which is found without encoding a row.
        if (order.startsWithFirstColumn() && block.hasIntegers(0) && KeyCodec.startsWithNatural(position)) {
            low = Math.min(high, block.ceiling(0, KeyCodec.firstNatural(position)));
            if (order.compare(block, low, position, scratch) >= 0
                    && (low == 0 || order.compare(block, low - 1, position, scratch) < 0)) {
                return low;
            }
            low = 0;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (order.compare(block, middle, position, scratch) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void enter(int number) {
        if (number != blockNumber) {
            block = number < index.blocks() ? new PackedColumns(blocks.apply(number)) : null;
            blockNumber = number;
        }
        row = 0;
    }

    public boolean hasRow() {
        return block != null;
    }

    /** Whether there is a row, and its position starts with this. */
    public boolean isWithin(byte[] prefix) {
        return block != null && compareTo(prefix) == 0;
    }

    public void next() {
        if (++row == block.rows()) {
            enter(blockNumber + 1);
        }
    }

    public void skip(long rows) {
        long left = rows;
        while (block != null && left >= block.rows() - row) {
            left -= block.rows() - row;
            enter(blockNumber + 1);
        }
        row += (int) left;
    }

    /** Compares the row's position with a bound, and gives 0 if it starts with it. */
    public int compareTo(byte[] bound) {
        return order.compare(block, row, bound, scratch);
    }

    public byte[] position() {
        order.write(block, row, scratch);
        return scratch.toByteArray();
    }

    /** The bytes of the first so many columns, as a key. */
    public byte[] key(int columns) {
        scratch.reset();
        for (int column = 0; column < columns; column++) {
            block.writeKey(column, row, scratch);
        }
        return scratch.toByteArray();
    }

    public Object get(int column) {
        return block.get(column, row);
    }

    public long weight() {
        return block.getLong(block.width() - 1, row);
    }

    public PackedColumns block() {
        return block;
    }

    public int row() {
        return row;
    }

    /** The position of the last row in the present block. */
    public byte[] fence() {
        return index.fences()[blockNumber];
    }

    public void nextBlock() {
        enter(blockNumber + 1);
    }

    /** Moves past the rows whose positions are at most {@code last}, and gives them in pieces. */
    public void takeThrough(byte[] last, Consumer<WeightedBatch> pieces) {
        while (block != null && Arrays.compareUnsigned(fence(), last) <= 0) {
            pieces.accept(WeightedBatch.unpack(block, row, block.rows()));
            nextBlock();
        }
        if (block != null) {
            int end = ceiling(last);
            end += order.compare(block, end, last, scratch) == 0 ? 1 : 0;
            if (end > row) {
                pieces.accept(WeightedBatch.unpack(block, row, end));
                row = end;
            }
        }
    }
}
