package dev.shunt.coordinator.traffic;

import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.WritePart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Makes whoever would delete a row wait for the transaction that has counted it, so that neither has to fail. No answer
 * depends on it, as the ledger checks each count. So it is not logged, and can give a lock away.
 */
final class LockTable {
    /** A DELETE must answer within ten seconds, whatever another client does. After this it takes the lock from its holder. */
    static final Duration LONGEST_WAIT = Duration.ofSeconds(7);

    /** For a holder that has locked nothing since the wait began. It is shorter, so that several who wait still take turns. */
    static final Duration WAIT_FOR_IDLE = Duration.ofSeconds(5);

    /** A client may be silent in a transaction for ten minutes, so only a request that was lost leaves locks for longer. */
    private static final Duration LONGEST_IDLE = Duration.ofMinutes(15);

    /** A new coordinator grants nothing for so long, in which the nodes tell it of the locks that they hold. */
    static final Duration GRACE = Duration.ofMillis(500);

    /** A node may ask for locks before its first report has come. */
    static final Duration UNTIL_HEARD = Duration.ofSeconds(2);

    /** Beyond this a key is waited for, but not held. */
    private static final int MOST_KEYS = 1 << 20;

    /** Keys by their hashes, and ranges in which every key counts. */
    private static final class Keys {
        private final LongOpenHashSet hashes = new LongOpenHashSet(0);
        private final List<KeyBounds> ranges = new ArrayList<>();
        /** Of both. */
        private List<KeyBounds> bounds = List.of();

        static Keys of(KeysWritten written) {
            var keys = new Keys();
            keys.bounds = written.bounds();
            written.hashes()
                    .ifPresentOrElse(
                            hashes -> keys.hashes.addAll(new LongOpenHashSet(hashes)),
                            () -> keys.ranges.addAll(written.bounds()));
            return keys;
        }

        void add(Keys more) {
            var both = new KeyBounds.Builder();
            bounds.forEach(both::add);
            more.bounds.forEach(both::add);
            bounds = both.build();
            hashes.addAll(more.hashes);
            ranges.addAll(more.ranges);
        }

        void remove(Keys taken) {
            taken.hashes.forEach(hashes::remove);
            ranges.removeIf(range -> overlap(List.of(range), taken.bounds));
        }

        boolean isEmpty() {
            return hashes.isEmpty() && ranges.isEmpty();
        }

        boolean meets(Keys other) {
            return !isEmpty()
                    && overlap(bounds, other.bounds)
                    && (overlap(ranges, other.bounds) || overlap(other.ranges, bounds) || share(hashes, other.hashes));
        }

        private static boolean overlap(List<KeyBounds> some, List<KeyBounds> others) {
            return some.stream().anyMatch(keys -> others.stream().anyMatch(keys::overlaps));
        }

        private static boolean share(LongSet some, LongSet others) {
            return some.size() > others.size()
                    ? share(others, some)
                    : some.longStream().anyMatch(others::contains);
        }
    }

    private record Held(Keys keys, Duration at) {}

    /** It does not wait for the {@code deadlocked}, who were waiting for its holder when it came. */
    private record Request(
            WritePart.Id holder,
            Keys keys,
            Duration since,
            Set<WritePart.Id> deadlocked,
            CompletableFuture<Void> granted) {}

    private final Supplier<Duration> clock;
    private final Duration createdAt;
    private final Map<WritePart.Id, Held> held = new LinkedHashMap<>();
    private final List<Request> waiting = new ArrayList<>();

    LockTable(Supplier<Duration> clock) {
        this.clock = clock;
        createdAt = clock.get();
    }

    CompletableFuture<Void> lock(WritePart.Id holder, KeysWritten keys) {
        var request = new Request(holder, Keys.of(keys), clock.get(), waitingFor(holder), new CompletableFuture<>());
        if (mustWait(request, waiting)) {
            waiting.add(request);
        } else {
            takeFromOthers(request);
            grant(request);
        }
        return request.granted;
    }

    /** For those that an earlier coordinator granted. */
    CompletableFuture<Void> restore(WritePart.Id holder, KeysWritten keys) {
        var request = new Request(holder, Keys.of(keys), clock.get(), Set.of(), new CompletableFuture<>());
        grant(request);
        return request.granted;
    }

    void unlock(WritePart.Id holder, long[] hashes) {
        if (held.containsKey(holder)) {
            for (long hash : hashes) {
                held.get(holder).keys.hashes.remove(hash);
            }
            review();
        }
    }

    /** A request that still waits is answered too, without its locks. */
    void unlockAll(WritePart.Id holder) {
        List<Request> withdrawn = waiting.stream()
                .filter(request -> request.holder.equals(holder))
                .toList();
        if (held.remove(holder) != null || !withdrawn.isEmpty()) {
            waiting.removeAll(withdrawn);
            withdrawn.forEach(request -> request.granted.complete(null));
            review();
        }
    }

    /** The transactions of a node that has died never end, and each of their keys would hold somebody up. */
    void keepOnlyThoseOf(LongPredicate gateways) {
        held.entrySet()
                .removeIf(locks -> !gateways.test(locks.getKey().gateway())
                        && clock.get().minus(locks.getValue().at).compareTo(UNTIL_HEARD) >= 0);
    }

    void review() {
        Duration now = clock.get();
        held.values().removeIf(locks -> now.minus(locks.at).compareTo(LONGEST_IDLE) > 0);
        for (int place = 0; place < waiting.size(); ) {
            Request next = waiting.get(place);
            if (now.minus(next.since).compareTo(LONGEST_WAIT) < 0 && mustWait(next, waiting.subList(0, place))) {
                place++;
            } else {
                waiting.remove(place);
                takeFromOthers(next);
                grant(next);
            }
        }
    }

    void refuseAll(RuntimeException why) {
        List<Request> refused = List.copyOf(waiting);
        waiting.clear();
        refused.forEach(request -> request.granted.completeExceptionally(why));
    }

    /** One that holds locks does not queue, as those ahead of it may be waiting for it. */
    private boolean mustWait(Request request, List<Request> ahead) {
        if (clock.get().minus(createdAt).compareTo(GRACE) < 0) {
            return true;
        }
        boolean patient = clock.get().minus(request.since).compareTo(WAIT_FOR_IDLE) < 0;
        return held.entrySet().stream()
                        .filter(other -> patient || other.getValue().at.compareTo(request.since) > 0)
                        .anyMatch(other -> !other.getKey().equals(request.holder)
                                && !request.deadlocked.contains(other.getKey())
                                && other.getValue().keys.meets(request.keys))
                || (!held.containsKey(request.holder)
                        && ahead.stream().anyMatch(other -> other.keys.meets(request.keys)));
    }

    /** Those who hold locks and cannot go on before this one does, directly or through each other. */
    private Set<WritePart.Id> waitingFor(WritePart.Id holder) {
        var found = new HashSet<WritePart.Id>();
        var unvisited = new ArrayDeque<>(List.of(holder));
        while (held.containsKey(holder) && !unvisited.isEmpty()) {
            WritePart.Id awaited = unvisited.remove();
            for (Request request : waiting) {
                if (held.containsKey(request.holder)
                        && !request.deadlocked.contains(awaited)
                        && held.get(awaited).keys.meets(request.keys)
                        && found.add(request.holder)) {
                    unvisited.add(request.holder);
                }
            }
        }
        return found;
    }

    private void takeFromOthers(Request request) {
        held.forEach((holder, locks) -> {
            if (!holder.equals(request.holder) && locks.keys.meets(request.keys)) {
                locks.keys.remove(request.keys);
            }
        });
    }

    private void grant(Request request) {
        long keysHeld = held.values().stream()
                .mapToLong(locks -> locks.keys.hashes.size())
                .sum();
        Keys own = held.containsKey(request.holder) ? held.get(request.holder).keys : new Keys();
        if (keysHeld + request.keys.hashes.size() <= MOST_KEYS || request.keys.hashes.isEmpty()) {
            own.add(request.keys);
        }
        held.put(request.holder, new Held(own, clock.get()));
        request.granted.complete(null);
    }
}
