package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.planner.GraphVersion;
import java.util.OptionalDouble;

/** The steps in each second that keep fresh what a change frees. They are counted only when asked for, as that takes a while. */
final class FreedUpkeep {
    private final Scope scope;
    private final GraphVersion next;
    private final Observations observed;
    private final ExpressionTimer timer;
    private OptionalDouble steps = OptionalDouble.empty();

    FreedUpkeep(Scope scope, GraphVersion next, Observations observed, ExpressionTimer timer) {
        this.scope = scope;
        this.next = next;
        this.observed = observed;
        this.timer = timer;
    }

    /** Infinite if it is written to, and fed by stores that were not sampled, as any of the present load may then be its. */
    double steps() {
        if (steps.isEmpty()) {
            steps = OptionalDouble.of(count());
        }
        return steps.getAsDouble();
    }

    /** Going only by the rows that are written to it, which is quick. */
    double leastSteps() {
        double written = observed.traffic().rowsPerSecondOutside(kept());
        return Steps.ofChanges(written);
    }

    private Dataflow kept() {
        return (next.retainsPrior() ? next.released() : next).dataflow();
    }

    private double count() {
        double least = leastSteps();
        Scope freed = scope.ofWhatIsFreedBy(kept());
        if (!observed.samples().keySet().containsAll(freed.sampled())) {
            return least == 0 ? 0 : Double.POSITIVE_INFINITY;
        }
        double counted = new WorkCount(freed, observed, Budget.UNLIMITED, timer).total(work -> work.upkeepSteps);
        return Math.max(counted, least);
    }
}
