package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.estimate.sample.ExpressionTimer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * The steps in each second that keep fresh what a change frees, and what it leaves in place of that. Both are counted as if they were
 * built from nothing, so that the count errs alike for both. That takes a while, and so is done only when asked for.
 */
final class Replacement {
    private final Scope scope;
    private final Observations observed;
    private final ExpressionTimer timer;
    private final Map<Part, Optional<WorkCount>> counts = new EnumMap<>(Part.class);

    private enum Part {
        FREED,
        LASTING
    }

    Replacement(Scope scope, Observations observed, ExpressionTimer timer) {
        this.scope = scope;
        this.observed = observed;
        this.timer = timer;
    }

    /** Going only by the rows that are written to it, which is quick. */
    double stepsOfFreedWrites() {
        return Steps.ofChanges(observed.traffic().rowsPerSecondOutside(scope.kept()));
    }

    /** Infinite if it is written to, and fed by stores that were not sampled, as any of the present load may then be its. */
    double freedSteps() {
        double written = stepsOfFreedWrites();
        return count(Part.FREED)
                .map(count -> Math.max(count.total(work -> work.upkeepSteps), written))
                .orElse(written == 0 ? 0 : Double.POSITIVE_INFINITY);
    }

    double leastFreedSteps() {
        return count(Part.FREED).map(WorkCount::leastUpkeepSteps).orElse(0.0);
    }

    /** Without the inputs of patches, which end at the swap. Empty if the samples do not tell. */
    Optional<Double> leastLastingSteps() {
        return count(Part.LASTING).map(WorkCount::leastUpkeepSteps);
    }

    private Optional<WorkCount> count(Part part) {
        return counts.computeIfAbsent(
                part,
                _ -> Optional.of(part == Part.FREED ? scope.ofWhatIsFreed() : scope.ofWhatLasts())
                        .filter(counted -> observed.samples().keySet().containsAll(counted.sampled()))
                        .map(counted -> new WorkCount(counted, observed, Budget.UNLIMITED, timer)));
    }
}
