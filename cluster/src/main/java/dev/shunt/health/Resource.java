package dev.shunt.health;

import java.time.Duration;
import java.util.Locale;

/** What can make a node slow. */
public enum Resource {
    PROCESSOR(Duration.ofMillis(70)),
    DISK(Duration.ofMillis(200)),
    NETWORK(Duration.ofMillis(40));

    private final long harmlessMicros;

    Resource(Duration harmless) {
        harmlessMicros = harmless.toNanos() / 1_000;
    }

    /** A canary that takes no longer is not slow, however fast the other nodes' are. */
    long harmlessMicros() {
        return harmlessMicros;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
