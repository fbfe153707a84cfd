package dev.shunt.coordinator.traffic;

import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.WritePart;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes whoever would delete a row wait for the transaction that has counted it, so that neither has to fail. No answer
 * depends on it, as the ledger checks each count. So it is not logged, and can give a lock away: in a deadlock, or if its holder's
 * node does not say that the transaction is still open. A range is neither held nor waited for without limit, as it may have
 * nothing in common with the other's keys.
 */
final class LockTable {
    /** Whoever waits for an open transaction is then told to ask again, so that it can be cancelled and can tell a lost coordinator. */
    static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);

    /** After this a request takes the lock from any other holder. */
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
            Duration firstCame,
            Set<WritePart.Id> deadlocked,
            CompletableFuture<Void> granted) {}

    private record Place(Duration firstCame, Duration leftAt) {}

    private final Supplier<Duration> clock;
    private final Duration createdAt;
    private final Map<WritePart.Id, Held> held = new LinkedHashMap<>();
    private final List<Request> waiting = new ArrayList<>();

    /** Of those who have been told to ask again. */
    private final Map<WritePart.Id, Place> places = new HashMap<>();

    private Predicate<WritePart.Id> isOpen = _ -> false;

    LockTable(Supplier<Duration> clock) {
        this.clock = clock;
        createdAt = clock.get();
    }

    /** Fails with {@code LOCK_NOT_AVAILABLE} if the request is to be sent again. It then keeps its place. */
    CompletableFuture<Void> lock(WritePart.Id holder, KeysWritten keys) {
        Duration now = clock.get();
        Duration firstCame =
                Optional.ofNullable(places.remove(holder)).map(Place::firstCame).orElse(now);
        var request = new Request(holder, Keys.of(keys), now, firstCame, waitingFor(holder), new CompletableFuture<>());
        int place = (int) waiting.stream()
                .takeWhile(other -> other.firstCame.compareTo(firstCame) <= 0)
                .count();
        if (mustWait(request, waiting.subList(0, place))) {
            waiting.add(place, request);
        } else {
            takeFromOthers(request);
            grant(request);
        }
        return request.granted;
    }

    /** For those that an earlier coordinator granted. */
    CompletableFuture<Void> restore(WritePart.Id holder, KeysWritten keys) {
        var request = new Request(holder, Keys.of(keys), clock.get(), clock.get(), Set.of(), new CompletableFuture<>());
        grant(request);
        return request.granted;
    }

    void unlock(WritePart.Id holder, long[] hashes) {
        // A statement that was cancelled while it waited must not get them later, if its transaction goes on.
        withdraw(request ->
                request.holder.equals(holder) && LongStream.of(hashes).anyMatch(request.keys.hashes::contains));
        if (held.containsKey(holder)) {
            for (long hash : hashes) {
                held.get(holder).keys.hashes.remove(hash);
            }
            review();
        }
    }

    void unlockAll(WritePart.Id holder) {
        boolean waited = withdraw(request -> request.holder.equals(holder));
        if (held.remove(holder) != null || waited) {
            review();
        }
    }

    /** They are answered, without their locks. */
    private boolean withdraw(Predicate<Request> unwanted) {
        List<Request> withdrawn = waiting.stream().filter(unwanted).toList();
        waiting.removeAll(withdrawn);
        withdrawn.forEach(request -> request.granted.complete(null));
        return !withdrawn.isEmpty();
    }

    /** A copy of the hashes that are held by whoever holds some of these tables' keys. */
    LongSet keysHeldAmong(Set<StoreId> tables) {
        var hashes = new LongOpenHashSet();
        held.values().stream()
                .filter(locks ->
                        locks.keys.bounds.stream().map(KeyBounds::table).anyMatch(tables::contains))
                .forEach(locks -> hashes.addAll(locks.keys.hashes));
        return hashes;
    }

    void learnOpenTransactions(Predicate<WritePart.Id> open) {
        isOpen = open;
    }

    /** The transactions of a node that has died never end, and each of their keys would hold somebody up. */
    void keepOnlyThoseOf(LongPredicate gateways) {
        held.entrySet()
                .removeIf(locks -> !gateways.test(locks.getKey().gateway())
                        && clock.get().minus(locks.getValue().at).compareTo(UNTIL_HEARD) >= 0);
    }

    /** The end of a transaction that fails because a link does is not heard of, and each of its keys would hold somebody up. */
    void forgetEndedTransactions() {
        held.entrySet()
                .removeIf(locks -> clock.get().minus(locks.getValue().at).compareTo(LONGEST_WAIT) >= 0
                        && !isOpen.test(locks.getKey()));
    }

    void review() {
        Duration now = clock.get();
        held.values().removeIf(locks -> now.minus(locks.at).compareTo(LONGEST_IDLE) > 0);
        places.values().removeIf(place -> now.minus(place.leftAt).compareTo(LONGEST_WAIT) > 0);
        for (int place = 0; place < waiting.size(); ) {
            Request next = waiting.get(place);
            Duration waited = now.minus(next.since);
            if (waited.compareTo(ASK_AGAIN_AFTER) >= 0 && waitsForAnOpenTransaction(next)) {
                waiting.remove(place);
                places.put(next.holder, new Place(next.firstCame, now));
                next.granted.completeExceptionally(
                        new SqlException(SqlState.LOCK_NOT_AVAILABLE, "an open transaction has deleted the same row"));
            } else if (waited.compareTo(LONGEST_WAIT) < 0 && mustWait(next, waiting.subList(0, place))) {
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

    private boolean waitsForAnOpenTransaction(Request request) {
        return rivalsOf(request)
                .anyMatch(other ->
                        Keys.share(other.getValue().keys.hashes, request.keys.hashes) && isOpen.test(other.getKey()));
    }

    private Stream<Map.Entry<WritePart.Id, Held>> rivalsOf(Request request) {
        return held.entrySet().stream()
                .filter(other -> !other.getKey().equals(request.holder)
                        && !request.deadlocked.contains(other.getKey())
                        && other.getValue().keys.meets(request.keys));
    }

    /**
     * One that holds locks does not queue, as those ahead of it may be waiting for it. Nobody queues behind one that has had to ask
     * again, which may go on for minutes.
     */
    private boolean mustWait(Request request, List<Request> ahead) {
        if (clock.get().minus(createdAt).compareTo(GRACE) < 0) {
            return true;
        }
        boolean patient = clock.get().minus(request.since).compareTo(WAIT_FOR_IDLE) < 0;
        return rivalsOf(request)
                        .anyMatch(other -> patient || other.getValue().at.compareTo(request.since) > 0)
                || (!held.containsKey(request.holder)
                        && ahead.stream()
                                .anyMatch(other ->
                                        other.since.equals(other.firstCame) && other.keys.meets(request.keys)));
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
