package dev.shunt.engine.exchange;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.Tally;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/** Sorts one shard's tallies for one level into parcels. Both ends do their coding on the shards' own threads. */
public final class Packer {
    private static final int PARCEL_BYTES = 256 << 10;

    private final IntPredicate isLocal;
    private final Parcel.Local[] local;
    private final ByteWriter[] remote;
    private final List<Parcel> parcels = new ArrayList<>();

    public Packer(int shardCount, IntPredicate isLocal) {
        this.isLocal = isLocal;
        this.local = new Parcel.Local[shardCount];
        this.remote = new ByteWriter[shardCount];
    }

    public void add(StoreNode store, List<Tally> tallies) {
        int partitionWidth = store.store().partitionWidth();
        for (Tally tally : tallies) {
            if (!tally.isEmpty()) {
                int shard = Partitioner.shardOf(tally.key(), Keys.lengthOf(tally.key(), partitionWidth), local.length);
                if (isLocal.test(shard)) {
                    addLocal(shard, store.index(), tally);
                } else {
                    addRemote(shard, store.index(), tally);
                }
            }
        }
    }

    private void addLocal(int shard, int store, Tally tally) {
        if (local[shard] == null || local[shard].store() != store) {
            local[shard] = new Parcel.Local(shard, store, new ArrayList<>());
            parcels.add(local[shard]);
        }
        local[shard].tallies().add(tally);
    }

    private void addRemote(int shard, int store, Tally tally) {
        if (remote[shard] == null) {
            remote[shard] = new ByteWriter();
        }
        ByteWriter writer = remote[shard];
        writer.writeVarLong(store);
        writer.writeVarLong(tally.key().length);
        writer.writeBytes(tally.key());
        tally.writeTo(writer);
        if (writer.size() >= PARCEL_BYTES) {
            seal(shard);
        }
    }

    private void seal(int shard) {
        if (remote[shard] != null) {
            parcels.add(new Parcel.Packed(shard, remote[shard].array(), 0, remote[shard].size()));
            remote[shard] = null;
        }
    }

    public List<Parcel> finish() {
        for (int shard = 0; shard < remote.length; shard++) {
            seal(shard);
        }
        return parcels;
    }

    /** Hands over each tally of a parcel, with its store's index. */
    public static void unpack(Parcel parcel, Program program, ObjIntConsumer<Tally> receiver) {
        switch (parcel) {
            case Parcel.Local(int _, int store, List<Tally> tallies) ->
                tallies.forEach(tally -> receiver.accept(tally, store));
            case Parcel.Packed(int _, byte[] bytes, int offset, int length) -> {
                ByteReader reader = new ByteReader(bytes, offset, length);
                while (reader.hasRemaining()) {
                    StoreNode.Derived store =
                            (StoreNode.Derived) program.stores().get(reader.readVarInt());
                    byte[] key = reader.readBytes(reader.readVarInt());
                    receiver.accept(store.operator().readTally(key, reader), store.index());
                }
            }
        }
    }
}
