package dev.shunt.simulation.disk;

import dev.shunt.simulation.world.World;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One machine's page cache, and the disk behind it. Without a {@link Model}, shards are too small for either to matter. */
public final class SimulatedCache {
    /** An ordinary cloud disk has 125 MiB and 3,000 reads a second. */
    public record Model(long shardBytes, long memoryBytes, long bytesASecond, int readsASecond) {}

    private static final Duration A_STEP = Duration.ofMillis(250);

    private final Map<ShardId, Long> cached = new HashMap<>();
    private Model model = new Model(0, 0, 1, 1);

    /** The cache is then empty, as after a reboot. */
    public void reset(Model next) {
        model = next;
        cached.clear();
    }

    /** As after a long time as their leader. */
    public void holdOnly(Set<ShardId> shards) {
        cached.clear();
        shards.forEach(shard -> cached.put(shard, roomOfOneAmong(shards)));
    }

    /** How long an epoch waits for the disk, if it looks up so many random rows of the shard. */
    public Duration timeToLookUp(ShardId shard, long rows) {
        double missing = model.shardBytes == 0 ? 0 : 1 - (double) cached.getOrDefault(shard, 0L) / model.shardBytes;
        return Duration.ofMillis((long) (1000 * rows * missing / model.readsASecond));
    }

    long shardBytes() {
        return model.shardBytes;
    }

    CompletableFuture<Boolean> readAhead(World world, Set<ShardId> shards, Set<ShardId> sharing) {
        var inMemory = new CompletableFuture<Boolean>();
        readOn(world, shards, roomOfOneAmong(sharing), inMemory);
        return inMemory;
    }

    private void readOn(World world, Set<ShardId> shards, long room, CompletableFuture<Boolean> inMemory) {
        shards.stream()
                .filter(shard -> cached.getOrDefault(shard, 0L) < room && !inMemory.isDone())
                .findFirst()
                .ifPresentOrElse(
                        shard -> world.after(A_STEP, () -> {
                            long more = model.bytesASecond * A_STEP.toMillis() / 1000;
                            cached.put(shard, Math.min(room, cached.getOrDefault(shard, 0L) + more));
                            readOn(world, shards, room, inMemory);
                        }),
                        () -> inMemory.complete(room == model.shardBytes));
    }

    private long roomOfOneAmong(Set<ShardId> shards) {
        return Math.min(model.shardBytes, model.memoryBytes / shards.size());
    }
}
