package dev.shunt.engine.exchange;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.Tally;
import dev.shunt.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sorts one shard's tallies for one level into parcels, where they take a fraction of the room of objects. */
public final class Packer {
    /** Just under a power of two, so that a full parcel nearly fills its buffer. */
    private static final int PARCEL_BYTES = 120 << 10;

    private static final int FIRST_BUFFER_BYTES = 512;

    /** Once one parcel has filled up, the next will likely do so too. */
    private static final int FULL_BUFFER_BYTES = 128 << 10;

    private final Destination[] destinations;
    private final List<Parcel> parcels = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();

    public Packer(int shardCount) {
        this.destinations = new Destination[shardCount];
    }

    public void add(StoreNode store, int inlet, List<Tally> tallies) {
        for (Tally tally : tallies) {
            if (!tally.isEmpty()) {
                add(shardOf(store.store(), tally.key(), tally.key().length), inlet, tally);
            }
        }
    }

    /** Packs the tallies for other shards than one, and returns those for that one as they are. */
    public List<Tally> addForOthers(int own, StoreNode store, List<Tally> tallies) {
        List<Tally> kept = new ArrayList<>(tallies.size());
        for (Tally tally : tallies) {
            if (!tally.isEmpty()) {
                int shard = shardOf(store.store(), tally.key(), tally.key().length);
                if (shard == own) {
                    kept.add(tally);
                } else {
                    add(shard, store.index(), tally);
                }
            }
        }
        return kept;
    }

    private void add(int shard, int inlet, Tally tally) {
        add(shard, inlet, Section.spell(tally, scratch), tally.key().length);
    }

    /** {@code tally} holds an entry's key, and after it the amounts. */
    public void add(int inlet, Store store, ByteWriter tally, int keyLength) {
        add(shardOf(store, tally.array(), keyLength), inlet, tally, keyLength);
    }

    private int shardOf(Store store, byte[] key, int keyLength) {
        boolean byWholeKey = store instanceof Store.Groups groups && groups.partitionWidth() == groups.keyWidth();
        int length = byWholeKey ? keyLength : Keys.lengthOf(key, store.partitionWidth());
        return Partitioner.shardOf(key, length, destinations.length);
    }

    private void add(int shard, int inlet, ByteWriter tally, int keyLength) {
        if (destinations[shard] == null) {
            destinations[shard] = new Destination(parcels.isEmpty() ? FIRST_BUFFER_BYTES : FULL_BUFFER_BYTES);
        }
        destinations[shard].add(inlet, tally, keyLength);
        if (destinations[shard].writer.size() >= PARCEL_BYTES) {
            seal(shard);
        }
    }

    private void seal(int shard) {
        Destination destination = destinations[shard];
        if (destination != null) {
            destination.endSection();
            parcels.add(new Parcel(shard, destination.writer.array(), 0, destination.writer.size()));
            destinations[shard] = null;
        }
    }

    public List<Parcel> finish() {
        for (int shard = 0; shard < destinations.length; shard++) {
            seal(shard);
        }
        return parcels;
    }

    private static final class Destination {
        private final ByteWriter writer;
        private int inlet = -1;
        private int sectionStart;
        private int tallies;

        Destination(int capacity) {
            writer = new ByteWriter(capacity);
        }

        void add(int next, ByteWriter tally, int keyLength) {
            if (next != inlet) {
                endSection();
                inlet = next;
                writer.writeInt(inlet);
                writer.writeInt(0);
                writer.writeInt(0);
                sectionStart = writer.size();
            }
            Section.write(writer, tally, keyLength);
            tallies++;
        }

        void endSection() {
            if (tallies > 0) {
                ByteBuffer.wrap(writer.array())
                        .putInt(sectionStart - 2 * Integer.BYTES, writer.size() - sectionStart)
                        .putInt(sectionStart - Integer.BYTES, tallies);
                tallies = 0;
            }
        }
    }
}
