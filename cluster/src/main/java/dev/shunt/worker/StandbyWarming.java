package dev.shunt.worker;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.Prospects;
import dev.shunt.replica.ShardCache;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in memory what a replay would need of the shards for which this node stands by, and finds out how cold all that it follows are.
 * It belongs to the worker's loop. See journal/landing-warm.md.
 */
final class StandbyWarming {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyWarming.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    /** If what is read does not stay, as where nodes share a machine's memory, then no more than this is wasted. */
    private static final long REREAD_BYTES_A_SECOND = 8 << 20;

    private final EventLoop loop;
    private final ShardCache cache;
    private Map<ShardId, Long> missesASecond = Map.of();
    private Set<ShardId> standby = Set.of();
    private Optional<CompletableFuture<Long>> reading = Optional.empty();
    private boolean isLooking;
    private Duration looksAt = Duration.ZERO;
    private Duration restsUntil = Duration.ZERO;

    StandbyWarming(EventLoop loop, ShardCache cache) {
        this.loop = loop;
        this.cache = cache;
    }

    /**
     * @param own the shards that this node leads or is due to, which come first
     * @param mustWait whether some of those are being read
     */
    void follow(Prospects prospects, Set<ShardId> own, boolean mustWait, Predicate<ShardId> matters) {
        if (mustWait || !prospects.standby().equals(standby)) {
            standby = prospects.standby();
            pause();
        }
        if (isLooking || loop.now().compareTo(looksAt) < 0) {
            return;
        }
        looksAt = loop.now().plus(BETWEEN_LOOKS);
        var leaders = new TreeMap<>(prospects.leaders());
        leaders.keySet().removeIf(matters.negate());
        var followed = new TreeSet<>(leaders.keySet());
        followed.removeAll(own);
        if (leaders.isEmpty()) {
            missesASecond = Map.of();
            return;
        }
        isLooking = true;
        loop.await(
                cache.learnFrom(leaders).thenCompose(_ -> cache.missesASecond(followed)),
                misses -> {
                    isLooking = false;
                    missesASecond = misses;
                    readIfDue(own);
                },
                failure -> {
                    isLooking = false;
                    LOG.warn("could not find out what is in memory: {}", failure.toString());
                });
    }

    /** The next reading begins after a whole look, so that a moment between two migrations starts none. */
    void pause() {
        reading.ifPresent(outdated -> outdated.cancel(false));
        restsUntil = loop.now().plus(BETWEEN_LOOKS);
    }

    Map<ShardId, Long> missesASecond() {
        return missesASecond;
    }

    private void readIfDue(Set<ShardId> own) {
        var shards = new TreeSet<>(standby);
        shards.removeAll(own);
        if (reading.isPresent()
                || loop.now().compareTo(restsUntil) < 0
                || shards.stream().allMatch(shard -> missesASecond.getOrDefault(shard, 0L) == 0)) {
            return;
        }
        CompletableFuture<Long> begun = cache.keepWarm(shards, own);
        reading = Optional.of(begun);
        loop.await(
                begun,
                bytes -> {
                    reading = Optional.empty();
                    restsUntil = loop.now().plusSeconds(bytes / REREAD_BYTES_A_SECOND);
                },
                failure -> {
                    reading = Optional.empty();
                    if (!begun.isCancelled()) {
                        LOG.warn("could not read {} into memory: {}", shards, failure.toString());
                    }
                });
    }
}
