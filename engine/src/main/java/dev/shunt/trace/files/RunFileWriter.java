package dev.shunt.trace.files;

import dev.shunt.codec.Codec;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Writes one new file of runs, for a checkpoint, a merge or a backfill. The file is pinned until this is closed. By then a manifest or
 * another pin must name it, or the next checkpoint deletes it.
 */
public final class RunFileWriter implements AutoCloseable {
    private final CheckedFiles files;
    private final String name;
    private final Folder.Output output;
    private final ReplicaFiles.Pin pin;
    private final CRC32C checksum = new CRC32C();
    private final List<Function<Manifest.File, Run>> runs = new ArrayList<>();
    private long size;
    private long startOfRun;

    RunFileWriter(CheckedFiles files, String name, Folder.Output output, ReplicaFiles.Pin pin) {
        this.files = files;
        this.name = name;
        this.output = output;
        this.pin = pin;
    }

    /** Takes the next block, as a {@link RunWriter} gives it. */
    public void append(byte[] bytes) {
        CheckedFiles.run(name, () -> output.append(bytes));
        checksum.update(bytes);
        size += bytes.length;
    }

    /** Ends a run of the blocks that were appended since the last. */
    public void endRun(List<Run.Block> blocks) {
        byte[] index = Codec.encode(new FileRun.Index(blocks));
        long offset = startOfRun;
        long indexOffset = size;
        int indexBytes = index.length;
        int indexChecksum = RunWriter.checksum(index);
        append(index);
        startOfRun = size;
        runs.add(file -> new FileRun(
                files, new Manifest.SavedRun(file, offset, indexOffset, indexBytes, indexChecksum), blocks));
    }

    /** Flushes the file and its name, and gives its runs in the order in which they were ended. */
    public List<Run> finish() {
        CheckedFiles.run(name, () -> {
            output.sync();
            files.folder().sync();
        });
        var file = new Manifest.File(name, size, (int) checksum.getValue());
        return runs.stream().map(run -> run.apply(file)).toList();
    }

    @Override
    public void close() {
        try (pin) {
            CheckedFiles.run(name, output::close);
        }
    }
}
