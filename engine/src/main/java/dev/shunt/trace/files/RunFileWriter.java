package dev.shunt.trace.files;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.codec.Codec;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Writes runs, one after another, into a new file. */
public final class RunFileWriter {
    private final NewFile file;
    private final List<Function<RunFile, FileRun>> runs = new ArrayList<>();
    private long startOfRun;
    private RunWriter open;

    public RunFileWriter(NewFile file) {
        this.file = file;
    }

    /** Takes a run as it is, from the heap or from another file. */
    public void copy(Run run) {
        for (int block = 0; block < run.blocks().size(); block++) {
            append(run.read(block));
        }
        end(run.blocks());
    }

    public void begin(BatchShape shape, WorkContext work) {
        open = new RunWriter(shape.order(), this::append, work);
    }

    /** Consolidated rows, all of which come after those added since {@link #begin}. */
    public void add(WeightedBatch rows) {
        open.add(rows);
    }

    public void end() {
        end(open.blocks());
    }

    private void append(byte[] bytes) {
        file.append(bytes, 0, bytes.length);
    }

    private void end(List<Run.Block> blocks) {
        byte[] index = Codec.encode(new FileRun.Index(blocks));
        long offset = startOfRun;
        long indexOffset = file.size();
        int indexBytes = index.length;
        int indexChecksum = RunWriter.checksum(index);
        append(index);
        startOfRun = file.size();
        runs.add(whole ->
                new FileRun(file.files(), new SavedRun(whole, offset, indexOffset, indexBytes, indexChecksum), blocks));
    }

    /** The runs so far, in their order, as they would be in this file. It reads nothing, so the file need not be finished. */
    public List<FileRun> runsIn(RunFile whole) {
        return runs.stream().map(run -> run.apply(whole)).toList();
    }

    public List<FileRun> finish() {
        return runsIn(file.finish());
    }
}
