package dev.shunt.estimate;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Plan;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Label;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;

/**
 * Which of a plan's forks are better built from nothing. A fork writes each row that differs twice, and so do the forks below it. But those
 * can be patched only if it is a fork, so it is judged together with those of them that gain. See journal/fork-then-compare.md.
 *
 * @param builtAnew for {@link dev.shunt.planner.Precautions#withoutForksOf}
 * @param secondsSaved by building those
 */
public record ForkChoice(Set<Identity> builtAnew, double secondsSaved) {
    public static final ForkChoice ALL_FORKS = new ForkChoice(Set.of(), 0);

    /** Below this share of a build's rows a fork is kept whatever its steps, which are overcounted for the rows that it only passes over. */
    private static final double FEW_ROWS = 0.2;

    /** Above this share, a fork is sure to lose. A row that differs counts twice. */
    private static final double MANY_ROWS = 0.5;

    /** It then takes at least so many times a build's steps. */
    private static final double LEAST_COST_OF_MANY = 1.5;

    /** Of all the plan's steps. A loss that is smaller is within the samples' error. */
    private static final double LEAST_LOSS = 0.02;

    /** Likewise for all the stores together, as a fork also takes less disk and sends less to the replicas. */
    private static final double LEAST_SAVING = 0.15;

    static ForkChoice of(Plan plan, WorkCount count, DoubleUnaryOperator secondsOfSteps) {
        Scope scope = count.scope();
        var labels = new HashMap<StoreId, Label>();
        plan.next().labels().stream()
                .filter(label -> !label.columns().isEmpty())
                .forEach(label -> labels.put(label.store(), label));
        // A fork that is made only to gain columns is judged in the name of the wider store.
        for (Store store : plan.transition().stores()) {
            if (store instanceof Store.Derived wider && labels.containsKey(wider.id())) {
                wider.widenedFrom().ifPresent(fork -> labels.putIfAbsent(fork, labels.get(wider.id())));
            }
        }
        List<StoreId> forks = scope.added().keySet().stream()
                .filter(store -> isFork(store, scope))
                .toList();
        var gains = new HashMap<StoreId, Double>();
        for (StoreId fork : forks.reversed()) {
            WorkCount.StoreWork work = count.stores().get(fork);
            double own = work.stepsAnew - stepsAsFork(work);
            List<StoreId> above = forksAbove(fork, scope);
            // What differs below groups is inferred as if each row that differs were of another group, which can be
            // several times too much.
            double few = scope.store(fork) instanceof Store.Groups && !above.isEmpty() ? MANY_ROWS : FEW_ROWS;
            // A check holds hardly any rows, so their share says nothing.
            boolean takesFew = work.rowsPatched < few * work.rowsAnew || scope.store(fork) instanceof Store.Check;
            double gain = gains.merge(fork, takesFew ? Math.max(0, own) : own, Double::sum);
            // A copy has no label of its own, and is a fork whenever what it copies is.
            double passedUp = labels.containsKey(fork) ? Math.max(0, gain) : gain;
            above.forEach(input -> gains.merge(input, passedUp / above.size(), Double::sum));
        }
        var anew = new HashSet<StoreId>();
        double leastLoss = LEAST_LOSS * count.steps();
        double saved = 0;
        double surelySaved = 0;
        for (StoreId fork : forks) {
            List<StoreId> above = forksAbove(fork, scope);
            WorkCount.StoreWork work = count.stores().get(fork);
            boolean loses = gains.get(fork) < (manyDiffer(work) ? 0 : -leastLoss);
            if ((labels.containsKey(fork) && loses) || (!above.isEmpty() && anew.containsAll(above))) {
                anew.add(fork);
                saved += stepsAsFork(work) - work.stepsAnew;
                // Its own sample shows this, where the rows that a fork above changes are only inferred.
                surelySaved += above.isEmpty() && manyDiffer(work) ? stepsAsFork(work) - work.stepsAnew : 0;
            }
        }
        return saved <= LEAST_SAVING * count.steps() && Math.min(saved, surelySaved) <= leastLoss
                ? ALL_FORKS
                : new ForkChoice(
                        anew.stream()
                                .filter(labels::containsKey)
                                .map(fork -> labels.get(fork).id())
                                .collect(Collectors.toSet()),
                        secondsOfSteps.applyAsDouble(saved));
    }

    private static boolean manyDiffer(WorkCount.StoreWork work) {
        return work.rowsPatched > MANY_ROWS * work.rowsAnew;
    }

    /** The count is too low where many rows differ, as {@code ForkBenchmark} shows. */
    private static double stepsAsFork(WorkCount.StoreWork work) {
        return Math.max(work.stepsAsFork, manyDiffer(work) ? LEAST_COST_OF_MANY * work.stepsAnew : 0);
    }

    /** Those whose difference is all that some input takes. */
    private static List<StoreId> forksAbove(StoreId fork, Scope scope) {
        return scope.added().get(fork).stream()
                .filter(input -> input.fill().isEmpty())
                .flatMap(input -> Scope.storesOf(input.flow().source()).stream())
                .distinct()
                .filter(store -> isFork(store, scope))
                .toList();
    }

    private static boolean isFork(StoreId store, Scope scope) {
        return !scope.isLive(store)
                && scope.store(store) instanceof Store.Derived derived
                && derived.forkOf().isPresent();
    }
}
