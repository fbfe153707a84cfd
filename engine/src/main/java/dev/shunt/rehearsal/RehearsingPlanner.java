package dev.shunt.rehearsal;

import dev.shunt.change.ChangeClass;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.reuse.Shortcut;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rehearses a plan. If that fails, it plans again with ever more {@link Precautions}. */
public final class RehearsingPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsingPlanner.class);

    /** A change that touches no row must be live within a second. */
    private static final int STEPS_WITHOUT_WORK = 1_000;

    private static final int STEPS = 5_000;

    /** Several times what a step takes on a cold and busy machine. It is for a run that does not end, as over a product of many tables. */
    private static final Duration LONGEST_STEP = Duration.ofMillis(2);

    /** Once a plan has failed, the next is not let through for want of time. */
    private static final Duration LIMIT_AFTER_A_FAILURE = Duration.ofSeconds(20);

    /** Each round adds the view that failed in the one before. */
    private static final int ROUNDS_AS_WRITTEN = 4;

    /**
     * @param safer the plan to take in place of one that failed
     * @param unreached the views that are left to a {@link SpotCheck}
     */
    public record Rehearsed(Optional<Plan> safer, List<String> unreached) {}

    /** @param sought as in {@link Rehearser#sought} */
    public record Verdict(Optional<WrongView> failure, List<String> unreached, List<String> sought) {}

    private final Planner planner;
    private final GraphVersion live;
    private final Function<Planner, Plan> planning;

    /** {@code planning} plans one and the same change from {@code live}, with whichever planner it is given. */
    public RehearsingPlanner(Planner planner, GraphVersion live, Function<Planner, Plan> planning) {
        this.planner = planner;
        this.live = live;
        this.planning = planning;
    }

    /**
     * Rehearses the plan that {@code planning} gave. Empty if it passed, and otherwise a plan that did.
     *
     * @throws Refusal if even the plainest plan gives wrong rows
     */
    public Optional<Plan> insteadOf(Plan plan) {
        return rehearse(plan).safer();
    }

    /** The same, with what the rehearsal says nothing of. After a failure that is every view, as the plan has become another. */
    public Rehearsed rehearse(Plan plan) {
        if (plan.tables().isEmpty()) {
            return new Rehearsed(Optional.empty(), List.of());
        }
        Verdict verdict = judge(planner, live, plan, CompletableFuture.completedFuture(null), _ -> {});
        return verdict.failure
                .map(wrong -> replace(plan, wrong))
                .orElseGet(() -> new Rehearsed(Optional.empty(), verdict.unreached));
    }

    /**
     * Only rehearses the plan, and looks for no other. It may go on for as long as the plan's state has not been {@code built}.
     *
     * @param unreached may be told those of the verdict early, though that can still be a failure
     */
    public static Verdict judge(
            Planner planner,
            GraphVersion live,
            Plan plan,
            CompletableFuture<Void> built,
            Consumer<List<String>> unreached) {
        var rehearser = new Rehearser(live, plan, planner);
        int steps = plan.work().isEmpty() ? STEPS_WITHOUT_WORK : STEPS;
        if (!(rehearser.rehearse(new Steps(steps, built), LONGEST_STEP.multipliedBy(steps), unreached)
                instanceof RehearsalOutcome.Failed failed)) {
            return new Verdict(Optional.empty(), rehearser.unreached(), rehearser.sought());
        }
        LOG.error(
                "A rehearsal found a bug in the planner. Please report it with this script, after which {} is wrong: {}\n{}",
                failed.view(),
                failed.problem(),
                failed.reproduction());
        return new Verdict(
                Optional.of(new WrongView(failed.view(), failed.problem())), rehearser.unreached(), List.of());
    }

    /** For a plan that has failed its rehearsal. */
    public Rehearsed replace(Plan plan, WrongView failed) {
        Optional<Plan> safer = instead(plan, failed);
        return new Rehearsed(safer, rehearser(safer.orElse(plan)).unreached());
    }

    private Optional<Plan> instead(Plan wrong, WrongView failed) {
        Optional<Plan> safer = withFewerShortcuts(wrong).or(() -> rebuilding(wrong, failed.view()));
        if (safer.isPresent()) {
            return Optional.of(explained(safer.get(), failed.view()));
        }
        // When every plan differs in the same way, the odd one out may be the plain evaluation.
        if (rehearser(wrong).rehearsePlainly(LIMIT_AFTER_A_FAILURE) instanceof RehearsalOutcome.Passed) {
            return Optional.empty();
        }
        throw new Refusal(
                ("In a rehearsal on made-up rows, every plan for this change gave a wrong answer for %s: %s. This is a bug in Shunt,"
                                + " and the coordinator's log has a script for the report. Word the view differently, or split it in two. Nothing was changed.")
                        .formatted(failed.view(), failed.problem()));
    }

    private Optional<Plan> withFewerShortcuts(Plan wrong) {
        return Stream.concat(
                        Stream.of(Shortcut.values()).map(Precautions::avoiding),
                        Stream.of(Precautions.avoiding(Shortcut.values())))
                .map(precautions -> planning.apply(planner.taking(precautions)))
                .filter(plan -> !plan.transition().equals(wrong.transition()))
                .filter(plan -> rehearser(plan).rehearse(LIMIT_AFTER_A_FAILURE) instanceof RehearsalOutcome.Passed)
                .findFirst();
    }

    /** First the failing view and the edited ones lose their state, and then the failing ones their rewrites too. */
    private Optional<Plan> rebuilding(Plan wrong, String view) {
        var rebuilt = new HashSet<>(Set.of(view));
        wrong.tables().forEach(table -> rebuilt.add(table.name()));
        var asWritten = new HashSet<String>();
        for (int round = 0; round <= ROUNDS_AS_WRITTEN; round++) {
            Plan plan = planning.apply(planner.taking(
                    new Precautions(Set.of(Shortcut.values()), Set.copyOf(rebuilt), Set.copyOf(asWritten))));
            if (!(rehearser(plan).rehearse(LIMIT_AFTER_A_FAILURE) instanceof RehearsalOutcome.Failed failed)) {
                return Optional.of(plan);
            }
            if (!rebuilt.add(failed.view()) && !asWritten.add(failed.view())) {
                break;
            }
        }
        return Optional.empty();
    }

    private Rehearser rehearser(Plan plan) {
        return new Rehearser(live, plan, planner);
    }

    private static Plan explained(Plan plan, String view) {
        String obstacle =
                "a cheaper plan gave wrong rows for %s in a rehearsal; please report the script in the coordinator's log"
                        .formatted(view);
        return plan.withObstacle(EnumSet.complementOf(EnumSet.of(ChangeClass.METADATA)), obstacle);
    }
}
