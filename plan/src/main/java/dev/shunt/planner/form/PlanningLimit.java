package dev.shunt.planner.form;

import dev.shunt.sql.BindingMeter;
import dev.shunt.value.Supervision;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Lets whoever asked for a plan stop the planner. Outside {@link #call}, planning has no limit. */
public final class PlanningLimit {
    private static final ScopedValue<PlanningLimit> CURRENT = ScopedValue.newInstance();
    private static final int STEPS_BETWEEN_CHECKS = 64;

    private final LongConsumer check;
    private final Predicate<String> isNew;
    private int steps;
    private long keptBytes;

    private PlanningLimit(LongConsumer check, Predicate<String> isNew) {
        this.isNew = isNew;
        this.check = check;
    }

    /**
     * @param check is given the bytes that are {@linkplain #keep kept} every few milliseconds, and stops the planning by throwing
     * @param isNew whether the table or view of that name is one that no cluster has held yet
     */
    public static <T> T call(LongConsumer check, Predicate<String> isNew, Supplier<T> planning) {
        return ScopedValue.where(CURRENT, new PlanningLimit(check, isNew)).call(planning::get);
    }

    /** Counts what a search remembers, which can be far more than the plan has. */
    public static void keep(long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().keptBytes += bytes;
        }
    }

    /** Has the limit judge what binding a graph keeps. */
    public static <T> T bind(Function<BindingMeter, T> binding) {
        if (!CURRENT.isBound()) {
            return binding.apply(BindingMeter.NONE);
        }
        var size = new BoundSize(CURRENT.get().check, CURRENT.get().isNew);
        return Supervision.call(size, () -> binding.apply(size));
    }

    /** All earlier searches have been let go. */
    public static void release() {
        if (CURRENT.isBound()) {
            CURRENT.get().keptBytes = 0;
        }
    }

    /** For what every long loop of the planner comes through: making rows, and reasoning about terms. */
    static void step() {
        if (CURRENT.isBound()) {
            PlanningLimit limit = CURRENT.get();
            if (++limit.steps % STEPS_BETWEEN_CHECKS == 0) {
                limit.check.accept(limit.keptBytes);
            }
        }
    }
}
