package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.ColumnPacker;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link PackedRun} keeps on the heap once it has been read: about 40 bytes for each block.
 *
 * <p>It is stored as the run's width, the width of its keys, and its number of blocks; an entry for each block or filter, in the order
 * in which those lie; the last position; and each column's common values. An entry is a length, a checksum and a number of rows, which
 * is 0 for a filter. A block's entry goes on with its {@linkplain Fences fence}.
 */
final class RunIndex {
    private static final int OFFSET = 0;
    private static final int LENGTH_AND_CHECKSUM = 1;
    private static final int ROWS_BEFORE = 2;
    private static final int FIELDS = 3;

    final int width;
    final int keyWidth;
    final int blockCount;
    final Fences fences;
    final List<StoredFilter> filters = new ArrayList<>(1);
    final Object[][] commonValues;

    /** A block's fields lie together, so that a probe misses the cache once. */
    private final long[] blocks;

    RunIndex(byte[] written) {
        var in = new ByteReader(written);
        width = in.readVarInt();
        keyWidth = in.readVarInt();
        blockCount = in.readVarInt();
        blocks = new long[FIELDS * (blockCount + 1)];
        var fenceBytes = new ByteWriter();
        var fenceStarts = new int[blockCount + 2];
        long offset = 0;
        for (int block = 0, filtered = 0; filtered < blockCount; ) {
            var extent = new Extent(offset, in.readVarInt(), in.readInt());
            offset += extent.length();
            int rows = in.readVarInt();
            if (rows == 0) {
                filters.add(new StoredFilter(extent, block));
                filtered = block;
                continue;
            }
            blocks[FIELDS * block + OFFSET] = extent.offset();
            blocks[FIELDS * block + LENGTH_AND_CHECKSUM] = (long) extent.checksum() << Integer.SIZE | extent.length();
            blocks[FIELDS * (block + 1) + ROWS_BEFORE] = blocks[FIELDS * block + ROWS_BEFORE] + rows;
            fenceStarts[++block] = readFence(in, written, fenceBytes);
        }
        fenceStarts[blockCount + 1] = readFence(in, written, fenceBytes);
        fences = new Fences(new EncodedKeys(fenceBytes.toByteArray(), fenceStarts), blockCount);
        commonValues = new Object[width][];
        for (int column = 0; column < width; column++) {
            commonValues[column] = RowCodec.readRow(in);
        }
    }

    private static int readFence(ByteReader in, byte[] written, ByteWriter fences) {
        int length = in.readVarInt();
        fences.writeBytes(written, in.position(), length);
        in.skip(length);
        return fences.size();
    }

    Extent block(int block) {
        long both = blocks[FIELDS * block + LENGTH_AND_CHECKSUM];
        return new Extent(blocks[FIELDS * block + OFFSET], (int) both, (int) (both >>> Integer.SIZE));
    }

    /** For as many blocks as there is room for. */
    void locate(int[] indexes, long[] offsets, int[] lengths) {
        for (int place = 0; place < offsets.length; place++) {
            offsets[place] = blocks[FIELDS * indexes[place] + OFFSET];
            lengths[place] = (int) blocks[FIELDS * indexes[place] + LENGTH_AND_CHECKSUM];
        }
    }

    long rowsBefore(int block) {
        return blocks[FIELDS * block + ROWS_BEFORE];
    }

    static final class Builder {
        private final ByteWriter entries = new ByteWriter();
        private int blockCount;

        void addBlock(Extent extent, int rows, byte[] fence, int fenceLength) {
            add(extent, rows);
            addFence(fence, fenceLength);
            blockCount++;
        }

        /** It covers the blocks since the last. */
        void addFilter(Extent extent) {
            add(extent, 0);
        }

        private void add(Extent extent, int rows) {
            entries.writeVarLong(extent.length());
            entries.writeInt(extent.checksum());
            entries.writeVarLong(rows);
        }

        private void addFence(byte[] fence, int length) {
            entries.writeVarLong(Math.min(length, Fences.MOST_BYTES));
            entries.writeBytes(fence, 0, Math.min(length, Fences.MOST_BYTES));
        }

        void write(BatchShape shape, ByteWriter lastPosition, ColumnPacker packer, ByteWriter out) {
            addFence(lastPosition.array(), lastPosition.size());
            out.writeVarLong(shape.width());
            out.writeVarLong(shape.keyWidth());
            out.writeVarLong(blockCount);
            out.writeBytes(entries.array(), 0, entries.size());
            for (int column = 0; column < shape.width(); column++) {
                RowCodec.writeRow(out, packer.commonValues(column));
            }
        }
    }
}
