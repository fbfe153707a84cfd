package dev.shunt.worker;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.Prospects;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.Warmth;
import dev.shunt.replica.ShardCache;
import dev.shunt.topology.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads into memory the shards that this node is due to lead, and first any that it has had to take unread. Nothing reads a follower's
 * files, so they do not stay in the system's cache. It belongs to the worker's loop. See journal/leading-when-ready.md.
 */
final class ShardWarming {
    private static final Logger LOG = LoggerFactory.getLogger(ShardWarming.class);

    /** No epoch can wait long for so few pages. */
    private static final long NEGLIGIBLE_BYTES = 1 << 20;

    private record Reading(Set<ShardId> shards, boolean areLed, CompletableFuture<Boolean> inMemory) {}

    private final EventLoop loop;
    private final ShardCache cache;
    private final StandbyWarming standby;

    /** Whether each was then in memory. */
    private final Map<ShardId, Boolean> read = new HashMap<>();

    private Optional<Reading> reading = Optional.empty();
    private Set<ShardId> due = Set.of();
    private Set<ShardId> led = Set.of();
    private long ledIn;

    ShardWarming(EventLoop loop, ShardCache cache) {
        this.loop = loop;
        this.cache = cache;
        standby = new StandbyWarming(loop, cache);
    }

    void follow(ToWorker.Probe probe) {
        due = probe.prospects().map(Prospects::due).map(Set::copyOf).orElse(Set.of());
        // An earlier sign of a new generation may come before this node's part in it.
        if (probe.latest().generation() > ledIn) {
            led = Set.of();
        }
        review();
        probe.prospects()
                .ifPresent(prospects ->
                        standby.follow(prospects, wanted(), reading.isPresent(), shard -> !isNegligible(shard)));
    }

    void lead(long generation, List<ShardId> shards) {
        ledIn = generation;
        led = Set.copyOf(shards);
        review();
        reading.ifPresent(_ -> standby.pause());
    }

    Warmth of(Set<ShardId> held) {
        return new Warmth(
                held.stream()
                        .filter(shard -> !read.containsKey(shard) && !isNegligible(shard))
                        .toList(),
                held.stream().filter(shard -> !read.getOrDefault(shard, true)).toList(),
                reading.filter(Reading::areLed).isPresent(),
                standby.missesASecond());
    }

    private Set<ShardId> wanted() {
        var wanted = new TreeSet<>(due);
        wanted.addAll(led);
        return wanted;
    }

    private void review() {
        Set<ShardId> wanted = wanted();
        read.keySet().retainAll(wanted);
        led.stream().filter(this::isNegligible).forEach(shard -> read.put(shard, true));
        boolean areLed = !unreadOf(led).isEmpty();
        Set<ShardId> next = unreadOf(areLed ? led : due);
        if (reading.filter(current -> current.shards.equals(next) && current.areLed == areLed)
                .isEmpty()) {
            reading.ifPresent(outdated -> outdated.inMemory.cancel(false));
            reading = next.isEmpty() ? Optional.empty() : Optional.of(begin(next, areLed, wanted));
        }
    }

    private Reading begin(Set<ShardId> shards, boolean areLed, Set<ShardId> wanted) {
        var begun =
                new Reading(shards, areLed, areLed ? cache.takeOver(shards, wanted) : cache.prepare(shards, wanted));
        loop.await(begun.inMemory, inMemory -> ended(begun, inMemory), failure -> {
            if (!begun.inMemory.isCancelled()) {
                LOG.warn("could not read {} into memory: {}", shards, failure.toString());
            }
            ended(begun, false);
        });
        return begun;
    }

    private void ended(Reading ended, boolean inMemory) {
        if (reading.equals(Optional.of(ended))) {
            reading = Optional.empty();
            ended.shards.forEach(shard -> read.put(shard, inMemory));
        }
    }

    private Set<ShardId> unreadOf(Set<ShardId> shards) {
        var unread = new TreeSet<>(shards);
        unread.removeIf(shard -> read.containsKey(shard) || isNegligible(shard));
        return unread;
    }

    private boolean isNegligible(ShardId shard) {
        return cache.bytesOf(shard) <= NEGLIGIBLE_BYTES;
    }
}
