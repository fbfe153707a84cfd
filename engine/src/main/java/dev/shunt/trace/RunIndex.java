package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.ColumnPacker;

/**
 * The upper level of a {@link PackedRun}'s index, and all of it that stays on the heap: about 200 bytes for each {@link IndexPage}.
 *
 * <p>It is stored as the run's width, the width of its keys, its number of blocks, and the logarithm of the blocks in a page; for each page
 * its rows, where its filter starts, and the length and checksum of that and of itself; the fence of each page's first block; and each column's common values.
 */
final class RunIndex {
    final int width;
    final int keyWidth;
    final int blockCount;

    /** They find a page as a page's own find a block. */
    final Fences fences;

    final Object[][] commonValues;
    final RunSegment[] segments;
    private final int pageBits;

    RunIndex(byte[] written) {
        var in = new ByteReader(written);
        width = in.readVarInt();
        keyWidth = in.readVarInt();
        blockCount = in.readVarInt();
        pageBits = in.readVarInt();
        segments = new RunSegment[Math.ceilDiv(blockCount, 1 << pageBits)];
        long rows = 0;
        for (int segment = 0; segment < segments.length; segment++) {
            long before = rows;
            rows += in.readVarLong();
            var filter = new Extent(in.readVarLong(), in.readVarInt(), in.readInt());
            var page = new Extent(filter.offset() + filter.length(), in.readVarInt(), in.readInt());
            segments[segment] = new RunSegment(segment << pageBits, before, filter, page);
        }
        fences = Fences.read(in, written, segments.length);
        commonValues = new Object[width][];
        for (int column = 0; column < width; column++) {
            commonValues[column] = RowCodec.readRow(in);
        }
    }

    RunSegment segmentOf(int block) {
        return segments[block >>> pageBits];
    }

    static final class Builder {
        private final int pageBits;
        private final ByteWriter entries = new ByteWriter();
        private final Fences.Builder fences = new Fences.Builder();
        private IndexPage.Builder page;
        private int blockCount;

        Builder(int mostBlocksInPage) {
            pageBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(mostBlocksInPage));
        }

        void addBlock(Extent extent, int rows, byte[] fence, int fenceLength) {
            if (page == null) {
                page = new IndexPage.Builder(extent.offset());
                fences.add(fence, fenceLength);
            }
            page.add(extent, rows, fence, fenceLength);
            blockCount++;
        }

        boolean isPageFull() {
            return page != null && blockCount % (1 << pageBits) == 0;
        }

        /** @param end the next block's fence, or else the run's last position */
        void writePage(byte[] end, int endLength, ByteWriter out) {
            page.write(end, endLength, out);
        }

        /** For the page that has just been written. */
        void endSegment(Extent filter, Extent written) {
            entries.writeVarLong(page.rows());
            entries.writeVarLong(filter.offset());
            filter.writeLengthAndChecksum(entries);
            written.writeLengthAndChecksum(entries);
            page = null;
        }

        void write(BatchShape shape, ByteWriter lastPosition, ColumnPacker packer, ByteWriter out) {
            fences.add(lastPosition.array(), lastPosition.size());
            out.writeVarLong(shape.width());
            out.writeVarLong(shape.keyWidth());
            out.writeVarLong(blockCount);
            out.writeVarLong(pageBits);
            out.writeBytes(entries.array(), 0, entries.size());
            fences.write(out);
            for (int column = 0; column < shape.width(); column++) {
                RowCodec.writeRow(out, packer.commonValues(column));
            }
        }
    }
}
