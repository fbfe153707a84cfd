package dev.shunt.trace;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/**
 * Where the blocks of one {@link RunSegment} lie, and their fences: about 40 bytes of the heap for each. Its methods take a block's number in the run,
 * but its fences count from the segment's first.
 *
 * <p>It is stored as the number of blocks and the first's offset; each one's length, checksum and rows; and the fences.
 */
final class IndexPage {
    private static final int OFFSET = 0;
    private static final int LENGTH_AND_CHECKSUM = 1;
    private static final int ROWS_BEFORE = 2;
    private static final int FIELDS = 3;

    final int firstBlock;
    final int untilBlock;
    final Fences fences;

    /** A block's fields lie together, so that a probe misses the cache once. */
    private final long[] blocks;

    IndexPage(byte[] written, int firstBlock, long rowsBefore) {
        var in = new ByteReader(written);
        int count = in.readVarInt();
        this.firstBlock = firstBlock;
        untilBlock = firstBlock + count;
        blocks = new long[FIELDS * count];
        long offset = in.readVarLong();
        long rows = rowsBefore;
        for (int at = 0; at < blocks.length; at += FIELDS) {
            int length = in.readVarInt();
            blocks[at + OFFSET] = offset;
            blocks[at + LENGTH_AND_CHECKSUM] = (long) in.readInt() << Integer.SIZE | length;
            blocks[at + ROWS_BEFORE] = rows;
            offset += length;
            rows += in.readVarInt();
        }
        fences = Fences.read(in, written, count);
    }

    int heapBytes() {
        return Long.BYTES * blocks.length + fences.heapBytes();
    }

    Extent block(int block) {
        int at = FIELDS * (block - firstBlock);
        long both = blocks[at + LENGTH_AND_CHECKSUM];
        return new Extent(blocks[at + OFFSET], (int) both, (int) (both >>> Integer.SIZE));
    }

    long rowsBefore(int block) {
        return blocks[FIELDS * (block - firstBlock) + ROWS_BEFORE];
    }

    static final class Builder {
        private final long offset;
        private final ByteWriter entries = new ByteWriter();
        private final Fences.Builder fences = new Fences.Builder();
        private int count;
        private long rows;

        Builder(long offset) {
            this.offset = offset;
        }

        void add(Extent block, int blockRows, byte[] fence, int fenceLength) {
            block.writeLengthAndChecksum(entries);
            entries.writeVarLong(blockRows);
            fences.add(fence, fenceLength);
            count++;
            rows += blockRows;
        }

        long rows() {
            return rows;
        }

        void write(byte[] end, int endLength, ByteWriter out) {
            fences.add(end, endLength);
            out.writeVarLong(count);
            out.writeVarLong(offset);
            out.writeBytes(entries.array(), 0, entries.size());
            fences.write(out);
        }
    }
}
