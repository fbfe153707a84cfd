package dev.shunt.storage.checkpoint;

import java.util.concurrent.atomic.AtomicInteger;

/** Keeps files from being deleted, until each of its holders has closed it once. */
public final class Pin implements AutoCloseable {
    private final AtomicInteger holders = new AtomicInteger(1);
    private final Runnable release;

    Pin(Runnable release) {
        this.release = release;
    }

    /** Adds a holder. It must still have one. */
    public Pin share() {
        holders.incrementAndGet();
        return this;
    }

    @Override
    public void close() {
        if (holders.decrementAndGet() == 0) {
            release.run();
        }
    }
}
