package dev.shunt.change;

import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * What a plan may do. The command line's PlanFlags and BudgetFlags say why each switch is off, and when to turn it on.
 *
 * @param retainMillis how long the state of the version that it replaces is kept fresh, so that going back takes no work
 * @param hold whether the new version is only built and kept fresh, until it is promoted or cancelled
 * @param rebuilt views whose stored rows are not to be trusted, and are built again from the base tables
 * @param movesHorizons present if views of the last days are to drop the rows that they have left behind
 */
public record PlanOptions(
        boolean fullRefresh,
        boolean allowRebuild,
        boolean allowDataLoss,
        Optional<Budget> budget,
        long retainMillis,
        boolean hold,
        Optional<List<String>> rebuilt,
        @Since(6) Optional<Boolean> movesHorizons) {
    public static final PlanOptions MOVING_HORIZONS =
            new PlanOptions(false, false, false, Optional.empty(), 0, false, Optional.empty(), Optional.of(true));

    /** Trusts all stored rows. */
    public PlanOptions(
            boolean fullRefresh,
            boolean allowRebuild,
            boolean allowDataLoss,
            Optional<Budget> budget,
            long retainMillis,
            boolean hold) {
        this(fullRefresh, allowRebuild, allowDataLoss, budget, retainMillis, hold, Optional.empty(), Optional.empty());
    }

    /** Swaps as soon as it can. */
    public PlanOptions(
            boolean fullRefresh,
            boolean allowRebuild,
            boolean allowDataLoss,
            Optional<Budget> budget,
            long retainMillis) {
        this(fullRefresh, allowRebuild, allowDataLoss, budget, retainMillis, false);
    }

    /** Retains nothing. */
    public PlanOptions(boolean fullRefresh, boolean allowRebuild, boolean allowDataLoss, Optional<Budget> budget) {
        this(fullRefresh, allowRebuild, allowDataLoss, budget, 0);
    }

    public PlanOptions within(Budget other) {
        return new PlanOptions(
                fullRefresh,
                allowRebuild,
                allowDataLoss,
                Optional.of(other),
                retainMillis,
                hold,
                rebuilt,
                movesHorizons);
    }

    public PlanOptions holding(boolean wanted) {
        return new PlanOptions(
                fullRefresh, allowRebuild, allowDataLoss, budget, retainMillis, wanted, rebuilt, movesHorizons);
    }

    /** Nothing is retained, as a later plan could take the wrong rows up again. */
    public PlanOptions rebuilding(List<String> views) {
        return new PlanOptions(
                fullRefresh, allowRebuild, allowDataLoss, budget, 0, hold, Optional.of(views), movesHorizons);
    }

    /** A hold lasts for as long as a person takes, and is there to compare two fresh versions, so it stops no view. */
    public PlanOptions allowingRebuild() {
        return new PlanOptions(fullRefresh, true, allowDataLoss, budget, retainMillis, hold, rebuilt, movesHorizons);
    }

    /** The same, but that no view may stop for the change. */
    public PlanOptions keepingViewsFresh() {
        return new PlanOptions(
                fullRefresh, false, allowDataLoss, Optional.empty(), retainMillis, hold, rebuilt, movesHorizons);
    }

    public boolean letsGoStale(String view) {
        return !hold
                && (allowRebuild
                        || budget.flatMap(Budget::mayGoStale)
                                .filter(views -> views.contains(view))
                                .isPresent());
    }
}
