package dev.shunt.testing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for something that other threads or processes bring about. */
public final class Eventually {
    private static final Duration PATIENCE = Duration.ofSeconds(45);

    private Eventually() {}

    /** Repeats the assertion until it holds, and throws its last failure if it never does. */
    public static void eventually(Runnable assertion) {
        eventually(PATIENCE, assertion);
    }

    public static void eventually(Duration patience, Runnable assertion) {
        long start = System.nanoTime();
        while (true) {
            try {
                assertion.run();
                return;
            } catch (AssertionError failure) {
                if (System.nanoTime() - start > patience.toNanos()) {
                    throw failure;
                }
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
        }
    }
}
