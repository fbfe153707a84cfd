package dev.shunt.storage.state;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.disk.CheckpointManifest;
import dev.shunt.storage.disk.CheckpointWriter;
import dev.shunt.storage.disk.RocksEnvironment;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.Run;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The changes between a checkpoint and its parent, still in memory. Immutable, so any thread can write them out. */
public final class Cut {
    private final CheckpointId id;
    private final long parentEpoch;
    private final View view;

    Cut(CheckpointId id, long parentEpoch, View view) {
        this.id = id;
        this.parentEpoch = parentEpoch;
        this.view = view;
    }

    long epoch() {
        return view.epoch();
    }

    long parentEpoch() {
        return parentEpoch;
    }

    /** Writes the checkpoint's file, flushes it, and gives each space's part of its size. */
    public Map<Integer, Long> write(RocksEnvironment environment, Path file) {
        Map<Integer, Long> bytesByLayer = new HashMap<>();
        try (CheckpointWriter writer = new CheckpointWriter(environment, file)) {
            writer.begin(manifest());
            for (int layer : view.images().keySet().intStream().sorted().toArray()) {
                bytesByLayer.put(
                        layer,
                        writeLayer(writer, layer, view.images().get(layer).savedThrough(parentEpoch)));
            }
            writer.finish();
        }
        return apportion(file.toFile().length(), bytesByLayer);
    }

    /** The file is compressed by blocks, which layers share, so each gets a part in proportion to its entries' sizes. */
    private Map<Integer, Long> apportion(long fileBytes, Map<Integer, Long> bytesByLayer) {
        long all = bytesByLayer.values().stream().mapToLong(Long::longValue).sum();
        double compression = (double) fileBytes / Math.max(1, all);
        Map<Integer, Long> bytesBySpace = new HashMap<>();
        view.layout()
                .chains()
                .forEach((space, chain) -> bytesBySpace.put(
                        space, Math.round(compression * bytesByLayer.getOrDefault(chain.getFirst(), 0L))));
        return bytesBySpace;
    }

    private CheckpointManifest manifest() {
        Map<Integer, byte[]> ceilings = new HashMap<>();
        view.images().forEach((layer, image) -> {
            byte[] ceiling = image.savedThrough(view.epoch()).ceiling();
            if (ceiling != null) {
                ceilings.put(layer, ceiling);
            }
        });
        return new CheckpointManifest(id, view.layout(), ceilings);
    }

    private static long writeLayer(CheckpointWriter writer, int layer, LayerImage overParent) {
        byte[] ceiling = overParent.ceiling();
        Cursor changes = Run.cursor(overParent.runs());
        long bytes = 0;
        while (changes.next()) {
            if (!changes.deleted() || (ceiling != null && changes.compareKey(ceiling) <= 0)) {
                bytes += writer.add(layer, changes);
            }
        }
        return bytes;
    }
}
