package dev.shunt.engine.shard;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Router;
import dev.shunt.engine.exchange.ShardOutput;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.program.Inlet;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The rows that a shard's inputs have made. They wait until their store's level, so that all its inputs add up. */
final class Outgoing {
    /** So many are routed early. Rows that spread more widely gain little from meeting here, and these fit the processor's cache. */
    private static final int MOST_ROWS = 16 << 10;

    private static final int MOST_LONG_BYTES = 256 << 10;

    private final ShardId own;
    private final Router router;
    private final ShardGuard guard;
    private final Sizes sizes;

    private final Int2ObjectMap<Waiting> byLevel = new Int2ObjectOpenHashMap<>();
    private final BitSet levels = new BitSet();

    /** All that waits for one level. */
    private final class Waiting {
        private final Int2ObjectMap<Gathered> byInlet = new Int2ObjectLinkedOpenHashMap<>();
        private final List<Parcel> parcels = new ArrayList<>();
        private final WorkContext.Reservation memory = guard.buffers().newReservation();
        private long plainBytes;

        void route(Inlet inlet, WeightedBatch rows) {
            long bytes = rows.heapBytes();
            boolean fits = memory.tryResize(plainBytes + bytes);
            plainBytes += fits ? bytes : 0;
            router.route(inlet, rows, !fits, parcels);
        }
    }

    /** One inlet's rows that have yet to be added up and routed. */
    private static final class Gathered {
        private final Inlet inlet;
        private final List<WeightedBatch> batches = new ArrayList<>();
        private int rows;
        private long longBytes;

        Gathered(Inlet inlet) {
            this.inlet = inlet;
        }
    }

    Outgoing(ShardId own, Router router, ShardGuard guard, Sizes sizes) {
        this.own = own;
        this.router = router;
        this.guard = guard;
        this.sizes = sizes;
    }

    /** Call it on behalf of the inlet's store. */
    void add(Inlet inlet, WeightedBatch rows) {
        if (rows.size() == 0) {
            return;
        }
        levels.set(inlet.target().level());
        Waiting waiting = byLevel.computeIfAbsent(inlet.target().level(), _ -> new Waiting());
        Gathered gathered = waiting.byInlet.computeIfAbsent(inlet.number(), _ -> new Gathered(inlet));
        gathered.batches.add(rows);
        gathered.rows += rows.size();
        gathered.longBytes += LongBytes.of(rows);
        if (gathered.rows >= Math.min(MOST_ROWS, sizes.bufferRows()) || gathered.longBytes > MOST_LONG_BYTES) {
            waiting.route(inlet, addUp(gathered));
        }
    }

    /** Whole rows seldom repeat, and the shard that gets them must sort them anyway. So only those of groups are added up here. */
    private WeightedBatch addUp(Gathered gathered) {
        BatchShape shape = gathered.inlet.shape();
        WeightedBatch rows = shape.concatenate(gathered.batches);
        if (gathered.inlet.target().store() instanceof Store.Groups || gathered.longBytes > 0) {
            rows = shape.consolidate(rows);
        }
        guard.countEntries(rows.size(), gathered.longBytes > 0 ? LongBytes.of(rows) : 0);
        gathered.batches.clear();
        gathered.rows = 0;
        gathered.longBytes = 0;
        return rows;
    }

    /** Those for which rows wait. */
    BitSet levels() {
        return levels;
    }

    ShardOutput ship(int level, int busyLevel) {
        Waiting waiting = byLevel.remove(level);
        if (waiting == null) {
            return new ShardOutput(new Shipment(List.of(), busyLevel), Int2ObjectMaps.emptyMap());
        }
        var remnants = new Int2ObjectLinkedOpenHashMap<WeightedBatch>();
        for (Gathered gathered : waiting.byInlet.values()) {
            if (gathered.rows > 0) {
                Inlet inlet = gathered.inlet;
                guard.run(List.of(inlet.target().store().id()), _ -> {
                    WeightedBatch rows = addUp(gathered);
                    if (rows.size() >= sizes.batchRows()) {
                        waiting.route(inlet, rows);
                    } else if (!router.areAllFor(own.number(), inlet, rows)) {
                        remnants.put(inlet.number(), rows);
                    } else if (rows.size() > 0) {
                        waiting.parcels.add(new Parcel.Plain(inlet.number(), own.number(), rows));
                    }
                });
            }
        }
        waiting.memory.close();
        return new ShardOutput(new Shipment(waiting.parcels, busyLevel), remnants);
    }
}
