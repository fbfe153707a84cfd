package dev.shunt.storage.state;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFile;
import dev.shunt.trace.files.RunFileWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Keeps a run on the heap until it is large, and then writes it to a file of its own. */
final class SpillingRuns implements RunStore {
    /** As batches. A file costs a flush on each replica. */
    private static final long MOST_HEAP_BYTES = 1 << 20;

    private final FileMaker files;
    private final CheckedFiles.Action checkRoom;
    private final LongConsumer onGrowth;
    private final FileMaker.Use use;
    private final Consumer<SpillingRuns> onClose;
    private final Pins pins = new Pins();
    private final Set<NewFile> unfinished = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;
    private long fileBytes;

    /** @param onGrowth is told of the bytes that its files gain, and of their loss when it is closed */
    SpillingRuns(
            FileMaker files,
            CheckedFiles.Action checkRoom,
            LongConsumer onGrowth,
            FileMaker.Use use,
            Consumer<SpillingRuns> onClose) {
        this.files = files;
        this.checkRoom = checkRoom;
        this.onGrowth = onGrowth;
        this.use = use;
        this.onClose = onClose;
    }

    @Override
    public Output create(BatchShape shape, WorkContext work) {
        return new Output() {
            private final List<WeightedBatch> batches = new ArrayList<>();
            private long rows;
            private long bytes;
            private long mostBytes = MOST_HEAP_BYTES;
            private NewFile file;
            private RunFileWriter writer;

            @Override
            public void add(WeightedBatch more) {
                if (more.size() == 0) {
                    return;
                }
                if (writer != null) {
                    long before = file.size();
                    writer.add(more);
                    grow(file.size() - before);
                    return;
                }
                batches.add(more);
                rows += more.size();
                bytes += more.heapBytes();
                if (rows > work.sizes().bufferRows() || bytes > mostBytes) {
                    file = createFile();
                    writer = files.writerOf(file);
                    writer.begin(shape, work);
                    batches.forEach(writer::add);
                    batches.clear();
                    grow(file.size());
                }
            }

            @Override
            public void spill() {
                mostBytes = 0;
            }

            @Override
            public Run finish() {
                if (writer == null) {
                    Output heap = HEAP.create(shape, work);
                    batches.forEach(heap::add);
                    return heap.finish();
                }
                writer.end();
                FileRun run = writer.finish().getFirst();
                unfinished.remove(file);
                finished(run.saved().file());
                return run;
            }
        };
    }

    private NewFile createFile() {
        NewFile file = files.create(pins, use, _ -> checkRoom.run());
        unfinished.add(file);
        if (closed) {
            file.close();
        }
        return file;
    }

    private synchronized void grow(long bytes) {
        if (!closed) {
            fileBytes += bytes;
            onGrowth.accept(bytes);
        }
    }

    private synchronized void finished(RunFile file) {
        if (use != FileMaker.Use.TEMPORARY && !closed) {
            var _ = files.sendAhead(file);
        }
    }

    @Override
    public synchronized void close() {
        grow(-fileBytes);
        closed = true;
        onClose.accept(this);
        try (pins) {
            unfinished.forEach(NewFile::close);
        }
    }
}
