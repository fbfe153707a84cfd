package dev.shunt.coordinator.migration;

import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.sql.text.DefinitionEdit;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** What planning one request may take of the coordinator. */
record PlanningAllowance(long bytes, ThreadMeter meter) {
    static final PlanningAllowance OF_THIS_PROCESS =
            new PlanningAllowance(Runtime.getRuntime().maxMemory() / 4, ThreadMeter.ofThisProcess());

    private static final Duration TIME = Duration.ofMinutes(1);
    private static final Duration TIME_FOR_EACH_VIEW = Duration.ofMillis(250);

    /** A restore plans at once what may have been applied over years, and there is no view yet whose change could wait for it. */
    private static final Duration TIME_FOR_THE_FIRST_VIEWS = Duration.ofHours(1);

    /** Throws a {@link Refusal} at the limit. There is none without a new definition, so what is live can always be mended or dropped. */
    Plan plan(GraphVersion live, List<DefinitionEdit> edits, Supplier<Plan> planning) {
        if (edits.stream().allMatch(edit -> edit.after().isEmpty())) {
            return planning.get();
        }
        Duration time = live.views().isEmpty()
                ? TIME_FOR_THE_FIRST_VIEWS
                : TIME.plus(TIME_FOR_EACH_VIEW.multipliedBy(live.views().size()));
        long deadline = meter.processorNanos() + time.toNanos();
        return PlanningLimit.call(
                keptBytes -> {
                    if (keptBytes > bytes) {
                        throw refusal("%d MB of the coordinator's memory".formatted(bytes >> 20));
                    }
                    if (meter.processorNanos() > deadline) {
                        throw refusal("%d s".formatted(time.toSeconds()));
                    }
                },
                planning);
    }

    private static Refusal refusal(String limit) {
        return new Refusal("""
                Planning this change takes over %s. That comes of a view with dozens of subqueries or joins, \
                its own or those of the views that it reads. Use fewer, or apply the change in parts. Nothing was changed.""".formatted(limit));
    }
}
