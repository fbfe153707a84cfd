package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.Units;
import dev.shunt.cli.common.PlainOptions;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say what a plan may do. */
final class PlanFlags implements PlainOptions {
    private static final String DEFAULT_RETAIN = "5m";

    @Mixin
    private BudgetFlags limits = new BudgetFlags();

    // Saves the upkeep of the old views while the new are built: 280 inputs rather than 290 in Larkspur's change 13.
    // The time saved was not measured. Off, as those views go stale, and a cancel takes as long as the rebuild. Turn it
    // on when a change does not fit its budget otherwise, and its readers can do with stale rows. See
    // journal/rebuilds.md.
    @Option(names = "--allow-rebuild", description = "Affected views may go stale meanwhile.")
    private boolean allowRebuild;

    // Lets a change drop base data; there is no gain to measure. Off, as a slip in a folder would then lose rows for
    // good. Turn it on for one apply, when you mean to lose what its plan lists. See
    // journal/bugs/queued-plan-drops-unseen-data.md and docs/changes.md.
    @Option(
            names = "--allow-data-loss",
            description = "Base tables and their columns may be dropped, and a retention added or shortened.")
    private boolean allowDataLoss;

    // Lets a change drop most views; there is no gain to measure. Off, as a folder with only the tables once dropped
    // 241 views. Turn it on for one apply, when you mean to drop them. See journal/merging-edits.md.
    @Option(
            names = "--allow-mass-drop",
            description = "Over twenty views may be dropped, even if they are most of the graph.")
    private boolean allowMassDrop;

    // Builds the edited views afresh, which sheds index columns that nothing reads; that gain was not measured. Off, as
    // it does far more work: change 11 wrote 29,368 rows rather than 291. Turn it on to shed those, or to see what
    // reuse saves. See journal/patches-and-roll-ups.md.
    @Option(names = "--full-refresh", description = "Recompute every edited view and all below it, keeping nothing.")
    private boolean fullRefresh;

    // Lets you see a change's rows before others do. Neither that nor its cost was measured. Off, as both versions are
    // kept fresh until somebody promotes or cancels. Turn it on for a change whose numbers need review. See
    // journal/holding-a-version.md.
    @Option(
            names = "--hold",
            description =
                    "Stop before the swap, and keep the new version fresh in the schema held, for diff and promote.")
    private boolean hold;

    @Option(
            names = "--retain",
            paramLabel = "DURATION",
            description = "Keep the replaced version fresh for this long, so that revert takes no work. Default: "
                    + DEFAULT_RETAIN + "; 0 for not at all.")
    private Optional<String> retain = Optional.empty();

    /** A saved plan carries its own. */
    void refuseAny() {
        if (allowRebuild
                || allowDataLoss
                || allowMassDrop
                || fullRefresh
                || hold
                || retain.isPresent()
                || !limits.budget().isUnlimited()) {
            throw savedPlanHasItsOwn();
        }
    }

    static IllegalArgumentException savedPlanHasItsOwn() {
        return new IllegalArgumentException(
                "A saved plan keeps the flags that it was made with. To change them, plan again.");
    }

    boolean holds() {
        return hold;
    }

    /** A flag overrides the same limit of {@code standing}. */
    MigrationApi.PlanRequest request(List<SourceFile> sources, Optional<Edits> edits, Budget standing) {
        return request(sources, edits, standing, hold);
    }

    MigrationApi.PlanRequest request(List<SourceFile> sources, Optional<Edits> edits, Budget standing, boolean held) {
        Optional<Budget> budget = Optional.of(limits.budget().orElse(standing));
        long retainMillis = retain.equals(Optional.of("0")) ? 0 : Units.millis(retain.orElse(DEFAULT_RETAIN));
        return new MigrationApi.PlanRequest(
                sources,
                new PlanOptions(fullRefresh, allowRebuild, allowDataLoss, budget, retainMillis, held),
                edits,
                allowMassDrop);
    }

    @Override
    public boolean take(String option, Supplier<String> value) {
        switch (option) {
            case "--allow-rebuild" -> allowRebuild = true;
            case "--full-refresh" -> fullRefresh = true;
            case "--hold" -> hold = true;
            case "--retain" -> retain = Optional.of(value.get());
            default -> {
                return limits.take(option, value);
            }
        }
        return true;
    }
}
