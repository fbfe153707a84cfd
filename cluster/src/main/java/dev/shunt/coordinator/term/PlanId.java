package dev.shunt.coordinator.term;

import dev.shunt.ledger.RunningMigration;

/** One plan of a migration. One that is planned again has other stores, and so takes other numbers. */
public record PlanId(long migration, int nextFreeNumber) {
    public static PlanId of(RunningMigration running) {
        return new PlanId(running.migration().id(), running.migration().plan().nextFreeNumber());
    }
}
