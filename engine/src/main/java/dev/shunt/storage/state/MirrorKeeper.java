package dev.shunt.storage.state;

import dev.shunt.storage.disk.DiskVersion;
import dev.shunt.storage.memory.ShardMemory;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.Run;
import dev.shunt.storage.run.RunBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides at each install which layers are mirrored. A seek in RocksDB costs some ten microseconds, and a hash table
 * cannot answer a scan. So each layer earns the time that its reads cost or would have cost on disk, and pays from that
 * for loading its mirror and for merging each checkpoint into it. A mirror never costs much more than it saves.
 */
final class MirrorKeeper {
    // In nanoseconds, as journal/storage-memory.md measured them.
    private static final long SEEK_COST = 10_000;
    private static final long GET_COST = 3_000;
    private static final long LOAD_COST_EACH_ENTRY = 400;
    private static final long MERGE_COST_EACH_ENTRY = 40;
    /** Keeps an unread mirror for a few dozen checkpoints at most. */
    private static final int MOST_MERGES_SAVED_UP = 30;

    /** When room is scarce costs count several times, or a large layer that barely pays would keep out hot ones. */
    private static final double SCARCE_SHARE = 0.75;

    private static final int PRICE_WHEN_SCARCE = 4;

    private static final int LARGEST_BYTES = 16 << 20;
    private static final int LARGEST_VALUE_BYTES = 1 << 10;
    private static final int MOST_ENTRIES_LOADED_AT_ONCE = 500_000;
    private static final int FEWEST_ENTRIES_LOADED = 64;

    private final ShardMemory.Pool pool;
    private final Map<Integer, Demand> demands = new ConcurrentHashMap<>();
    private int loadAllowance;
    private long price;

    MirrorKeeper(ShardMemory.Pool pool) {
        this.pool = pool;
    }

    Demand open(int layer) {
        return demands.computeIfAbsent(layer, _ -> new Demand());
    }

    void drop(int layer) {
        demands.remove(layer);
    }

    Mirrors none() {
        return new Mirrors(pool);
    }

    /** The mirrors for a version of the disk that has a view's changes up to an epoch. */
    Mirrors advance(View view, long epoch, DiskVersion disk) {
        Mirrors next = none();
        loadAllowance = MOST_ENTRIES_LOADED_AT_ONCE;
        price = pool.share() > SCARCE_SHARE ? PRICE_WHEN_SCARCE : 1;
        try {
            demands.forEach((layer, demand) -> {
                LayerImage image = view.images().get(layer.intValue());
                Run mirror = image == null ? null : mirror(layer, demand, image, view, epoch, disk);
                if (mirror != null) {
                    next.put(layer, mirror);
                }
            });
        } catch (RuntimeException e) {
            next.clear();
            throw e;
        }
        return next;
    }

    private Run mirror(int layer, Demand demand, LayerImage image, View view, long epoch, DiskVersion disk) {
        Run old = view.mirrors().get(layer);
        if (old == null) {
            return pool.share() < 1 ? load(layer, demand, disk) : null;
        }
        List<Run> sources = new ArrayList<>(image.runs());
        sources.subList(0, image.runsAfter(epoch)).clear();
        sources.add(old);
        long cost = price * MERGE_COST_EACH_ENTRY * (old.size() + 1L);
        demand.earned.accumulateAndGet(MOST_MERGES_SAVED_UP * cost, Math::min);
        // The pool holds both the old mirrors and the new ones just now.
        if (demand.earned.addAndGet(-cost) < 0 || old.heapBytes() > LARGEST_BYTES || pool.share() > 2) {
            demand.entriesNeeded = old.size();
            demand.earned.set(0);
            return null;
        }
        return sources.size() == 1 ? old : Run.merge(sources, false);
    }

    /** Reads as much as the layer has earned. If that is not all of it, the next try waits for twice as much. */
    private Run load(int layer, Demand demand, DiskVersion disk) {
        long affordable = Math.min(demand.earned.get() / (price * LOAD_COST_EACH_ENTRY), loadAllowance);
        if (affordable <= demand.entriesNeeded) {
            return null;
        }
        RunBuilder run = new RunBuilder(0, 0);
        int entries = 0;
        try (Cursor cursor = disk.cursor(layer, KeyRange.ALL)) {
            while (cursor.next()) {
                run.add(cursor);
                loadAllowance--;
                if (++entries > affordable || run.heapBytes() > LARGEST_BYTES) {
                    demand.entriesNeeded = entries > affordable ? 2L * entries : Long.MAX_VALUE;
                    demand.earned.set(0);
                    return null;
                }
            }
        }
        return run.build(0, 0);
    }

    /** How much the leader reads one layer from the disk or its mirror. */
    static final class Demand {
        private final AtomicLong earned = new AtomicLong();
        private long entriesNeeded = FEWEST_ENTRIES_LOADED;

        void scanned() {
            earned.addAndGet(SEEK_COST);
        }

        /** Costs are by the entry, so a layer of large values would pay far too little for its room. */
        void lookedUp(int valueBytes) {
            earned.addAndGet(valueBytes > LARGEST_VALUE_BYTES ? 0 : GET_COST);
        }
    }
}
