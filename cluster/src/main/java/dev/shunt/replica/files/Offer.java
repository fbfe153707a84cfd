package dev.shunt.replica.files;

import java.util.List;

/** Files that another node may download for a while. */
public record Offer(long id, List<File> files) {
    public record File(String name, long bytes) {}

    public long bytes() {
        return files.stream().mapToLong(File::bytes).sum();
    }
}
