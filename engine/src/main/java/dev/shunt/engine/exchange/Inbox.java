package dev.shunt.engine.exchange;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.program.Inlet;
import dev.shunt.engine.program.StoreNode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What one shard was sent for one level. It is unpacked a piece at a time, on the shard's thread. */
public final class Inbox {
    public static final Inbox EMPTY = new Inbox();

    /** Some rows of one inlet. */
    public record Piece(Inlet inlet, Supplier<WeightedBatch> rows) {}

    private final Int2ObjectMap<List<Piece>> piecesByStore = new Int2ObjectOpenHashMap<>();

    private Inbox() {}

    /** One for each shard that gets anything, by its number. */
    public static Int2ObjectMap<Inbox> sort(List<Parcel> parcels, List<Inlet> inlets) {
        var inboxes = new Int2ObjectOpenHashMap<Inbox>();
        for (Parcel parcel : parcels) {
            Inlet inlet = inlets.get(parcel.inlet());
            switch (parcel) {
                case Parcel.Plain plain -> add(inboxes, plain.shard(), new Piece(inlet, plain::rows));
                case Parcel.Packed packed -> {
                    for (int index = 0; index < packed.shards().length; index++) {
                        int place = index;
                        add(inboxes, packed.shards()[place], new Piece(inlet, () -> packed.unpack(place)));
                    }
                }
            }
        }
        return inboxes;
    }

    private static void add(Int2ObjectMap<Inbox> inboxes, int shard, Piece piece) {
        inboxes.computeIfAbsent(shard, _ -> new Inbox())
                .piecesByStore
                .computeIfAbsent(piece.inlet.target().index(), _ -> new ArrayList<>())
                .add(piece);
    }

    public boolean isEmpty() {
        return piecesByStore.isEmpty();
    }

    public List<Piece> take(StoreNode store) {
        List<Piece> pieces = isEmpty() ? null : piecesByStore.remove(store.index());
        return pieces == null ? List.of() : pieces;
    }
}
