package dev.shunt.pgwire.message;

import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The room that a node's connections share for large messages. Small ones need none, so they never wait. */
public final class MessageMemory {
    private static final int UNIT_BYTES = 256 << 10;

    private final int capacity;
    private final Duration patience;
    private final Semaphore units;

    public MessageMemory(long bytes, Duration patience) {
        this.capacity = (int) (bytes / UNIT_BYTES);
        this.patience = patience;
        this.units = new Semaphore(capacity, true);
    }

    /** Waits for room, and gives what must be {@linkplain #giveBack given back}. */
    int take(int bytes) {
        int wanted = Math.min(bytes / UNIT_BYTES, capacity);
        try {
            if (wanted == 0 || units.tryAcquire(wanted, patience.toMillis(), TimeUnit.MILLISECONDS)) {
                return wanted;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new FatalException(
                SqlState.OUT_OF_MEMORY, "this node has no room for so large a message now; try again later");
    }

    void giveBack(int taken) {
        if (taken > 0) {
            units.release(taken);
        }
    }
}
