package dev.shunt.audit.clients;

import java.time.Duration;
import java.util.function.BooleanSupplier;

public final class Pause {
    private Pause() {}

    public static void millis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public static void seconds(int seconds) {
        millis(seconds * 1000L);
    }

    /** Says whether the condition came true in time. */
    public static boolean until(int seconds, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - start > Duration.ofSeconds(seconds).toNanos()) {
                return false;
            }
            millis(30);
        }
        return true;
    }
}
