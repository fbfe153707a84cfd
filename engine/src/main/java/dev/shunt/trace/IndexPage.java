package dev.shunt.trace;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/**
 * Where the blocks of one {@link RunSegment} lie, and their fences: about 20 bytes of the heap for each, and 12 for each of its parts. Its methods
 * take a block's number in the run, but its fences count from the segment's first.
 *
 * <p>It is stored as the number of blocks and the first's offset; its {@link Stripes}; for each block its parts and its rows; and the fences. A part is
 * its distance from the last of its stripe, its length and its checksum. {@link RunFormat#WHOLE_BLOCKS} has neither the stripes nor the distances.
 */
final class IndexPage {
    private static final int OFFSET = 1;
    private static final int LENGTH = 2;
    private static final int CHECKSUM = 3;
    private static final int FIELDS_OF_A_PART = 3;

    final int firstBlock;
    final int untilBlock;
    final Stripes stripes;
    final Fences fences;
    private final long firstOffset;
    private final long firstRow;
    private final int fieldsOfBlock;

    /** For each block the rows before it, and then its parts. They lie together, so that a probe misses the cache once. */
    private final int[] fields;

    /** The high halves of the offsets, at the same places. Null unless the segment is longer than 4 GiB. */
    private int[] highOffsets;

    IndexPage(byte[] written, RunFormat format, int firstBlock, long rowsBefore) {
        var in = new ByteReader(written);
        int count = in.readVarInt();
        this.firstBlock = firstBlock;
        untilBlock = firstBlock + count;
        firstOffset = in.readVarLong();
        firstRow = rowsBefore;
        boolean striped = format == RunFormat.STRIPED;
        stripes = striped ? Stripes.read(in) : Stripes.ONE;
        fieldsOfBlock = 1 + FIELDS_OF_A_PART * stripes.count();
        fields = new int[fieldsOfBlock * count + 1];
        var ends = new long[stripes.count()];
        for (int block = 0; block < fields.length - 1; block += fieldsOfBlock) {
            for (int stripe = 0, at = block; stripe < ends.length; stripe++, at += FIELDS_OF_A_PART) {
                long offset = ends[stripe] + (striped ? in.readVarLong() : 0);
                setOffset(at + OFFSET, offset);
                fields[at + LENGTH] = in.readVarInt();
                fields[at + CHECKSUM] = in.readInt();
                ends[stripe] = offset + fields[at + LENGTH];
            }
            fields[block + fieldsOfBlock] = fields[block] + in.readVarInt();
        }
        fences = Fences.read(in, written, count);
    }

    private void setOffset(int at, long offset) {
        fields[at] = (int) offset;
        if (offset >>> Integer.SIZE != 0) {
            highOffsets = highOffsets == null ? new int[fields.length] : highOffsets;
            highOffsets[at] = (int) (offset >>> Integer.SIZE);
        }
    }

    int heapBytes() {
        return Integer.BYTES * fields.length + fences.heapBytes();
    }

    private int placeOf(int block, int stripe) {
        return fieldsOfBlock * (block - firstBlock) + FIELDS_OF_A_PART * stripe;
    }

    long offset(int block, int stripe) {
        int at = placeOf(block, stripe) + OFFSET;
        return firstOffset
                + Integer.toUnsignedLong(fields[at])
                + (highOffsets == null ? 0 : (long) highOffsets[at] << Integer.SIZE);
    }

    int length(int block, int stripe) {
        return fields[placeOf(block, stripe) + LENGTH];
    }

    /** Of all its parts. */
    int length(int block) {
        int length = 0;
        for (int stripe = 0; stripe < stripes.count(); stripe++) {
            length += length(block, stripe);
        }
        return length;
    }

    Extent part(int block, int stripe) {
        return new Extent(offset(block, stripe), length(block, stripe), fields[placeOf(block, stripe) + CHECKSUM]);
    }

    /** The block may be one past its last. */
    long rowsBefore(int block) {
        return firstRow + fields[placeOf(block, 0)];
    }

    static final class Builder {
        private final RunFormat format;
        private final long firstOffset;
        private final Stripes stripes;
        private final long[] ends;
        private final ByteWriter entries = new ByteWriter();
        private int count;

        Builder(RunFormat format, long firstOffset, Stripes stripes) {
            this.format = format;
            this.firstOffset = firstOffset;
            this.stripes = stripes;
            ends = new long[stripes.count()];
        }

        void add(Extent[] parts, int rows) {
            for (int stripe = 0; stripe < parts.length; stripe++) {
                long offset = parts[stripe].offset() - firstOffset;
                if (format == RunFormat.STRIPED) {
                    entries.writeVarLong(offset - ends[stripe]);
                }
                parts[stripe].writeLengthAndChecksum(entries);
                ends[stripe] = offset + parts[stripe].length();
            }
            entries.writeVarLong(rows);
            count++;
        }

        void write(Fences.Builder fences, ByteWriter out) {
            out.writeVarLong(count);
            out.writeVarLong(firstOffset);
            if (format == RunFormat.STRIPED) {
                stripes.write(out);
            }
            out.writeBytes(entries.array(), 0, entries.size());
            fences.write(out);
        }
    }
}
