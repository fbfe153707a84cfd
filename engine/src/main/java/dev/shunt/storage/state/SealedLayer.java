package dev.shunt.storage.state;

import dev.shunt.storage.disk.DiskVersion;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Reads one layer of a view: its runs, then the disk or, unless it is null, the mirror of it. */
record SealedLayer(int layer, LayerImage image, DiskVersion disk, Run mirror) implements LayerReader {
    /** Stands for a key that only the disk can tell about. */
    private static final byte[] ASK_DISK = new byte[0];

    /** The layer without the runs after an epoch, for a reader who knows that its keys are not in those. */
    SealedLayer upTo(long epoch) {
        List<Run> runs = image.runs();
        int skipped = image.runsAfter(epoch);
        return skipped == 0
                ? this
                : new SealedLayer(
                        layer, new LayerImage(runs.subList(skipped, runs.size()), image.ceiling()), disk, mirror);
    }

    @Override
    public byte[] get(byte[] key) {
        byte[] value = fromMemory(key);
        return value == ASK_DISK ? disk.get(layer, key) : value;
    }

    @Override
    public byte[][] getAll(List<byte[]> keys) {
        byte[][] values = new byte[keys.size()][];
        List<byte[]> missing = new ArrayList<>();
        IntArrayList places = new IntArrayList();
        for (int i = 0; i < values.length; i++) {
            values[i] = fromMemory(keys.get(i));
            if (values[i] == ASK_DISK) {
                missing.add(keys.get(i));
                places.add(i);
            }
        }
        if (!missing.isEmpty()) {
            List<byte[]> found = disk.getAll(layer, missing);
            for (int i = 0; i < found.size(); i++) {
                values[places.getInt(i)] = found.get(i);
            }
        }
        return values;
    }

    private byte[] fromMemory(byte[] key) {
        for (Run run : image.runs()) {
            int index = run.find(key);
            if (index >= 0) {
                return run.value(index);
            }
        }
        if (!image.diskReaches(key)) {
            return null;
        }
        if (mirror == null) {
            return ASK_DISK;
        }
        int index = mirror.find(key);
        return index < 0 ? null : mirror.value(index);
    }

    long approximateBytes(byte[] from, byte[] until) {
        long saved = mirror == null ? disk.approximateBytes(layer, from, until) : mirror.bytesBetween(from, until);
        return saved
                + image.runs().stream()
                        .mapToLong(run -> run.bytesBetween(from, until))
                        .sum();
    }

    @Override
    public void addCursors(KeyRange range, List<Cursor> cursors) {
        for (Run run : image.runs()) {
            run.addCursor(range, cursors);
        }
        if (mirror != null) {
            mirror.addCursor(range, cursors);
        } else if (image.diskReaches(range.start())) {
            cursors.add(disk.cursor(layer, range));
        }
    }
}
