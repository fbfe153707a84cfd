package dev.shunt.gateway;

import dev.shunt.protocol.ToCoordinator.Frontier;
import java.time.Duration;
import java.util.Optional;

/**
 * The newest frontier that any read on this node was given, for a short while. It is good enough for counting the rows of a
 * DELETE, which would otherwise cost each such statement a round through the coordinator and a majority of the log.
 */
final class RecentFrontier {
    private static final Duration GOOD_FOR = Duration.ofMillis(100);

    private Frontier frontier;
    private long givenAt;

    synchronized void offer(Frontier given) {
        if (frontier == null
                || given.publication().epoch().compareTo(frontier.publication().epoch()) >= 0) {
            frontier = given;
            givenAt = System.nanoTime();
        }
    }

    synchronized Optional<Frontier> get() {
        return Optional.ofNullable(frontier).filter(_ -> System.nanoTime() - givenAt < GOOD_FOR.toNanos());
    }
}
