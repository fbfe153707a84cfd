package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.storage.CheckpointId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The staged checkpoints in one replica's folder. For one thread at a time. */
final class StagedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StagedFiles.class);

    private final Path folder;
    private final Map<CheckpointId, StagedFile> files = new HashMap<>();

    StagedFiles(Path folder) {
        this.folder = folder;
    }

    /** Finds the files that an earlier process left. It may have died before it flushed their names. */
    void recover() throws IOException {
        for (Path path : Disk.list(folder)) {
            Optional<StagedFile> file = StagedFile.named(path);
            if (file.isPresent() && verify(file.get())) {
                files.put(file.get().id(), file.get());
            }
        }
        Disk.flush(folder);
    }

    Map<CheckpointId, StagedFile> byId() {
        return Map.copyOf(files);
    }

    /** Moves a flushed file in from another folder. */
    void add(StagedFile file, Path fromFolder) throws IOException {
        Disk.createFolder(folder);
        Disk.move(file.in(fromFolder), file.in(folder));
        StagedFile earlier = files.put(file.id(), file);
        if (earlier != null && !earlier.equals(file)) {
            Files.deleteIfExists(earlier.in(folder));
        }
    }

    /** Reads a file, and removes it if it is damaged. */
    boolean verify(StagedFile file) throws IOException {
        if (file.isIntactIn(folder)) {
            return true;
        }
        LOG.error("{} is damaged and is discarded", file.in(folder));
        remove(file);
        return false;
    }

    void remove(StagedFile file) throws IOException {
        files.remove(file.id(), file);
        Files.deleteIfExists(file.in(folder));
    }

    /** Links those that another replica lacks. */
    void linkInto(Path target, Holdings other) throws IOException {
        for (StagedFile file : files.values()) {
            boolean lacked = file.id().number() > other.installed().number()
                    && !other.staged().containsKey(file.id());
            if (lacked && !Files.exists(file.in(target))) {
                Files.createLink(file.in(target), file.in(folder));
            }
        }
    }

    /** For when the whole folder is gone. */
    void forget() {
        files.clear();
    }
}
