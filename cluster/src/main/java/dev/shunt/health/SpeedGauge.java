package dev.shunt.health;

import java.util.Optional;

/** Measures how fast this node is. */
public interface SpeedGauge {
    /** @param slowIn why the coordinator has taken this node's work away, if it has */
    Latencies read(Optional<Resource> slowIn);

    /** Empty until it has been measured. */
    Optional<Capacity> capacity();
}
