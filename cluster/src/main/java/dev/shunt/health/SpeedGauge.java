package dev.shunt.health;

import java.util.Optional;

/** Measures how fast this node is. */
public interface SpeedGauge {
    /** @param slowIn why the coordinator has taken this node's work away, if it has */
    Latencies read(Optional<Resource> slowIn);

    /** How long the latest round trip took, or has taken. It shows a change seconds before {@link #read} does. */
    long lastRoundTripMicros();

    /** Empty until it has been measured. */
    Optional<Capacity> capacity();
}
