package dev.shunt.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/**
 * How soon a thread needs a core when it wakes. An epoch takes every core, and each hop of a read or a write would wait
 * for a shard's turn to end. Linux, since 6.12, lets a thread with short turns go first. Unlike a priority, that changes
 * nobody's share of the processor, so a busy machine cannot starve the shards. Only background work has a smaller share.
 * Elsewhere this does nothing.
 */
public enum Urgency {
    /** Somebody is waiting for the little that the thread has to do. */
    PROMPT(Duration.ofNanos(500_000), 0),
    /** Zero stands for the system's usual turn. */
    BULK(Duration.ZERO, 0),
    /** It takes the cores that epochs leave, and about a quarter of one that an epoch wants too. */
    BACKGROUND(Duration.ZERO, 5);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICENESS_OFFSET = 16;
    private static final int MOST_NICENESS = 19;
    private static final int TURN_OFFSET = 24;

    private final long turnNanos;

    private final int addedNiceness;

    Urgency(Duration turn, int addedNiceness) {
        this.addedNiceness = addedNiceness;
        turnNanos = turn.toNanos();
    }

    public ThreadFactory daemons(String namePrefix) {
        ThreadFactory plain = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        return task -> plain.newThread(() -> {
            adopt();
            task.run();
        });
    }

    /** For the calling thread, and those that it starts from now on. A refusal costs only latency, and is ignored. */
    public void adopt() {
        Affinity.release();
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            // They are read first, so that a niceness which the operator chose is kept.
            if (SchedulerCall.GET_ATTRIBUTES.make(attributes.address(), ATTRIBUTES_BYTES)) {
                int niceness = attributes.get(JAVA_INT, NICENESS_OFFSET) + addedNiceness;
                attributes.set(JAVA_LONG, TURN_OFFSET, turnNanos);
                attributes.set(JAVA_INT, NICENESS_OFFSET, Math.min(MOST_NICENESS, niceness));
                var _ = SchedulerCall.SET_ATTRIBUTES.make(attributes.address(), 0);
            }
        }
    }
}
