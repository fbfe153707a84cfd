package dev.shunt.engine.segment;

import dev.shunt.batch.Positions;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;

/**
 * Finds a segment's blocks. Immutable.
 *
 * @param fences the position of each block's last row
 * @param fenceStarts the first eight bytes of each fence, which decide most comparisons
 * @param bytesBefore for each block and then for the end, the size of the blocks before it
 */
public record SegmentIndex(byte[][] fences, long[] fenceStarts, long[] bytesBefore, long rows) {
    /** The number of its entry in the segment's space. Blocks count from 0. */
    public static final long ENTRY = -1;

    SegmentIndex(byte[][] fences, long[] bytesBefore, long rows) {
        this(fences, Arrays.stream(fences).mapToLong(SegmentIndex::startOf).toArray(), bytesBefore, rows);
    }

    private static long startOf(byte[] position) {
        return Positions.leadingBytes(position, 0, position.length);
    }

    public byte[] encode() {
        var out = new ByteWriter();
        out.writeVarLong(rows);
        out.writeVarLong(fences.length);
        for (int block = 0; block < fences.length; block++) {
            out.writeVarLong(bytesBefore[block + 1] - bytesBefore[block]);
            out.writeVarLong(fences[block].length);
            out.writeBytes(fences[block]);
        }
        return out.toByteArray();
    }

    static SegmentIndex decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        long rows = in.readVarLong();
        var fences = new byte[in.readVarInt()][];
        var bytesBefore = new long[fences.length + 1];
        for (int block = 0; block < fences.length; block++) {
            bytesBefore[block + 1] = bytesBefore[block] + in.readVarLong();
            fences[block] = in.readBytes(in.readVarInt());
        }
        return new SegmentIndex(fences, bytesBefore, rows);
    }

    public int blocks() {
        return fences.length;
    }

    /** The block that has the first row from a position on, or the number of blocks if there is no such row. */
    public int blockOf(byte[] position) {
        long start = startOf(position);
        int low = 0;
        for (int high = fences.length; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Long.compareUnsigned(fenceStarts[middle], start);
            if (order < 0 || (order == 0 && Arrays.compareUnsigned(fences[middle], position) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** About what the rows from one position up to another take. {@code until} is null for the end. */
    public long bytesBetween(byte[] from, byte[] until) {
        return bytesBefore[until == null ? blocks() : blockOf(until)] - bytesBefore[blockOf(from)];
    }
}
