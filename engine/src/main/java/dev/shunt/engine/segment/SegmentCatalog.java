package dev.shunt.engine.segment;

import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Which segments lie under each store of one shard. An index or a ranking has one at most. */
public final class SegmentCatalog {
    /** The dataflow's numbers stay below this. */
    public static final int SPACE = (1 << 30) - 1;

    private SegmentCatalog() {}

    /** The oldest first. */
    public static List<Segment> read(StateReader state, StoreId store) {
        byte[] entry = state.get(SPACE, StateReader.keyOf(store.number()));
        if (entry == null) {
            return List.of();
        }
        var segments = new ArrayList<Segment>(1);
        for (var in = new ByteReader(entry); in.hasRemaining(); ) {
            segments.add(Segment.read(in));
        }
        return segments;
    }

    public static void write(ShardState state, StoreId store, List<Segment> segments) {
        if (segments.isEmpty()) {
            state.delete(SPACE, StateReader.keyOf(store.number()));
        } else {
            var out = new ByteWriter();
            segments.forEach(segment -> segment.writeTo(out));
            state.put(SPACE, StateReader.keyOf(store.number()), out.toByteArray());
        }
    }

    /** The stores that have any. */
    public static List<StoreId> stores(StateReader state) {
        var stores = new ArrayList<StoreId>();
        try (StateReader.Entries entries = state.scan(SPACE, new byte[0], new byte[0])) {
            while (entries.next()) {
                stores.add(new StoreId((int) new ByteReader(entries.key()).readLong()));
            }
        }
        return stores;
    }
}
