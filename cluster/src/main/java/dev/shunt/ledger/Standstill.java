package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.planner.Rebuild;
import java.util.Optional;

/**
 * Where a running rebuild has stopped its views.
 *
 * @param point all that was committed when it began, so no read has seen more
 * @param undoneBecause present once it is being rolled back
 */
public record Standstill(CommitPoint point, long sinceMillis, Optional<String> undoneBecause) {
    Standstill undone(Step.RollBack step) {
        return new Standstill(point, step.atMillis(), Optional.of(step.reason()));
    }

    /** The way back fills about as much as the way there, so one estimate serves both. */
    Freeze freeze(Migration migration) {
        Rebuild rebuild = migration.plan().rebuild().orElseThrow();
        return new Freeze(
                point,
                rebuild.views(),
                rebuild.images(),
                sinceMillis + (long) (1000 * migration.estimate().seconds()));
    }
}
