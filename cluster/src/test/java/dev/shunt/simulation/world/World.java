package dev.shunt.simulation.world;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The one clock, the one source of chance and the one thread of a simulation. */
public final class World {
    // Prints what happens in a run. Off, as that floods the output; its cost was not measured. Turn it on to replay one
    // failed seed. journal/simulation.md has replays, and the simulation's package-info.java the command.
    public static final boolean TRACING = Boolean.getBoolean("simulation.trace");

    /** Far more than any run needs, so that a loop which takes no time fails instead of hanging. */
    private static final long MOST_EVENTS = 5_000_000;

    private record Event(long nanos, long number, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos == other.nanos ? Long.compare(number, other.number) : Long.compare(nanos, other.nanos);
        }
    }

    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Map<String, Long> counts = new HashMap<>();
    private long nanos;
    private long lastEvent;
    private long fingerprint;
    private Optional<AssertionError> violation = Optional.empty();

    public World(long seed) {
        random = new SplittableRandom(seed);
    }

    public Duration now() {
        return Duration.ofNanos(nanos);
    }

    public void after(Duration delay, Runnable task) {
        events.add(new Event(nanos + delay.toNanos(), ++lastEvent, task));
    }

    public void runFor(Duration time) {
        runWhile(() -> true, time);
    }

    public void runUntil(String goal, Duration limit, BooleanSupplier reached) {
        runWhile(() -> !reached.getAsBoolean(), limit);
        if (!reached.getAsBoolean()) {
            throw new AssertionError("at %s, after waiting %s: never saw %s".formatted(now(), limit, goal));
        }
    }

    public <T> T await(String goal, Duration limit, CompletableFuture<T> future) {
        runUntil(goal, limit, future::isDone);
        return future.join();
    }

    private void runWhile(BooleanSupplier condition, Duration limit) {
        long end = nanos + limit.toNanos();
        while (violation.isEmpty() && condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().nanos > end) {
                nanos = end;
                return;
            }
            Event event = events.remove();
            nanos = event.nanos;
            digest(nanos);
            event.task.run();
            check(lastEvent < MOST_EVENTS, "the cluster is busy without end");
        }
        if (violation.isPresent()) {
            throw violation.get();
        }
    }

    /** Ends the run after this event. It does not throw, as a future around the caller would swallow that. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for this one method.
    public void check(boolean promise, String otherwise, Object... arguments) {
        if (!promise && violation.isEmpty()) {
            violation = Optional.of(new AssertionError("at " + now() + ": " + otherwise.formatted(arguments)));
        }
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public Duration upTo(Duration most) {
        return Duration.ofNanos(random.nextLong(most.toNanos() + 1));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public void watch(Observer observer) {
        observers.add(observer);
    }

    public void tell(Consumer<Observer> news) {
        List.copyOf(observers).forEach(news);
    }

    /** Asks every observer. */
    public boolean overwhelms(StoreId store) {
        boolean any = false;
        for (Observer observer : List.copyOf(observers)) {
            any |= observer.overwhelms(store);
        }
        return any;
    }

    /** Counts something that happened, to show how often the runs get there. */
    public void count(String what, Object... details) {
        counts.merge(what, 1L, Long::sum);
        digest(what.hashCode());
        trace(what, details);
    }

    public Map<String, Long> counts() {
        return Collections.unmodifiableMap(counts);
    }

    public void trace(String what, Object... details) {
        if (TRACING) {
            System.err.printf(Locale.ROOT, "%10.4f %s %s%n", nanos / 1e9, what, Arrays.toString(details));
        }
    }

    public void digest(long value) {
        fingerprint = fingerprint * 0x9E3779B97F4A7C15L + value;
    }

    /** A hash of when each event ran and of all that was logged. */
    public long fingerprint() {
        return fingerprint;
    }
}
