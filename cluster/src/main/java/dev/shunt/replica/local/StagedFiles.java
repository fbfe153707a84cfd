package dev.shunt.replica.local;

import dev.shunt.replica.files.Disk;
import dev.shunt.storage.CheckpointId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The staged checkpoints in one replica's folder. For one thread at a time. */
final class StagedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StagedFiles.class);

    private final Path folder;
    private final Map<CheckpointId, StagedFile> files = new HashMap<>();
    /** They do not count, but stay on disk: each may be the last copy, and the error may pass. */
    private final Set<StagedFile> damaged = new HashSet<>();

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
        damaged.remove(file);
        StagedFile earlier = files.put(file.id(), file);
        if (earlier != null && !earlier.equals(file)) {
            Files.deleteIfExists(earlier.in(folder));
        }
    }

    /** Reads a file, and stops counting it if it is damaged. */
    boolean verify(StagedFile file) {
        if (isIntact(file)) {
            return true;
        }
        LOG.error("{} is damaged. It is kept, but not used", file.in(folder));
        files.remove(file.id(), file);
        damaged.add(file);
        return false;
    }

    List<StagedFile> damaged() {
        return List.copyOf(damaged);
    }

    /** Counts the damaged files again that can now be read. */
    void retry() {
        for (StagedFile file : damaged()) {
            if (isIntact(file) && files.putIfAbsent(file.id(), file) == null) {
                damaged.remove(file);
            }
        }
    }

    private boolean isIntact(StagedFile file) {
        try {
            return file.isIntactIn(folder);
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file.in(folder), e.toString());
            return false;
        }
    }

    void remove(StagedFile file) throws IOException {
        files.remove(file.id(), file);
        damaged.remove(file);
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
        damaged.clear();
    }
}
