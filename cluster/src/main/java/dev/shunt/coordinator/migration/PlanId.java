package dev.shunt.coordinator.migration;

import dev.shunt.ledger.RunningMigration;

/** One plan of a migration. One that is planned again has other stores, and so takes other numbers. */
record PlanId(long migration, int nextFreeNumber) {
    static PlanId of(RunningMigration running) {
        return new PlanId(running.migration().id(), running.migration().plan().nextFreeNumber());
    }
}
