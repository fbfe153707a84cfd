package dev.shunt.coordinator.epoch;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Epochs as one node would report them. */
final class Costs {
    private Costs() {}

    static EpochCost of(double barriers, double work) {
        long nanos = seconds(work).toNanos();
        return EpochCost.of(seconds(barriers + work), List.of(Optional.of(new EpochWork(EpochId.NONE, nanos, nanos))));
    }

    /** At feature level 5. */
    static EpochCost unmeasured(double took, int nodes) {
        return EpochCost.of(seconds(took), Collections.nCopies(nodes, Optional.empty()));
    }

    static Duration seconds(double seconds) {
        return Duration.ofNanos((long) (seconds * 1e9));
    }
}
