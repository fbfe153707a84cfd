package dev.shunt.trace.files;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.RunSummary;
import dev.shunt.trace.RunWriter;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Writes runs, one after another, into a new file. */
public final class RunFileWriter {
    private final NewFile file;
    private final RunFormat format;
    private final List<Function<RunFile, FileRun>> runs = new ArrayList<>();

    private RunWriter open;
    private WorkContext workOfRun;

    public RunFileWriter(NewFile file, RunFormat format) {
        this.format = format;
        this.file = file;
    }

    /** Takes a run as it is, from the heap or from another file. */
    public void copy(Run run) {
        end(run.writeTo(file::append, format));
    }

    public void begin(BatchShape shape, WorkContext work) {
        open = new RunWriter(shape, work.sizes(), format, file::append);
        workOfRun = work;
    }

    /** Consolidated rows, all of which come after those added since {@link #begin}. */
    public void add(WeightedBatch rows) {
        open.add(rows);
        workOfRun.countWritten(rows.size());
    }

    public void end() {
        end(open.finish());
        open = null;
    }

    private void end(RunSummary summary) {
        long offset = file.size() - summary.bytes();
        runs.add(whole -> FileRun.open(file.files(), new SavedRun(whole, offset, summary)));
    }

    /** The runs so far, in their order, as they would be in this file. It reads nothing, so the file need not be finished. */
    public List<FileRun> runsIn(RunFile whole) {
        return runs.stream().map(run -> run.apply(whole)).toList();
    }

    public List<FileRun> finish() {
        return runsIn(file.finish());
    }
}
