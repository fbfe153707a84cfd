package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.engine.segment.SegmentIndex;
import dev.shunt.engine.segment.SegmentWriter;
import dev.shunt.operator.PartShape;
import dev.shunt.value.vector.PackedColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * An external sort of all that one shard was sent for one segment. Rows that fit one task are sorted at once. More are sorted
 * in runs, side by side, so that a hot shard does not leave the other cores idle, and the runs are then merged.
 */
final class SegmentSort {
    private record Received(Chunks.Chunk chunk, long unpackedBytes) {}

    private record SortedRun(SegmentIndex index, List<Chunks.Chunk> blocks) {}

    private final BulkBuilder builder;
    private final RunningBackfill owner;
    private final PartShape shape;
    private final Chunks chunks;
    private final BuiltSegment result;
    private final List<Received> received = new ArrayList<>();
    private final List<SortedRun> runs = new ArrayList<>();
    private int runsWanted;

    SegmentSort(BulkBuilder builder, RunningBackfill owner, PartShape shape, Chunks chunks) {
        this.builder = builder;
        this.owner = owner;
        this.shape = shape;
        this.chunks = chunks;
        this.result = new BuiltSegment(chunks);
    }

    private SegmentWriter newWriter(Consumer<byte[]> blocks) {
        return new SegmentWriter(shape.rows().order(), builder.resources.sizes().blockRows(), blocks);
    }

    BuiltSegment result() {
        return result;
    }

    Chunks.Chunk add(byte[] chunk) {
        var entry = new Received(chunks.put(chunk), unpackedBytes(new PackedColumns(chunk).rows(), chunk.length));
        synchronized (this) {
            received.add(entry);
        }
        return entry.chunk;
    }

    /** A long for each value, a few for sorting, and the dictionaries' objects. */
    private long unpackedBytes(long rows, long packedBytes) {
        return rows * Long.BYTES * (shape.rows().width() + 3) + 2 * packedBytes;
    }

    /** Once every chunk has come. */
    void start() {
        List<List<Chunks.Chunk>> batches = divide();
        if (batches.isEmpty()) {
            result.finish(newWriter(result::add).finish());
        }
        batches.forEach(batch -> builder.scheduler.add(task(() -> {
            sort(batch);
            return false;
        })));
    }

    private synchronized List<List<Chunks.Chunk>> divide() {
        long all = received.stream().mapToLong(Received::unpackedBytes).sum();
        long each = Math.ceilDiv(all, Math.max(1, Math.ceilDiv(all, builder.resources.taskBytes())));
        var batches = new ArrayList<List<Chunks.Chunk>>();
        long bytes = each;
        for (Received next : received) {
            if (bytes >= each) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(next.chunk);
            bytes += next.unpackedBytes;
        }
        received.clear();
        runsWanted = batches.size();
        return batches;
    }

    private void sort(List<Chunks.Chunk> batch) {
        WeightedBatch sorted = shape.rows()
                .consolidate(shape.rows()
                        .concatenate(batch.stream()
                                .map(chunk -> new PackedColumns(chunks.take(chunk)))
                                .map(packed -> WeightedBatch.unpack(packed, 0, packed.rows()))
                                .toList()));
        if (runsWanted == 1) {
            var writer = newWriter(result::add);
            write(sorted, writer);
            result.finish(owner.counted(writer.finish()));
            return;
        }
        var blocks = new ArrayList<Chunks.Chunk>();
        var writer = newWriter(block -> blocks.add(chunks.put(block)));
        writer.add(sorted);
        if (addRun(new SortedRun(owner.counted(writer.finish()), blocks))) {
            builder.scheduler.add(task(new Merge()::step));
        }
    }

    private synchronized boolean addRun(SortedRun run) {
        runs.add(run);
        return runs.size() == runsWanted;
    }

    private void write(WeightedBatch rows, SegmentWriter writer) {
        if (rows.hasNegativeWeight()) {
            result.noteRetractions();
        }
        writer.add(rows);
    }

    private BuildTask task(BooleanSupplier step) {
        return new BuildTask() {
            @Override
            public List<RunningBackfill> owners() {
                return List.of(owner);
            }

            @Override
            public boolean step() {
                return step.getAsBoolean();
            }
        };
    }

    /**
     * Merging row by row would touch every column of every run in turn. So the runs' fences cut the positions into ranges
     * that fit the processor's cache, and each range is gathered from all runs and sorted as before.
     */
    private final class Merge {
        private static final long MOST_RANGE_BYTES = 8 << 20;

        private final SegmentWriter writer = newWriter(result::add);
        private final List<SegmentCursor> cursors = new ArrayList<>();
        private final List<byte[]> fences = new ArrayList<>();
        private final int blocksInRange;
        private int next;

        Merge() {
            long bytes = 0;
            for (SortedRun run : runs) {
                var cursor = new SegmentCursor(
                        run.index,
                        block -> chunks.take(run.blocks.get(block)),
                        shape.rows().order());
                cursor.seek(Keys.EMPTY);
                cursors.add(cursor);
                fences.addAll(Arrays.asList(run.index.fences()));
                bytes += unpackedBytes(run.index.rows(), run.index.bytesBetween(Keys.EMPTY, null));
            }
            fences.sort(Arrays::compareUnsigned);
            long rangeBytes = Math.min(MOST_RANGE_BYTES, builder.resources.taskBytes());
            blocksInRange = Math.clamp(rangeBytes * fences.size() / Math.max(1, bytes), 1, Integer.MAX_VALUE / 2);
        }

        boolean step() {
            if (next == fences.size()) {
                result.finish(writer.finish());
                return false;
            }
            next = Math.min(fences.size(), next + blocksInRange);
            var pieces = new ArrayList<WeightedBatch>();
            cursors.forEach(cursor -> cursor.takeThrough(fences.get(next - 1), pieces::add));
            if (!pieces.isEmpty()) {
                write(shape.rows().consolidate(shape.rows().concatenate(pieces)), writer);
            }
            return true;
        }
    }
}
