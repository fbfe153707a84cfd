package dev.shunt.engine.exchange;

import dev.shunt.value.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One shard's parcels for one level. They are unpacked a store at a time, so that few partial aggregates are alive at once. */
public final class Inbox {
    private final Int2ObjectMap<List<Section>> sectionsByInlet = new Int2ObjectOpenHashMap<>();

    public Inbox(List<Parcel> parcels) {
        for (Parcel parcel : parcels) {
            ByteReader reader = new ByteReader(parcel.bytes(), parcel.offset(), parcel.length());
            while (reader.hasRemaining()) {
                int inlet = reader.readInt();
                int length = reader.readInt();
                int partials = reader.readInt();
                sectionsByInlet
                        .computeIfAbsent(inlet, _ -> new ArrayList<>())
                        .add(new Section(parcel.bytes(), reader.position(), length, partials));
                reader.skip(length);
            }
        }
    }

    /** What all shards sent to a store, or to a backfill, by its index. */
    public List<Section> take(int inlet) {
        List<Section> sections = sectionsByInlet.remove(inlet);
        return sections == null ? List.of() : sections;
    }
}
