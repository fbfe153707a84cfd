package dev.shunt.replica.files;

import dev.shunt.trace.files.RunFile;
import java.util.List;

/** Files that another node may download for a while. */
public record Offer(long id, List<RunFile> files) {
    public long bytes() {
        return files.stream().mapToLong(RunFile::bytes).sum();
    }
}
