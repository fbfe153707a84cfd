package dev.shunt.engine.exchange;

import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.KeyMap;
import dev.shunt.engine.store.Tally;
import dev.shunt.value.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One shard's parcels for one level. They are unpacked a store at a time, so that few tallies are alive at once. */
public final class Inbox {
    private final Int2ObjectMap<List<Section>> sectionsByStore = new Int2ObjectOpenHashMap<>();

    public Inbox(List<Parcel> parcels) {
        for (Parcel parcel : parcels) {
            ByteReader reader = new ByteReader(parcel.bytes(), parcel.offset(), parcel.length());
            while (reader.hasRemaining()) {
                int store = reader.readInt();
                int length = reader.readInt();
                int tallies = reader.readInt();
                sectionsByStore
                        .computeIfAbsent(store, _ -> new ArrayList<>())
                        .add(new Section(parcel, reader.position(), tallies));
                reader.skip(length);
            }
        }
    }

    /** The sum of what all shards sent for each entry of the store, leaving out those that cancel. */
    public List<Tally> take(StoreNode.Derived store) {
        List<Section> sections = sectionsByStore.remove(store.index());
        if (sections == null) {
            return List.of();
        }
        KeyMap<Tally> sums =
                new KeyMap<>(sections.stream().mapToInt(Section::tallies).sum());
        Function<byte[], Tally> newTally = store.operator()::newTally;
        for (Section section : sections) {
            byte[] bytes = section.parcel.bytes();
            ByteReader reader = new ByteReader(bytes, section.offset);
            for (int read = 0; read < section.tallies; read++) {
                int keyLength = reader.readVarInt();
                Tally sum = sums.computeIfAbsent(bytes, reader.position(), keyLength, newTally);
                reader.skip(keyLength);
                sum.addFrom(reader);
            }
        }
        List<Tally> tallies = new ArrayList<>(sums.values());
        tallies.removeIf(Tally::isEmpty);
        return tallies;
    }

    private record Section(Parcel parcel, int offset, int tallies) {}
}
