package dev.shunt.replica;

import dev.shunt.storage.ReserveReachedException;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.storage.state.DiskAccount;
import dev.shunt.storage.state.DiskAccount.Promise;
import dev.shunt.topology.ShardId;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Says how urgent the files are that come from other nodes, and draws their room from the disk's account. Safe from any thread. */
final class RoomForCopies {
    private final DiskAccount disk;
    private final Predicate<ShardId> hasData;

    /** No merge writes more. */
    private final LongSupplier largestReplicaBytes;

    private volatile Set<ShardId> thirdCopies = Set.of();

    RoomForCopies(DiskAccount disk, Predicate<ShardId> hasData, LongSupplier largestReplicaBytes) {
        this.disk = disk;
        this.hasData = hasData;
        this.largestReplicaBytes = largestReplicaBytes;
    }

    /** The shards that this node lacks, and two others hold. */
    void setThirdCopies(Set<ShardId> shards) {
        thirdCopies = shards;
    }

    boolean isThirdCopy(ShardId shard) {
        return thirdCopies.contains(shard);
    }

    Optional<Promise> forARepair(ShardId shard, long bytes) {
        if (!hasData.test(shard)) {
            return beyondTheReplicas(shard, bytes);
        }
        return isThirdCopy(shard) ? disk.forAThirdCopyAgain(bytes) : disk.forASecondCopyAgain(bytes);
    }

    /** A third copy that had no room must not come a checkpoint at a time instead. It cannot install those, so they would free nothing. */
    Optional<Promise> forACheckpoint(ShardId shard, long bytes, boolean asASpare) {
        return asASpare || isThirdCopy(shard)
                ? beyondTheReplicas(shard, bytes)
                : Optional.of(disk.forACheckpoint(bytes));
    }

    /** For files that no checkpoint of a replica on this node names yet. */
    Optional<Promise> beyondTheReplicas(ShardId shard, long bytes) {
        return isNewThirdCopy(shard)
                ? disk.forAThirdCopy(bytes, Math.max(bytes, largestReplicaBytes.getAsLong()))
                : disk.besideCheckpoints(bytes);
    }

    private boolean isNewThirdCopy(ShardId shard) {
        return isThirdCopy(shard) && !hasData.test(shard);
    }

    /** The result fails with {@link ReserveReachedException} once the room has gone. */
    static ReplicaFiles.Source within(Promise room, ReplicaFiles.Source source) {
        return pieces -> {
            try {
                source.copyTo(piece -> {
                    pieces.accept(piece);
                    try {
                        room.wrote(piece.length);
                    } catch (ReserveReachedException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        };
    }
}
