package dev.shunt.ledger;

import dev.shunt.planner.PlanFootprint;
import java.util.Optional;

/**
 * All that decides whether a migration can run beside another.
 *
 * @param builds whether the shards must get its transition, and a checkpoint hold that, before it can swap
 */
public record Claim(PlanFootprint footprint, boolean builds, boolean hold) {
    /** Why it cannot begin yet. One that has swapped is in nobody's way, as plans are made from the version that it made. */
    Optional<String> blockedBy(Journal.Running running) {
        if (running.swapped()) {
            return Optional.empty();
        }
        return footprint
                .overlapWith(running.migration().footprint())
                .or(() -> when(hold && running.migration().hold(), "one version is held at a time"))
                .or(() -> when(builds && running.isBuilding(), "one migration builds state at a time"));
    }

    /**
     * Why it should not overtake one that has queued before it. Edits of one definition keep their order. Otherwise one
     * that builds nothing may always go first, as it is over at once.
     *
     * @param stalled whether the earlier one waits for a person to end a hold
     */
    Optional<String> queuesBehind(Claim earlier, boolean stalled) {
        if (!builds || stalled) {
            return footprint.sameEditAs(earlier.footprint);
        }
        return footprint
                .overlapWith(earlier.footprint)
                .or(() -> when(earlier.builds, "one migration builds state at a time"));
    }

    private static Optional<String> when(boolean condition, String reason) {
        return condition ? Optional.of(reason) : Optional.empty();
    }
}
