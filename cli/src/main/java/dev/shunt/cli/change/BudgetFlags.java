package dev.shunt.cli.change;

import dev.shunt.change.Budget;
import dev.shunt.cli.common.PlainOptions;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The flags that say what a migration may take. */
final class BudgetFlags implements PlainOptions {
    // This limit and the next two refuse a change before it starts; that gain was not measured. Off, as only you know
    // what you can spare, and with one, apply samples again and may scan a join's stores for up to 20 s. Set one when a
    // change must end in time, or when disk or memory is short. See journal/estimates.md and
    // journal/bugs/large-keys-pass-the-disk-limit.md.
    @Option(
            names = "--window",
            paramLabel = "DURATION",
            description = "Refuse a change that could take longer, a failover included, such as 90s or 10m.")
    private Optional<String> window = Optional.empty();

    @Option(
            names = "--max-disk",
            paramLabel = "SIZE",
            description = "Refuse a change that could take more extra disk on any node, such as 20GB.")
    private Optional<String> disk = Optional.empty();

    @Option(
            names = "--max-memory",
            paramLabel = "SIZE",
            description = "Refuse a change that could take more extra memory on any node, such as 500MB.")
    private Optional<String> memory = Optional.empty();

    // Leaves more of the processors to reads and writes; that gain was not measured. Off, as it slows the change. Set
    // it when latency matters more than the time to live. See journal/estimates.md.
    @Option(
            names = "--cpu-share",
            paramLabel = "SHARE",
            description =
                    "Keep the change to this part of the cluster, such as 25%%. The default is all that is spare.")
    private Optional<String> cpuShare = Optional.empty();

    Budget budget() {
        return new BudgetFile(window, disk, memory, cpuShare, Optional.empty()).budget();
    }

    @Override
    public boolean take(String option, Supplier<String> value) {
        switch (option) {
            case "--window" -> window = Optional.of(value.get());
            case "--max-disk" -> disk = Optional.of(value.get());
            case "--max-memory" -> memory = Optional.of(value.get());
            case "--cpu-share" -> cpuShare = Optional.of(value.get());
            default -> {
                return false;
            }
        }
        return true;
    }
}
