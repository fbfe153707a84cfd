package dev.shunt.engine.build;

import dev.shunt.operator.PartShape;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The runs that one backfill has made for one shard. Safe from any thread. */
final class BuiltShard {
    private record Unsaved(ScanRange range, PartShape part, Run run) {}

    final ShardSnapshot snapshot;
    private final ShuffleMemory memory;
    private final List<Unsaved> unsaved = new ArrayList<>();
    private Map<String, Trace> saved;

    /** Of the unsaved runs. The shard's state accounts for the others. */
    private long heapBytes;

    private boolean closed;

    /** What an epoch attaches. Null until that is ready. */
    volatile BuiltRuns result;

    BuiltShard(ShardSnapshot snapshot, ShuffleMemory memory) {
        this.memory = memory;
        this.snapshot = snapshot;
        saved = snapshot.saved().parts();
    }

    synchronized void add(ScanRange range, PartShape part, Run run) {
        unsaved.add(new Unsaved(range, part, run));
        charge(run.heapBytes());
    }

    /** @param before as the shard's state has them now, since a checkpoint may have moved small runs off the heap */
    synchronized SavedRanges save(ScanRange range, ScanPoint[] reached, SavedRanges before) {
        saved = with(
                before.parts(),
                unsaved.stream().filter(each -> each.range == range).toList());
        unsaved.removeIf(each -> each.range == range);
        charge(unsaved.stream().mapToLong(each -> each.run.heapBytes()).sum() - heapBytes);
        List<ScanPoint> points = IntStream.range(0, reached.length)
                .mapToObj(pass -> new ScanPoint(
                        reached[pass].position(), before.points().get(pass).rowsRead() + reached[pass].rowsRead()))
                .toList();
        return new SavedRanges(points, saved);
    }

    synchronized Map<String, Trace> parts() {
        return with(saved, unsaved);
    }

    private static Map<String, Trace> with(Map<String, Trace> parts, List<Unsaved> more) {
        var all = new TreeMap<>(parts);
        for (Unsaved each : more) {
            String name = each.part.name();
            all.put(name, all.getOrDefault(name, Trace.empty(each.part.rows())).attach(each.run));
        }
        return all;
    }

    private synchronized void charge(long bytes) {
        if (!closed) {
            heapBytes += bytes;
            memory.keptOnHeap(bytes);
        }
    }

    void close() {
        synchronized (this) {
            charge(-heapBytes);
            closed = true;
        }
        snapshot.runs().close();
        snapshot.temporaryRuns().close();
    }
}
