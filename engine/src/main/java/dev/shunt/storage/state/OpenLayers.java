package dev.shunt.storage.state;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.disk.LayerChains;
import dev.shunt.storage.memory.EntryTable;
import dev.shunt.storage.memory.ShardCache;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** Opens a led shard's layers, and collects what the open epoch does to them. */
final class OpenLayers {
    private final History history;
    private final ShardCache cache;
    private final MirrorKeeper mirrors;
    private final Set<OpenLayer> written = new LinkedHashSet<>();
    private final Set<Integer> dropped = new HashSet<>();
    private int nextNumber;
    private long epoch;

    OpenLayers(History history, ShardCache cache, MirrorKeeper mirrors) {
        this.history = history;
        this.cache = cache;
        this.mirrors = mirrors;
        epoch = history.view().epoch() + 1;
        nextNumber = history.view().layout().nextLayer();
    }

    long epoch() {
        return epoch;
    }

    SealedLayer sealed(int number) {
        return history.viewToRead().layer(number);
    }

    int nextNumber() {
        return nextNumber;
    }

    /** Opens a layer that the shard had when it began to be led. */
    OpenLayer open(int number) {
        boolean empty = !history.view().images().containsKey(number);
        return new OpenLayer(number, this, new EntryTable(cache, empty), mirrors.open(number));
    }

    OpenLayer create() {
        return open(nextNumber++);
    }

    void drop(OpenLayer layer) {
        written.remove(layer);
        dropped.add(layer.number());
        mirrors.drop(layer.number());
        layer.drop();
    }

    void written(OpenLayer layer) {
        written.add(layer);
    }

    StateSnapshot seal(LayerChains layout) {
        Int2ObjectMap<Run> runs = new Int2ObjectOpenHashMap<>(written.size());
        for (OpenLayer layer : written) {
            runs.put(layer.number(), layer.seal());
        }
        StateSnapshot snapshot = history.seal(layout, dropped, runs);
        written.clear();
        dropped.clear();
        cache.shrink(epoch++);
        return snapshot;
    }
}
