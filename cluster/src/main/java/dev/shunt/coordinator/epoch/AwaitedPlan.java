package dev.shunt.coordinator.epoch;

import dev.shunt.ledger.Step;
import java.util.Optional;

/**
 * Why a migration waits for a plan without patches.
 *
 * @param reasonToBeginAgain present if a write may have been the cause
 */
public record AwaitedPlan(String reason, Optional<String> reasonToBeginAgain) {
    /** The step to take if there is no such plan. */
    public Step otherwise(long migration, long nowMillis) {
        return reasonToBeginAgain
                .<Step>map(again -> new Step.Requeue(migration, "it begins again, because " + again, nowMillis))
                .orElseGet(() -> new Step.RollBack(migration, reason + "; --full-refresh may build it", nowMillis));
    }
}
