package dev.shunt.planner.mutation;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.EditChain;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.StrictRehearsal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One chain of edits, as the planner plans it and as its mutants do. */
final class Trial {
    private final EditChain chain;
    private final Switches unforced = new Switches();
    private final Planner warm;
    private final List<Plan> usual;
    private final StrictRehearsal rehearsal;

    /** Many mutants give one plan, which is carried out once. */
    private final Map<List<Record>, Effect> effects = new HashMap<>();

    Trial(EditChain chain) {
        this.chain = chain;
        warm = chain.newPlanner();
        usual = unforced.call(() -> chain.plansBy(warm));
        rehearsal = new StrictRehearsal(usual);
        effects.put(substanceOf(usual), Effect.SAME_PLAN);
    }

    /** A wrong answer of the planner as it is. */
    Optional<String> fault() {
        return rehearsal.faultOf(usual);
    }

    IntStream effectiveMutants() {
        return unforced.effective().stream();
    }

    /** A planner remembers normal forms, so a mutant that can change those needs a new one. */
    Effect effectOf(int mutant, boolean changesForms) {
        Planner planner = changesForms ? chain.newPlanner() : warm;
        List<Plan> plans;
        try {
            plans = unforced.forcing(mutant).call(() -> chain.plansBy(planner));
        } catch (RuntimeException | StackOverflowError _) {
            return Effect.NO_PLAN;
        }
        return effects.computeIfAbsent(substanceOf(plans), _ -> carryOut(plans));
    }

    private Effect carryOut(List<Plan> plans) {
        try {
            if (rehearsal.faultOf(plans).isPresent()) {
                return Effect.WRONG_ROWS;
            }
        } catch (RuntimeException | StackOverflowError _) {
            return Effect.ENGINE_FAILS;
        }
        long more = sizeOf(plans) - sizeOf(usual);
        return more == 0 ? Effect.OTHER_PLAN : more > 0 ? Effect.COSTLIER : Effect.CHEAPER;
    }

    /** All that the engine is given. */
    private static List<Record> substanceOf(List<Plan> plans) {
        return plans.stream()
                .flatMap(plan -> Stream.<Record>of(
                        plan.transition(), plan.next().dataflow(), plan.next().catalog()))
                .toList();
    }

    private static long sizeOf(List<Plan> plans) {
        return plans.getLast().nextFreeNumber()
                + plans.stream()
                        .flatMap(plan -> plan.transition().stores().stream())
                        .mapToLong(store -> store instanceof Store.Derived derived
                                        && derived.forkOf().isEmpty()
                                ? 2 + derived.inputs().size()
                                : 1)
                        .sum();
    }
}
