package dev.shunt.engine.build;

import dev.shunt.topology.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * What one node has of a backfill that its shards have not saved yet. It is guarded by its {@link RunningBackfill}.
 *
 * <p>A range ends when all scans on all nodes stand still and all that they sent has arrived. One epoch then saves, on
 * every shard, the chunks and the points of the scans, so any checkpoint has both or neither.
 */
final class OpenRange {
    private record Unsaved(int segment, Chunks.Chunk chunk) {}

    private final Chunks chunks;
    private final Map<ShardId, Queue<Unsaved>> unsaved = new TreeMap<>();
    private final Map<ShardId, Long> unsavedBytes = new TreeMap<>();
    private final Map<ShardId, ScanPoint[]> points = new TreeMap<>();
    private final Set<ScanTask> paused = new HashSet<>();
    private boolean pausing;
    /** A backfill that ends within its first range saves nothing. */
    private boolean saving;

    OpenRange(Chunks chunks, Set<ShardId> led, int sources) {
        this.chunks = chunks;
        for (ShardId shard : led) {
            unsaved.put(shard, new ArrayDeque<>());
            unsavedBytes.put(shard, 0L);
            points.put(shard, new ScanPoint[sources]);
        }
    }

    void received(ShardId shard, int segment, Chunks.Chunk chunk) {
        unsaved.get(shard).add(new Unsaved(segment, chunk));
        unsavedBytes.merge(shard, (long) chunk.length, Long::sum);
    }

    /** On the shard that has most. */
    long bytesToSave() {
        return saving ? unsavedBytes.values().stream().reduce(0L, Math::max) : 0;
    }

    void pause() {
        pausing = true;
        saving = true;
    }

    boolean isPausing() {
        return pausing;
    }

    boolean awaits(ScanTask scan) {
        return pausing && !paused.contains(scan);
    }

    void reached(ScanTask scan, ShardId shard, int source, ScanPoint point) {
        points.get(shard)[source] = point;
        if (pausing && point.position() != null) {
            paused.add(scan);
        }
    }

    boolean hasPaused(int scans) {
        return pausing && paused.size() == scans;
    }

    /** The oldest chunks of each shard, until they pass so many bytes. They count only once the range has ended. */
    Map<ShardId, ShuffledRows> takePart(long mostBytes) {
        var taken = new TreeMap<ShardId, ShuffledRows>();
        unsaved.keySet()
                .forEach(shard -> taken.put(shard, new ShuffledRows(take(shard, saving ? mostBytes : 0), List.of())));
        return taken;
    }

    /** Ends the range, and lets the scans go on with the next. */
    Map<ShardId, ShuffledRows> takeRest() {
        var taken = new TreeMap<ShardId, ShuffledRows>();
        points.forEach((shard, own) -> taken.put(shard, new ShuffledRows(take(shard, Long.MAX_VALUE), List.of(own))));
        pausing = false;
        paused.clear();
        return taken;
    }

    private List<byte[]> take(ShardId shard, long mostBytes) {
        var entries = new ArrayList<byte[]>();
        long bytes = 0;
        while (bytes < mostBytes && !unsaved.get(shard).isEmpty()) {
            Unsaved next = unsaved.get(shard).remove();
            entries.add(ByteBuffer.allocate(Integer.BYTES + next.chunk.length)
                    .putInt(next.segment)
                    .put(chunks.read(next.chunk))
                    .array());
            bytes += next.chunk.length;
        }
        unsavedBytes.merge(shard, -bytes, Long::sum);
        return entries;
    }
}
