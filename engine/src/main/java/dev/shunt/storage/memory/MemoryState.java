package dev.shunt.storage.memory;

import dev.shunt.batch.Sizes;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.storage.state.Cut;
import dev.shunt.storage.state.FileMaker;
import dev.shunt.storage.state.LeaderState;
import dev.shunt.storage.state.SavedState;
import dev.shunt.storage.state.StateResources;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.files.MemoryFolder;
import java.util.concurrent.CompletableFuture;

/** A led shard with one replica, whose files are on the heap. It runs the code of a real one, and starts no thread. */
public final class MemoryState extends LeaderState {
    private final MemoryFolder folder;
    private final ReplicaFiles replica;
    private final StateResources shared;

    public MemoryState() {
        this(Sizes.STANDARD);
    }

    public MemoryState(Sizes sizes) {
        this(new MemoryFolder(), StateResources.withoutThreads(sizes));
    }

    private MemoryState(MemoryFolder folder, StateResources resources) {
        this(folder, new ReplicaFiles(folder, new ReplicaFiles.Listener() {}), resources);
    }

    private MemoryState(MemoryFolder folder, ReplicaFiles replica, StateResources resources) {
        super(
                new FileMaker(
                        replica,
                        Long.toString(installedIn(replica).number()),
                        () -> RunFormat.STRIPED,
                        _ -> CompletableFuture.completedFuture(null)),
                resources);
        this.folder = folder;
        this.replica = replica;
        shared = resources;
    }

    private static CheckpointId installedIn(ReplicaFiles replica) {
        return replica.installed().orElseThrow().id();
    }

    /** Saves and installs the last seal. From the next seal on its runs are read from files, and merged there. */
    public void checkpoint() {
        CheckpointId parent = installedIn(replica);
        var id = new CheckpointId(1, parent.number() + 1);
        Cut.Written written = cut(parent, id).write();
        written.newFiles().forEach(replica::flush);
        if (!replica.stage(written.manifest()) || !replica.install(id)) {
            throw new IllegalStateException(id + " lacks a file");
        }
    }

    /** The last checkpoint, as a follower would read it. */
    public StateSnapshot saved() {
        return SavedState.open(replica, replica.installed().orElseThrow());
    }

    /** Takes a checkpoint, and leads another replica from that. So the copy lacks what was written after the last seal. */
    public MemoryState copy() {
        return copy(shared);
    }

    public MemoryState copy(StateResources resources) {
        checkpoint();
        return new MemoryState(folder.copy(), resources);
    }
}
