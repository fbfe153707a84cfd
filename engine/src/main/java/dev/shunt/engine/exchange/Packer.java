package dev.shunt.engine.exchange;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sorts one shard's partial aggregates for one level into parcels, where they take a fraction of the room of objects. */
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

    public void add(StoreNode store, int inlet, List<PartialAggregate> partials) {
        for (PartialAggregate partial : partials) {
            if (!partial.isEmpty()) {
                add(shardOf(store.store(), partial.key(), partial.key().length), inlet, partial);
            }
        }
    }

    /** Packs the partial aggregates for other shards than one, and returns those for that one as they are. */
    public List<PartialAggregate> addForOthers(int own, StoreNode store, List<PartialAggregate> partials) {
        List<PartialAggregate> kept = new ArrayList<>(partials.size());
        for (PartialAggregate partial : partials) {
            if (!partial.isEmpty()) {
                int shard = shardOf(store.store(), partial.key(), partial.key().length);
                if (shard == own) {
                    kept.add(partial);
                } else {
                    add(shard, store.index(), partial);
                }
            }
        }
        return kept;
    }

    private void add(int shard, int inlet, PartialAggregate partial) {
        add(shard, inlet, Section.spell(partial, scratch), partial.key().length);
    }

    private int shardOf(Store store, byte[] key, int keyLength) {
        boolean byWholeKey = store instanceof Store.Groups groups && groups.partitionWidth() == groups.keyWidth();
        int length = byWholeKey ? keyLength : Keys.lengthOf(key, store.partitionWidth());
        return Partitioner.shardOf(key, length, destinations.length);
    }

    private void add(int shard, int inlet, ByteWriter partial, int keyLength) {
        if (destinations[shard] == null) {
            destinations[shard] = new Destination(parcels.isEmpty() ? FIRST_BUFFER_BYTES : FULL_BUFFER_BYTES);
        }
        destinations[shard].add(inlet, partial, keyLength);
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
        private int partials;

        Destination(int capacity) {
            writer = new ByteWriter(capacity);
        }

        void add(int next, ByteWriter partial, int keyLength) {
            if (next != inlet) {
                endSection();
                inlet = next;
                writer.writeInt(inlet);
                writer.writeInt(0);
                writer.writeInt(0);
                sectionStart = writer.size();
            }
            Section.write(writer, partial, keyLength);
            partials++;
        }

        void endSection() {
            if (partials > 0) {
                ByteBuffer.wrap(writer.array())
                        .putInt(sectionStart - 2 * Integer.BYTES, writer.size() - sectionStart)
                        .putInt(sectionStart - Integer.BYTES, partials);
                partials = 0;
            }
        }
    }
}
