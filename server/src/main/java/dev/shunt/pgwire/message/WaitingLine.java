package dev.shunt.pgwire.message;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Gives out room in the order of arrival, so that short messages do not starve a long one. But a client that stalls can keep its room for minutes. So
 * once the line has stood still for a moment, whoever fits may pass its head.
 */
final class WaitingLine {
    private static final Duration POLL_OF_THE_HEAD = Duration.ofMillis(1);
    private static final Duration POLL_OF_THE_REST = Duration.ofMillis(100);
    private static final Duration STANDSTILL = Duration.ofMillis(500);

    enum Outcome {
        IN_TURN,
        PASSED_THE_HEAD,
        GAVE_UP
    }

    private final Queue<Thread> waiting = new ConcurrentLinkedQueue<>();
    private volatile long movedAtNanos = System.nanoTime();

    /** An interrupt makes it give up. */
    Outcome await(BooleanSupplier tryToTakeRoom, Duration patience) {
        Thread self = Thread.currentThread();
        long start = System.nanoTime();
        waiting.add(self);
        try {
            while (true) {
                boolean isHead = self.equals(waiting.peek());
                long now = System.nanoTime();
                if (isHead && tryToTakeRoom.getAsBoolean()) {
                    moved();
                    return Outcome.IN_TURN;
                } else if (!isHead && now - movedAtNanos > STANDSTILL.toNanos() && tryToTakeRoom.getAsBoolean()) {
                    return Outcome.PASSED_THE_HEAD;
                } else if (now - start >= patience.toNanos() || self.isInterrupted()) {
                    return Outcome.GAVE_UP;
                }
                LockSupport.parkNanos((isHead ? POLL_OF_THE_HEAD : POLL_OF_THE_REST).toNanos());
            }
        } finally {
            waiting.remove(self);
            LockSupport.unpark(waiting.peek());
        }
    }

    /** Also for when room that was taken in turn is given back. */
    void moved() {
        movedAtNanos = System.nanoTime();
    }
}
