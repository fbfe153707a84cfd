package dev.shunt.storage.state;

import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.checkpoint.Manifest;
import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import java.util.Collections;
import java.util.TreeSet;

/** Reads a replica without leading it. */
public final class SavedState {
    private SavedState() {}

    /** Blocks. The replica must hold the checkpoint until this returns. From then on its files stay until the result is closed. */
    public static StateSnapshot open(ReplicaFiles replica, Manifest checkpoint) {
        try (Pin pin = replica.pin(checkpoint.files())) {
            SavedSpaces saved = SavedSpaces.read(checkpoint, replica.checked());
            var names = Collections.unmodifiableSortedSet(
                    new TreeSet<>(saved.spaces().keySet()));
            return new SealSnapshot(new Seal(saved.spaces(), names, checkpoint.files(), pin), () -> {});
        }
    }
}
