package dev.shunt.storage.state;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.StorageException;
import dev.shunt.storage.disk.DiskVersion;
import dev.shunt.storage.disk.LayerChains;
import dev.shunt.storage.memory.BlockCache;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The sealed part of a led shard, and the only part that threads share. Seals add runs to it and installs trade runs
 * for a newer version of the disk. Each makes a new view, and the leader reads the newest without a lock.
 */
final class History implements AutoCloseable {
    private final RunLedger ledger;
    private final MirrorKeeper mirrorKeeper;
    private final BlockCache.Scope blocks;
    private final Map<CheckpointId, Cut> cuts = new HashMap<>();
    /** The leader may be reading these, until its next seal. */
    private final List<DiskVersion> superseded = new ArrayList<>();

    /** Null once closed. */
    private volatile View view;

    /** Whether the leader has read through a view in this epoch. If not, no superseded version need wait for a seal. */
    private volatile boolean reading;

    private long installedEpoch;
    /** No run may hold changes from both sides of a cut. */
    private long lastCutEpoch;

    History(DiskVersion disk, RunLedger ledger, MirrorKeeper mirrorKeeper, BlockCache.Scope blocks) {
        this.blocks = blocks;
        this.ledger = ledger;
        this.mirrorKeeper = mirrorKeeper;
        Int2ObjectOpenHashMap<LayerImage> images = new Int2ObjectOpenHashMap<>();
        disk.manifest().ceilings().forEach((layer, ceiling) -> {
            images.put(layer.intValue(), new LayerImage(List.of(), ceiling));
        });
        view = new View(0, disk.manifest().layout(), images, disk, mirrorKeeper.none());
    }

    View view() {
        View newest = view;
        if (newest == null) {
            throw new StorageException("The shard's state is closed");
        }
        return newest;
    }

    /** The newest view. Its version of the disk lasts until the next seal. */
    View viewToRead() {
        // This writes the flag and then reads the view, and an install does the reverse, so one sees the other.
        if (!reading) {
            reading = true;
        }
        return view();
    }

    void checkOpen() {
        view();
    }

    boolean isOpen() {
        return view != null;
    }

    synchronized StateSnapshot seal(LayerChains layout, Set<Integer> droppedLayers, Int2ObjectMap<Run> written) {
        View last = view();
        Int2ObjectOpenHashMap<LayerImage> images = last.images();
        if (!written.isEmpty() || !droppedLayers.isEmpty()) {
            images = images.clone();
            for (Int2ObjectMap.Entry<Run> entry : written.int2ObjectEntrySet()) {
                LayerImage before = images.getOrDefault(entry.getIntKey(), LayerImage.EMPTY);
                images.put(entry.getIntKey(), add(before, entry.getValue()));
            }
            for (int layer : droppedLayers) {
                images.getOrDefault(layer, LayerImage.EMPTY).runs().forEach(ledger::retired);
                images.remove(layer);
            }
        }
        View next = new View(last.epoch() + 1, layout, images, last.disk(), last.mirrors());
        view = next;
        reading = false;
        releaseSuperseded();
        return new ViewSnapshot(next, ledger, blocks);
    }

    private LayerImage add(LayerImage image, Run written) {
        LayerImage after = image.with(written, lastCutEpoch, ledger::retired);
        ledger.added(after.runs().getFirst());
        return after;
    }

    synchronized Cut cut(CheckpointId parent, CheckpointId checkpoint) {
        View last = view();
        long parentEpoch = epochOf(parent);
        // A follower may hold an earlier try under this name, so a second try must have the very same contents.
        Cut cut = cuts.computeIfAbsent(checkpoint, id -> new Cut(id, parentEpoch, last));
        if (cut.parentEpoch() != parentEpoch) {
            throw new IllegalArgumentException(checkpoint + " was already cut with another parent than " + parent);
        }
        lastCutEpoch = Math.max(lastCutEpoch, cut.epoch());
        return cut;
    }

    private long epochOf(CheckpointId checkpoint) {
        if (checkpoint.equals(view.disk().manifest().id())) {
            return installedEpoch;
        }
        Cut cut = cuts.get(checkpoint);
        if (cut == null) {
            throw new StorageException("The shard's state does not descend from " + checkpoint);
        }
        return cut.epoch();
    }

    /** Takes over a newer version of the disk. One that another leader cut says nothing of these runs, and is let go. */
    void installed(DiskVersion disk) {
        Cut cut = cutOf(disk.manifest().id());
        View before = view;
        if (cut == null || before == null) {
            disk.release();
            return;
        }
        // Slow, so it goes without the lock. Seals change none of the runs up to the cut, but by dropping a whole
        // layer.
        Mirrors mirrors = mirrorKeeper.none();
        try {
            mirrors = mirrorKeeper.advance(before, cut.epoch(), disk);
        } finally {
            adopt(disk, mirrors, cut);
        }
    }

    private synchronized Cut cutOf(CheckpointId checkpoint) {
        return cuts.get(checkpoint);
    }

    private synchronized void adopt(DiskVersion disk, Mirrors mirrors, Cut cut) {
        View last = view;
        if (last == null) {
            mirrors.clear();
            disk.release();
            return;
        }
        Int2ObjectOpenHashMap<LayerImage> images = last.images().clone();
        for (Int2ObjectMap.Entry<LayerImage> entry : images.int2ObjectEntrySet()) {
            List<Run> runs = entry.getValue().runs();
            LayerImage after = entry.getValue().savedThrough(cut.epoch());
            runs.subList(after.runs().size(), runs.size()).forEach(ledger::retired);
            entry.setValue(after);
        }
        view = new View(last.epoch(), last.layout(), images, disk, mirrors);
        last.mirrors().clear();
        superseded.add(last.disk());
        if (!reading) {
            releaseSuperseded();
        }
        installedEpoch = cut.epoch();
        cuts.keySet().removeIf(id -> id.number() <= disk.manifest().id().number());
    }

    private void releaseSuperseded() {
        superseded.forEach(DiskVersion::release);
        superseded.clear();
    }

    @Override
    public synchronized void close() {
        View last = view;
        if (last != null) {
            view = null;
            last.images().values().forEach(image -> image.runs().forEach(ledger::retired));
            last.mirrors().clear();
            cuts.clear();
            superseded.add(last.disk());
            releaseSuperseded();
        }
    }
}
