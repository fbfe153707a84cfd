package dev.shunt.storage.state;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.disk.Layout;
import dev.shunt.storage.memory.CacheAccount;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** All the layers of a led shard, and what the open epoch has done to them. */
final class OpenLayers {
    /** Emptying a smaller table frees little, and makes its misses cost a read of the disk. */
    private static final long SMALL_TABLE_BYTES = 64 * 1024;

    private final History history;
    private final CacheAccount account;
    /** The next to evict from comes first. */
    private final Int2ObjectLinkedOpenHashMap<OpenLayer> layers = new Int2ObjectLinkedOpenHashMap<>();

    private final Set<OpenLayer> written = new LinkedHashSet<>();
    private final Set<Integer> dropped = new HashSet<>();
    private int nextNumber;
    private long epoch;

    OpenLayers(History history, CacheAccount account) {
        this.history = history;
        this.account = account;
        View view = history.view();
        epoch = view.epoch() + 1;
        nextNumber = view.layout().nextLayer();
        for (int number : view.layout().layers()) {
            layers.put(number, new OpenLayer(number, this, !view.images().containsKey(number)));
        }
    }

    long epoch() {
        return epoch;
    }

    View view() {
        return history.view();
    }

    CacheAccount account() {
        return account;
    }

    int nextNumber() {
        return nextNumber;
    }

    OpenLayer get(int number) {
        return layers.get(number);
    }

    OpenLayer create() {
        OpenLayer layer = new OpenLayer(nextNumber++, this, true);
        layers.put(layer.number(), layer);
        return layer;
    }

    void drop(OpenLayer layer) {
        layers.remove(layer.number());
        written.remove(layer);
        dropped.add(layer.number());
        account.add(-layer.cacheBytes());
    }

    void written(OpenLayer layer) {
        written.add(layer);
    }

    StateSnapshot seal(Layout layout) {
        Int2ObjectMap<Run> runs = new Int2ObjectOpenHashMap<>(written.size());
        for (OpenLayer layer : written) {
            runs.put(layer.number(), layer.seal());
        }
        StateSnapshot snapshot = history.seal(layout, dropped, runs);
        written.clear();
        dropped.clear();
        shrinkCache();
        epoch++;
        return snapshot;
    }

    /** A clock over the tables. The second round empties the large ones, and the third the rest. */
    private void shrinkCache() {
        int count = layers.size();
        for (int step = 0; step < 4 * count && account.mustShrink(); step++) {
            OpenLayer layer = layers.getAndMoveToLast(layers.firstIntKey());
            if (layer.cacheBytes() > (step < 2 * count ? SMALL_TABLE_BYTES : 0)) {
                layer.evict();
            }
        }
    }
}
