package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.vector.ColumnPacker;

/**
 * The upper level of a {@link PackedRun}'s index, and all of it that stays on the heap: about 200 bytes for each {@link IndexPage}, and a few for each column.
 *
 * <p>It is stored as the run's width, the width of its keys, its number of blocks, and the logarithm of the blocks in a page; for each page
 * its rows, where its filter starts, and the length and checksum of that and of itself; the fence of each page's first block; and each column's common values.
 * {@link RunFormat#STRIPED} begins with a mark, and adds to each page the length and checksum of its {@link Zones}, and its {@link ValueRanges}.
 */
final class RunIndex {
    /** It is too large for a width, so a release that does not know it fails, and reads no wrong rows. */
    private static final long MARK_OF_STRIPES = 1L << Integer.SIZE;

    final RunFormat format;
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
        long first = in.readVarLong();
        format = first == MARK_OF_STRIPES ? RunFormat.STRIPED : RunFormat.WHOLE_BLOCKS;
        boolean striped = format == RunFormat.STRIPED;
        width = striped ? in.readVarInt() : Math.toIntExact(first);
        keyWidth = in.readVarInt();
        blockCount = in.readVarInt();
        pageBits = in.readVarInt();
        segments = new RunSegment[Math.ceilDiv(blockCount, 1 << pageBits)];
        long rows = 0;
        for (int segment = 0; segment < segments.length; segment++) {
            long before = rows;
            rows += in.readVarLong();
            var filter = new Extent(in.readVarLong(), in.readVarInt(), in.readInt());
            var page = new Extent(filter.end(), in.readVarInt(), in.readInt());
            Extent zones = striped ? new Extent(page.end(), in.readVarInt(), in.readInt()) : Extent.NONE;
            byte[] ranges = in.readBytes(striped ? in.readVarInt() : 0);
            segments[segment] = new RunSegment(segment << pageBits, before, filter, page, zones, ranges);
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

    /** The block after a segment's last. */
    int endOf(RunSegment segment) {
        return Math.min(blockCount, segment.firstBlock + (1 << pageBits));
    }

    static final class Builder {
        private final RunFormat format;
        private final int pageBits;
        private final ByteWriter entries = new ByteWriter();
        private final Fences.Builder fences = new Fences.Builder();
        private int blockCount;

        Builder(RunFormat format, int mostBlocksInPage) {
            this.format = format;
            pageBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(mostBlocksInPage));
        }

        void addBlock(byte[] fence, int fenceLength) {
            if (isPageFull()) {
                fences.add(fence, fenceLength);
            }
            blockCount++;
        }

        /** Whether the next block starts a page. */
        boolean isPageFull() {
            return blockCount % (1 << pageBits) == 0;
        }

        void addSegment(SegmentWriter.Written segment) {
            entries.writeVarLong(segment.rows());
            entries.writeVarLong(segment.filter().offset());
            segment.filter().writeLengthAndChecksum(entries);
            segment.page().writeLengthAndChecksum(entries);
            if (format == RunFormat.STRIPED) {
                segment.zones().writeLengthAndChecksum(entries);
                var ranges = new ByteWriter();
                // The many small runs of a node would keep them on the heap for little.
                if (blockCount >= 1 << pageBits) {
                    segment.ranges().write(ranges);
                }
                entries.writeVarLong(ranges.size());
                entries.writeBytes(ranges.array(), 0, ranges.size());
            }
        }

        void write(BatchShape shape, ByteWriter lastPosition, ColumnPacker packer, ByteWriter out) {
            if (format == RunFormat.STRIPED) {
                out.writeVarLong(MARK_OF_STRIPES);
            }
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
