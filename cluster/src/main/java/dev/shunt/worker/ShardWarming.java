package dev.shunt.worker;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.Warmth;
import dev.shunt.replica.ShardReplicas;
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

    private record Reading(Set<ShardId> shards, CompletableFuture<Boolean> inMemory) {}

    private final EventLoop loop;
    private final ShardReplicas replicas;

    /** Whether each was then in memory. */
    private final Map<ShardId, Boolean> read = new HashMap<>();

    private Optional<Reading> reading = Optional.empty();
    private Set<ShardId> due = Set.of();
    private Set<ShardId> led = Set.of();
    private long ledIn;

    ShardWarming(EventLoop loop, ShardReplicas replicas) {
        this.loop = loop;
        this.replicas = replicas;
    }

    void follow(ToWorker.Probe probe) {
        due = probe.due().map(Set::copyOf).orElse(Set.of());
        // An earlier sign of a new generation may come before this node's part in it.
        if (probe.latest().generation() > ledIn) {
            led = Set.of();
        }
        review();
    }

    void lead(long generation, List<ShardId> shards) {
        ledIn = generation;
        led = Set.copyOf(shards);
        review();
    }

    Warmth of(Set<ShardId> held) {
        return new Warmth(
                held.stream()
                        .filter(shard -> !read.containsKey(shard) && !isNegligible(shard))
                        .toList(),
                held.stream().filter(shard -> !read.getOrDefault(shard, true)).toList());
    }

    private void review() {
        var wanted = new TreeSet<>(due);
        wanted.addAll(led);
        read.keySet().retainAll(wanted);
        led.stream().filter(this::isNegligible).forEach(shard -> read.put(shard, true));
        Set<ShardId> next = unreadOf(led).isEmpty() ? unreadOf(due) : unreadOf(led);
        if (!next.equals(reading.map(Reading::shards).orElse(Set.of()))) {
            reading.ifPresent(outdated -> outdated.inMemory.cancel(false));
            reading = next.isEmpty() ? Optional.empty() : Optional.of(begin(next, wanted));
        }
    }

    private Reading begin(Set<ShardId> shards, Set<ShardId> wanted) {
        var begun = new Reading(shards, replicas.readAhead(shards, wanted));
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
        return replicas.bytesOf(shard) <= NEGLIGIBLE_BYTES;
    }
}
