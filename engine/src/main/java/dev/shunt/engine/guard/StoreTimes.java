package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** The processor time that one node's epochs have spent on each store in the last minute. Safe from any thread. */
public final class StoreTimes {
    private static final int SECONDS_KEPT = 60;

    private record Second(long number, Int2LongOpenHashMap nanosByStore) {}

    private final LongSupplier nanoClock;
    private final Deque<Second> seconds = new ArrayDeque<>();

    StoreTimes(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Work that feeds several stores is divided evenly among them. */
    synchronized void add(Map<List<StoreId>, LongAdder> nanos) {
        long now = forgetOld();
        if (seconds.isEmpty() || seconds.getLast().number != now) {
            seconds.add(new Second(now, new Int2LongOpenHashMap()));
        }
        Int2LongOpenHashMap newest = seconds.getLast().nanosByStore;
        nanos.forEach((stores, spent) -> {
            long each = spent.sumThenReset() / Math.max(1, stores.size());
            stores.forEach(store -> newest.addTo(store.number(), each));
        });
    }

    public synchronized long nanosOf(StoreId store) {
        forgetOld();
        return seconds.stream()
                .mapToLong(second -> second.nanosByStore.get(store.number()))
                .sum();
    }

    /** Gives the present second. */
    private long forgetOld() {
        long now = Duration.ofNanos(nanoClock.getAsLong()).toSeconds();
        while (!seconds.isEmpty() && seconds.getFirst().number <= now - SECONDS_KEPT) {
            seconds.removeFirst();
        }
        return now;
    }
}
