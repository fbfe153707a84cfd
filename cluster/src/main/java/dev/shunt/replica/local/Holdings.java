package dev.shunt.replica.local;

import dev.shunt.storage.CheckpointId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The checkpoint that a replica is at, and the files that it has staged. */
public record Holdings(CheckpointId installed, Map<CheckpointId, StagedFile> staged) {
    static final Holdings NOTHING = new Holdings(CheckpointId.ORIGIN, Map.of());

    public Holdings with(List<StagedFile> more) {
        var all = new HashMap<>(staged);
        more.forEach(file -> all.put(file.id(), file));
        return new Holdings(installed, all);
    }

    /** Whether anything here is of a later checkpoint. */
    public boolean goesBeyond(CheckpointId checkpoint) {
        return checkpoint.precedes(installed) || staged.keySet().stream().anyMatch(checkpoint::precedes);
    }

    /** The files to ingest, in order, to reach a checkpoint; empty if they are not all here. */
    public Optional<List<StagedFile>> pathTo(CheckpointId target) {
        List<StagedFile> path = new ArrayList<>();
        for (CheckpointId step = target;
                !step.equals(installed);
                step = path.getLast().parent()) {
            StagedFile file = staged.get(step);
            if (file == null || file.parent().number() >= step.number()) {
                return Optional.empty();
            }
            path.add(file);
        }
        return Optional.of(path.reversed());
    }

    /**
     * Whether a staged file can never count, or is too old to wait for.
     *
     * @param lag how many checkpoints before the recorded one a replica that is behind keeps, for a copy to start from
     */
    boolean isNeedless(StagedFile file, CheckpointId recorded, long lag) {
        CheckpointId id = file.id();
        if (id.number() <= installed.number()) {
            return true;
        }
        if (id.number() > recorded.number()) {
            return id.generation() < recorded.generation();
        }
        return id.number() == recorded.number() ? !id.equals(recorded) : id.number() < recorded.number() - lag;
    }
}
