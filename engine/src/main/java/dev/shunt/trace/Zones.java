package dev.shunt.trace;

import dev.shunt.batch.ValueBounds;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.BitSet;

/**
 * Writes the {@link ValueRanges} of a segment, for each <em>zone</em> of about a batch of rows. A zone is stored as its number of blocks,
 * and its ranges. Only scans with bounds read them.
 */
final class Zones {
    /** Those of all its blocks. */
    final ValueRanges ofAll;

    private final ByteWriter ended = new ByteWriter();
    private ValueRanges open;
    private int blocks;

    Zones(int width) {
        ofAll = new ValueRanges(width);
    }

    /** Neighbouring blocks that are given the same ranges are one zone. */
    void addBlock(ValueRanges ranges) {
        if (!ranges.equals(open)) {
            endZone();
            open = ranges;
            ofAll.add(ranges);
        }
        blocks++;
    }

    private void endZone() {
        if (blocks > 0) {
            ended.writeVarLong(blocks);
            open.write(ended);
            blocks = 0;
        }
    }

    /** A single zone is left out, as looking at its rows costs little more. */
    void write(ByteWriter out) {
        if (ended.size() > 0) {
            endZone();
            out.writeBytes(ended.array(), 0, ended.size());
        }
    }

    /** The blocks that have no row within the bounds. */
    static BitSet excluded(byte[] written, int width, ValueBounds bounds) {
        var excluded = new BitSet();
        var in = new ByteReader(written);
        for (int from = 0; in.hasRemaining(); ) {
            int until = from + in.readVarInt();
            excluded.set(from, until, ValueRanges.read(in, width).exclude(bounds));
            from = until;
        }
        return excluded;
    }
}
