package dev.shunt.admin;

import java.util.Optional;

/**
 * What a plan may do.
 *
 * @param retainMillis how long the state of the version that it replaces is kept fresh, so that going back takes no work
 */
public record PlanOptions(
        boolean fullRefresh, boolean allowRebuild, boolean allowDataLoss, Optional<Budget> budget, long retainMillis) {
    /** Retains nothing. */
    public PlanOptions(boolean fullRefresh, boolean allowRebuild, boolean allowDataLoss, Optional<Budget> budget) {
        this(fullRefresh, allowRebuild, allowDataLoss, budget, 0);
    }

    public boolean letsGoStale(String view) {
        return allowRebuild
                || budget.flatMap(Budget::mayGoStale)
                        .filter(views -> views.contains(view))
                        .isPresent();
    }
}
