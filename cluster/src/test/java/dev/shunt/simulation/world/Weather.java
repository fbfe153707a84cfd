package dev.shunt.simulation.world;

import java.util.List;

/**
 * The chances of the small faults, each for one message or operation.
 *
 * @param logFailure that an append is dropped, and also that one commits and yet reports failure
 */
public record Weather(double loss, double lateness, double doubling, double logFailure, double diskFailure) {
    public static final Weather CALM = new Weather(0, 0, 0, 0, 0);

    /** Most kinds are off in most runs, as a cluster that never gets anywhere shows little. */
    public static Weather draw(World world) {
        return new Weather(
                world.pick(List.of(0.0, 0.0, 0.0, 0.001, 0.01)),
                world.pick(List.of(0.0, 0.0, 0.002, 0.02)),
                world.pick(List.of(0.0, 0.0, 0.01, 0.1)),
                world.pick(List.of(0.0, 0.0, 0.0, 0.005, 0.03)),
                world.pick(List.of(0.0, 0.0, 0.0, 0.01, 0.05)));
    }
}
