package dev.shunt.cli;

import dev.shunt.admin.Estimate;
import dev.shunt.admin.Protocol;
import dev.shunt.admin.Units;
import java.util.Locale;
import java.util.Optional;

/** Estimates, in words. */
final class EstimateReports {
    private EstimateReports() {}

    static Optional<String> table(Estimate estimate, String name) {
        return estimate.tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .map(table -> String.format(
                        Locale.ROOT,
                        "about %,d rows to read and %,d to write, in %.1f s; up to %s of disk",
                        table.rowsRead(),
                        table.rowsWritten(),
                        table.seconds(),
                        Units.size(table.diskBytes())));
    }

    /** Empty if no row is touched. */
    static Optional<String> total(Estimate estimate) {
        if (estimate.rowsRead() + estimate.rowsWritten() == 0) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                """
                About %,d rows to read and %,d to write. At most %.0f s, a failover included, and %s of disk and %s of memory on a node.
                The present writes keep the cluster busy %.0f%% of the time, and would %.0f%%.""",
                estimate.rowsRead(),
                estimate.rowsWritten(),
                Math.ceil(estimate.upperSeconds()),
                Units.size(estimate.diskBytes()),
                Units.size(estimate.memoryBytes()),
                100 * estimate.upkeep().loadBefore(),
                100 * estimate.upkeep().loadAfter()));
    }

    static String againstOutcome(Protocol.MigrationReport report) {
        Estimate estimate = report.estimate();
        return String.format(
                Locale.ROOT,
                "Estimated: %.1f s, %,d read, %,d written, up to %s.%s",
                estimate.seconds(),
                estimate.rowsRead(),
                estimate.rowsWritten(),
                Units.size(estimate.diskBytes()),
                report.late()
                        ? String.format(Locale.ROOT, " Late: the bound was %.1f s.", estimate.upperSeconds())
                        : "");
    }
}
