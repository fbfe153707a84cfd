package dev.shunt.cli.change;

import dev.shunt.change.Budget;
import dev.shunt.change.Units;
import java.util.Optional;
import java.util.Set;

/** A budget as it is written, in a {@code shunt.toml} or in flags of the same names. */
record BudgetFile(
        Optional<String> window,
        Optional<String> maxDisk,
        Optional<String> maxMemory,
        Optional<String> cpuShare,
        // As --allow-rebuild, for these views only. The time saved was not measured. Empty, as they go stale in a
        // rebuild. Name those whose readers can do with that. See journal/rebuilds.md. The limits above are explained
        // in BudgetFlags.
        Optional<Set<String>> mayGoStale) {
    Budget budget() {
        return new Budget(
                window.map(Units::millis),
                maxDisk.map(Units::bytes),
                maxMemory.map(Units::bytes),
                cpuShare.map(Units::share),
                mayGoStale);
    }
}
