package dev.shunt.pgwire.message;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds out whether a client has closed its connection, while its earlier messages are still being served. Behind a long pipeline the end of the
 * stream cannot be seen. But a closed socket answers a message with a reset, and the next write then fails. Safe from any thread.
 */
public final class HangUpDetector {
    /** Looking takes two milliseconds, which a busy connection should not pay for each commit. */
    private static final Duration LOOK_HOLDS_FOR = Duration.ofMillis(100);

    private static final Duration PROBE_HOLDS_FOR = Duration.ofMillis(400);
    private static final Duration ROUND_TRIP = Duration.ofMillis(20);

    /** Through proxies, or from far away. While the node runs, a later probe meets that reset in time. After a pause the close may be of any age. */
    private static final Duration SLOWEST_RESET = Duration.ofSeconds(1);

    /** A write that blocks for longer has not been reset. */
    private static final Duration PROBE_PATIENCE = Duration.ofMillis(250);

    /** The protocol allows a ParameterStatus at any time. */
    private static final byte[] HARMLESS = Backend.encode(message ->
            message.begin('S').string("server_encoding").string("UTF8").end());

    private final Supplier<Frontend.Ahead> look;
    private final LongSupplier pauses;
    private final Backend backend;
    private long presentUntilNanos = System.nanoTime();
    private long pausesSeen;
    private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
    private volatile boolean hungUp;

    public HangUpDetector(Frontend frontend, Backend backend) {
        this(frontend::lookAhead, backend, Pauses::count);
    }

    HangUpDetector(Supplier<Frontend.Ahead> look, Backend backend, LongSupplier pauses) {
        this.look = look;
        this.pauses = pauses;
        pausesSeen = pauses.getAsLong();
        this.backend = backend;
    }

    public synchronized boolean isHungUp() {
        long now = System.nanoTime();
        if (!hungUp && now - presentUntilNanos >= 0) {
            long pausesSoFar = pauses.getAsLong();
            switch (lookTwice()) {
                case NOTHING -> {
                    pausesSeen = pausesSoFar;
                    presentUntilNanos = now + LOOK_HOLDS_FOR.toNanos();
                }
                case THE_END -> hungUp = true;
                case TOO_FAR -> {
                    probe(pausesSoFar != pausesSeen);
                    pausesSeen = pausesSoFar;
                    presentUntilNanos = now + PROBE_HOLDS_FOR.toNanos();
                }
                case BEING_READ -> {}
            }
        }
        return hungUp;
    }

    /** The JDK lets a read time out without asking the socket, if its thread loses the processor for that millisecond. */
    private Frontend.Ahead lookTwice() {
        Frontend.Ahead first = look.get();
        return first == Frontend.Ahead.NOTHING ? look.get() : first;
    }

    /** On another thread, as a client that is still sending may not be reading. */
    private void probe(boolean afterPause) {
        if (afterPause || probe.isDone()) {
            Duration length = afterPause ? SLOWEST_RESET : ROUND_TRIP;
            probe = probe.thenRunAsync(
                    () -> writeFor(length), Thread.ofPlatform().daemon().name("sql-probe")::start);
            probe.copy()
                    .completeOnTimeout(null, length.plus(PROBE_PATIENCE).toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private void writeFor(Duration length) {
        try {
            backend.write(HARMLESS, HARMLESS.length);
            for (long left = length.dividedBy(ROUND_TRIP); left > 0; left--) {
                LockSupport.parkNanos(ROUND_TRIP.toNanos());
                backend.write(HARMLESS, HARMLESS.length);
            }
        } catch (UncheckedIOException _) {
            hungUp = true;
        }
    }
}
