package dev.shunt.engine.segment;

import dev.shunt.batch.RowOrder;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Names one shard's segment.
 *
 * @param space its own. Of two segments of one store, the later has the greater
 * @param width the number of columns, without the weights
 * @param accumulators as in its {@link dev.shunt.operator.PartShape}
 */
public record Segment(int space, int width, List<Integer> accumulators) {
    /** For a reader that goes through most of the blocks once, and should not push others out of the cache. */
    public SegmentCursor sweep(StateReader state, RowOrder order) {
        return new SegmentCursor(index(state), block -> state.get(space, StateReader.keyOf(block)), order);
    }

    public SegmentCursor probe(StateReader state, RowOrder order) {
        return new SegmentCursor(index(state), block -> state.getImmutable(space, block, bytes -> bytes), order);
    }

    public SegmentIndex index(StateReader state) {
        return state.getImmutable(space, SegmentIndex.ENTRY, SegmentIndex::decode);
    }

    public void writeTo(ByteWriter out) {
        out.writeInt(space);
        out.writeVarLong(width);
        out.writeVarLong(accumulators.size());
        accumulators.forEach(out::writeVarLong);
    }

    public static Segment read(ByteReader in) {
        int space = in.readInt();
        int width = in.readVarInt();
        var accumulators = new Integer[in.readVarInt()];
        Arrays.setAll(accumulators, _ -> in.readVarInt());
        return new Segment(space, width, List.of(accumulators));
    }
}
