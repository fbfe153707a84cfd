package dev.shunt.replica;

import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.storage.state.HeldRun;
import dev.shunt.storage.state.StateResources;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * This node's copies of shards. A checkpoint is a manifest and the immutable files that it names. It is first staged,
 * and becomes part of a replica only once the log has recorded it, so a replica never has to undo anything. No method
 * blocks.
 */
public interface ShardReplicas {
    /**
     * Whether the replica has installed or staged this checkpoint, with all its files flushed and undamaged. A
     * shard with nothing on this disk holds only {@link CheckpointId#ORIGIN}.
     */
    boolean holds(ShardId shard, CheckpointId checkpoint);

    /**
     * Moves every replica that holds this recorded checkpoint up to it, and deletes the files that
     * it makes needless. Harmless if repeated, or if a replica is already beyond it.
     */
    CompletableFuture<Void> install(CheckpointId recorded);

    /** Opens a replica for work at this recorded checkpoint, closing any earlier state. Fails unless it holds it. */
    CompletableFuture<ShardState> lead(ShardId shard, CheckpointId recorded);

    /**
     * Opens a replica for reading, at this checkpoint or a later one of the same generation, recorded or not. Fails unless it holds
     * one. Its files stay until the result is closed, or the replica is discarded.
     */
    CompletableFuture<StateSnapshot> read(ShardId shard, CheckpointId earliest);

    /**
     * Cuts a checkpoint of a led shard at its last seal, before returning. Then, while work goes on, stages it here and
     * on the followers. A follower that lacks the parent takes the new files too, as their third copy and for its repair. There is one
     * save at a time for each state, and {@code parent} is the one before, which the log has recorded.
     */
    CompletableFuture<Save> save(ShardId shard, CheckpointId parent, CheckpointId checkpoint, Followers followers);

    /** A save that waits for every follower. */
    default CompletableFuture<Save> save(
            ShardId shard, CheckpointId parent, CheckpointId checkpoint, Set<NodeId> followers) {
        return save(shard, parent, checkpoint, new Followers(new TreeSet<>(followers), new TreeSet<>()));
    }

    /** From now on, these are the shards of which another replica is behind or away, so that the one here may be the last. */
    void markLagging(Set<ShardId> shards);

    /**
     * Fetches those files of another node's checkpoints that this node's replica lacks, or has damaged. What the replica had stays
     * until the copy is whole and flushed, and also if the copy turns out to be older. A copy that has to wait fails with
     * {@link CopyPostponedException}.
     */
    CompletableFuture<Void> repair(ShardId shard, NodeId from);

    /** Like {@link #repair}, when no node holds the recorded checkpoint, but these have parts of the shard. */
    CompletableFuture<Void> salvage(ShardId shard, List<NodeId> from);

    /** Whether it has been sent files of a later checkpoint, or ahead of the next, of which it may have the third copy. */
    boolean hasPartAfter(ShardId shard, CheckpointId checkpoint);

    /** While this is on, repairs leave most of this node's link to its clients and the log. */
    void spareTheNetwork(boolean spare);

    /** From now on two other nodes hold these shards, and no others that this one lacks. Their copies give way, for time and for room. */
    default void markThirdCopies(Set<ShardId> shards) {}

    /** From now on merges and third copies leave so much of the disk to migrations. */
    default void reserveForMigrations(long bytes) {}

    ShardCache cache();

    /** The shards with anything on this disk. */
    Set<ShardId> present();

    CompletableFuture<Void> discard(ShardId shard);

    Pressure pressure();

    /** Of the files that this node's running backfills have written. */
    long backfillBytes();

    /**
     * @param holders the nodes, this one included, that now hold it; a follower that fails or is late is left out
     * @param runs lists all the checkpoint's runs
     */
    record Save(SortedSet<NodeId> holders, Supplier<List<HeldRun>> runs) {}

    /**
     * Shares of the memory that is allowed for each purpose; 1 is the limit.
     *
     * @param unsaved changes that no checkpoint has written yet
     * @param pinned changes that only open snapshots keep alive
     * @param awaitsEpoch whether an epoch would free memory or files even if nothing is written, as when a merge has ended
     */
    record Pressure(double unsaved, double pinned, long freeDiskBytes, boolean awaitsEpoch) {
        public static final long LEAST_FREE_DISK_BYTES = StateResources.LEAST_FREE_DISK_BYTES;
    }
}
