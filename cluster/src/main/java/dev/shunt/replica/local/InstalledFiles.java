package dev.shunt.replica.local;

import dev.shunt.replica.files.Scratch;
import dev.shunt.storage.CheckpointId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Hard links to the checkpoint files that a replica installed last, for another replica that missed them. They are in the
 * scratch folder, so a restart forgets them. For one thread at a time.
 */
final class InstalledFiles {
    private record Kept(StagedFile file, Scratch.Place folder, long bytes) {}

    private final Scratch scratch;
    private final SequencedMap<CheckpointId, Kept> files = new LinkedHashMap<>();
    private long bytes;

    InstalledFiles(Scratch scratch) {
        this.scratch = scratch;
    }

    /** Drops the oldest files for as long as all take more than {@code mostBytes}. */
    void add(StagedFile file, Path fromFolder, long mostBytes) throws IOException {
        if (files.containsKey(file.id())) {
            return;
        }
        var kept = new Kept(file, scratch.newPlace(), Files.size(file.in(fromFolder)));
        files.put(file.id(), kept);
        bytes += kept.bytes;
        Files.createLink(file.in(Files.createDirectory(kept.folder.path())), file.in(fromFolder));
        while (bytes > mostBytes) {
            dropOldest();
        }
    }

    /** Links what another replica lacks to reach {@code installed}. Links nothing and says so if not all of it is here. */
    boolean linkInto(Path target, Holdings other, CheckpointId installed) throws IOException {
        Optional<List<Kept>> lacking = lackedBy(other, installed);
        if (lacking.isPresent()) {
            Files.createDirectory(target);
            for (Kept kept : lacking.get()) {
                Files.createLink(kept.file.in(target), kept.file.in(kept.folder.path()));
            }
        }
        return lacking.isPresent();
    }

    void clear() {
        while (!files.isEmpty()) {
            dropOldest();
        }
    }

    private Optional<List<Kept>> lackedBy(Holdings other, CheckpointId installed) {
        var lacking = new ArrayList<Kept>();
        CheckpointId step = installed;
        while (other.installed().precedes(step)) {
            if (other.staged().containsKey(step)) {
                step = other.staged().get(step).parent();
            } else if (files.containsKey(step)) {
                lacking.add(files.get(step));
                step = lacking.getLast().file.parent();
            } else {
                return Optional.empty();
            }
        }
        // If the way back has passed the other's checkpoint by, that one is of another history.
        return step.equals(installed) || step.equals(other.installed()) ? Optional.of(lacking) : Optional.empty();
    }

    private void dropOldest() {
        Kept oldest = files.pollFirstEntry().getValue();
        bytes -= oldest.bytes;
        oldest.folder.close();
    }
}
