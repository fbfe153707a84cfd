package dev.shunt.storage.state;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.disk.CheckpointWriter;
import dev.shunt.storage.disk.Manifest;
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

    /** Writes the checkpoint's file, and flushes it. */
    public void write(RocksEnvironment environment, Path file) {
        try (CheckpointWriter writer = new CheckpointWriter(environment, file)) {
            writer.begin(manifest());
            for (int layer : view.images().keySet().intStream().sorted().toArray()) {
                writeLayer(writer, layer, view.images().get(layer).savedThrough(parentEpoch));
            }
            writer.finish();
        }
    }

    private Manifest manifest() {
        Map<Integer, byte[]> ceilings = new HashMap<>();
        view.images().forEach((layer, image) -> {
            byte[] ceiling = image.savedThrough(view.epoch()).ceiling();
            if (ceiling != null) {
                ceilings.put(layer, ceiling);
            }
        });
        return new Manifest(id, view.layout(), ceilings);
    }

    private static void writeLayer(CheckpointWriter writer, int layer, LayerImage overParent) {
        byte[] ceiling = overParent.ceiling();
        Cursor changes = Run.cursor(overParent.runs());
        while (changes.next()) {
            if (!changes.deleted() || (ceiling != null && changes.compareKey(ceiling) <= 0)) {
                writer.add(layer, changes);
            }
        }
    }
}
