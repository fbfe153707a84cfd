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
