package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.Units;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags that say what a plan may do. */
final class PlanFlags {
    @Spec
    private CommandSpec own;

    @Mixin
    private BudgetFlags limits;

    @Option(names = "--allow-rebuild", description = "Affected views may go stale meanwhile.")
    private boolean allowRebuild;

    @Option(names = "--allow-data-loss", description = "Base tables and their columns may be dropped.")
    private boolean allowDataLoss;

    @Option(
            names = "--allow-mass-drop",
            description = "Over twenty views may be dropped, even if they are most of the graph.")
    private boolean allowMassDrop;

    @Option(names = "--full-refresh", description = "Recompute every edited view and all below it, keeping nothing.")
    private boolean fullRefresh;

    @Option(
            names = "--hold",
            description =
                    "Stop before the swap, and keep the new version fresh in the schema held, for diff and promote.")
    private boolean hold;

    @Option(
            names = "--retain",
            paramLabel = "DURATION",
            description =
                    "Keep the replaced version fresh for this long, so that revert takes no work. Default: ${DEFAULT-VALUE}; 0 for not at all.")
    private String retain = "5m";

    /** A saved plan carries its own. */
    void refuseAny() {
        if (own.options().stream()
                .anyMatch(option -> !option.originalStringValues().isEmpty())) {
            throw savedPlanHasItsOwn();
        }
    }

    static IllegalArgumentException savedPlanHasItsOwn() {
        return new IllegalArgumentException(
                "A saved plan keeps the flags that it was made with. To change them, plan again.");
    }

    /** A flag overrides the same limit of {@code standing}. */
    MigrationApi.PlanRequest request(List<SourceFile> sources, Optional<Edits> edits, Budget standing) {
        Optional<Budget> budget = Optional.of(limits.budget().orElse(standing));
        long retainMillis = retain.equals("0") ? 0 : Units.millis(retain);
        return new MigrationApi.PlanRequest(
                sources,
                new PlanOptions(fullRefresh, allowRebuild, allowDataLoss, budget, retainMillis, hold),
                edits,
                allowMassDrop);
    }
}
