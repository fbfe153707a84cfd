package dev.shunt.simulation.disk;

import dev.shunt.replica.ShardCache;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One machine's page cache, and the disk behind it. Without a {@link Model}, shards are too small for either to matter. */
public final class SimulatedCache {
    /** An ordinary cloud disk has 125 MiB and 3,000 reads a second. */
    public record Model(long shardBytes, long memoryBytes, long bytesASecond, int readsASecond) {}

    /** Of each shard at the full rate, as on forty machines. */
    public static final int LOOKUPS_A_SECOND = 3_000;

    private static final Duration A_STEP = Duration.ofMillis(250);
    private static final long AROUND_BYTES = 40 << 10;
    private static final long STANDBY_BYTES_A_SECOND = 32 << 20;
    private static final double SHARE_WITH_STANDBYS = 0.8;

    private final Map<ShardId, Long> cached = new HashMap<>();

    /** The shards that are being taken over, with the room of each. */
    private final Map<ShardId, Long> readAround = new HashMap<>();

    private Model model = new Model(0, 0, 1, 1);

    /** The disk's time that they have taken, and that the reading in order has yet to lose. */
    private long millisOfLookups;

    /** The cache is then empty, as after a reboot. */
    public void reset(Model next) {
        model = next;
        cached.clear();
        readAround.clear();
    }

    /** As after a long time as their leader. */
    public void holdOnly(Set<ShardId> shards) {
        cached.clear();
        shards.forEach(shard -> cached.put(shard, roomOfOneAmong(shards)));
    }

    public double missingShareOf(ShardId shard) {
        return model.shardBytes == 0 ? 0 : 1 - (double) cached.getOrDefault(shard, 0L) / model.shardBytes;
    }

    /** How long an epoch waits for the disk, if it looks up so many random rows of each of these shards. */
    public Duration lookUp(Set<ShardId> shards, long rows) {
        double seconds = 0;
        for (ShardId shard : shards) {
            double reads = rows * missingShareOf(shard);
            long had = cached.getOrDefault(shard, 0L);
            if (had < readAround.getOrDefault(shard, 0L)) {
                // Some of the lookups fall into the same stretch.
                double bytes = (model.shardBytes - had) * -Math.expm1(-(double) rows * AROUND_BYTES / model.shardBytes);
                cached.put(shard, Math.min(readAround.get(shard), had + (long) bytes));
                seconds += Math.max(bytes / AROUND_BYTES / model.readsASecond, bytes / model.bytesASecond);
            } else {
                seconds += reads / model.readsASecond;
            }
        }
        millisOfLookups = readAround.isEmpty() ? 0 : millisOfLookups + (long) (1000 * seconds);
        return Duration.ofMillis((long) (1000 * seconds));
    }

    ShardCache on(World world) {
        return new ShardCache() {
            @Override
            public long bytesOf(ShardId shard) {
                return model.shardBytes;
            }

            @Override
            public CompletableFuture<Boolean> prepare(Set<ShardId> shards, Set<ShardId> sharing) {
                var inMemory = new CompletableFuture<Boolean>();
                long room = roomOfOneAmong(sharing);
                makeRoom(sharing, room);
                readOn(shards, room, model.bytesASecond, inMemory, room == model.shardBytes);
                return inMemory;
            }

            @Override
            public CompletableFuture<Boolean> takeOver(Set<ShardId> shards, Set<ShardId> sharing) {
                shards.forEach(shard -> readAround.put(shard, roomOfOneAmong(sharing)));
                CompletableFuture<Boolean> inMemory = prepare(shards, sharing);
                var _ = inMemory.whenComplete((_, _) -> readAround.keySet().removeAll(shards));
                return inMemory;
            }

            @Override
            public CompletableFuture<Long> keepWarm(Set<ShardId> shards, Set<ShardId> led) {
                long spare = (long) (SHARE_WITH_STANDBYS * model.memoryBytes) - led.size() * model.shardBytes;
                long room = Math.clamp(spare / shards.size(), 0, model.shardBytes);
                var kept = new HashSet<>(shards);
                kept.addAll(led);
                cached.keySet().retainAll(kept);
                long missing = shards.stream()
                        .mapToLong(shard -> Math.max(0, room - cached.getOrDefault(shard, 0L)))
                        .sum();
                var read = new CompletableFuture<Long>();
                readOn(shards, room, STANDBY_BYTES_A_SECOND, read, missing);
                return read;
            }

            @Override
            public CompletableFuture<Void> learnFrom(Map<ShardId, NodeId> leaders) {
                return CompletableFuture.completedFuture(null);
            }

            @Override
            public CompletableFuture<Map<ShardId, Long>> missesASecond(Set<ShardId> shards) {
                var misses = new TreeMap<ShardId, Long>();
                shards.forEach(shard -> misses.put(shard, Math.round(LOOKUPS_A_SECOND * missingShareOf(shard))));
                return CompletableFuture.completedFuture(misses);
            }

            private <T> void readOn(Set<ShardId> shards, long room, long speed, CompletableFuture<T> end, T result) {
                shards.stream()
                        .filter(shard -> cached.getOrDefault(shard, 0L) < room && !end.isDone())
                        .findFirst()
                        .ifPresentOrElse(
                                shard -> world.after(A_STEP, () -> {
                                    long lost = Math.min(millisOfLookups, A_STEP.toMillis());
                                    millisOfLookups -= lost;
                                    long more = speed * (A_STEP.toMillis() - lost) / 1000;
                                    cached.put(shard, Math.min(room, cached.getOrDefault(shard, 0L) + more));
                                    readOn(shards, room, speed, end, result);
                                }),
                                () -> end.complete(result));
            }
        };
    }

    /** Other shards keep what these leave. */
    private void makeRoom(Set<ShardId> shards, long roomOfOne) {
        long left = model.memoryBytes - shards.size() * roomOfOne;
        for (ShardId other : new TreeMap<>(cached).keySet()) {
            if (!shards.contains(other)) {
                cached.put(other, Math.min(left, cached.get(other)));
                left -= cached.get(other);
            }
        }
    }

    private long roomOfOneAmong(Set<ShardId> shards) {
        return Math.min(model.shardBytes, model.memoryBytes / shards.size());
    }
}
