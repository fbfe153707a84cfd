package dev.shunt.planner;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.wiring.Stores;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The planner's last pass, which changes nothing. It holds a plan to what the engine and the swap take for granted, so
 * that a bug in a rule stops the plan here, and not an epoch on every node.
 */
final class PlanValidator {
    private final Map<StoreId, Store> earlier = new HashMap<>();
    private final Map<StoreId, Store> live;

    /** Those of the earlier stores that are as they are live, with all above them. They passed when they were planned. */
    private final Set<StoreId> unchanged = new HashSet<>();

    private PlanValidator(Map<StoreId, Store> live) {
        this.live = live;
    }

    /** Throws an {@link IllegalStateException} that names what is wrong. */
    static Plan validated(GraphVersion live, Plan plan, int firstFreeNumber) {
        Map<StoreId, Store> stores = live.dataflow().storesById();
        GraphVersion next = plan.next();
        new PlanValidator(stores).check(plan.transition());
        var after = new PlanValidator(stores);
        after.check(next.dataflow());
        next.catalog().relations().forEach((name, readable) -> {
            if (!readable.equals(live.catalog().relations().get(name))
                    || !readable.stores().allMatch(after.unchanged::contains)) {
                after.check(name, readable);
            }
        });
        require(
                plan.transition().includes(next.dataflow()),
                "the swap",
                "needs state that the transition does not keep");
        require(
                plan.rebuild().isPresent() || plan.transition().includes(live.dataflow()),
                "the transition",
                "drops live state");
        for (Store store : plan.transition().stores()) {
            int number = store.id().number();
            require(
                    stores.containsKey(store.id()) || (number >= firstFreeNumber && number < plan.nextFreeNumber()),
                    store.id(),
                    "has a number that is not free");
        }
        for (Store store : next.dataflow().stores()) {
            require(
                    !(store instanceof Store.Derived derived)
                            || (derived.forkOf().or(derived::widenedFrom).isEmpty()
                                    && derived.inputs().stream()
                                            .allMatch(input -> input.fill().isEmpty())),
                    store.id(),
                    "is still being built after the swap");
        }
        return plan;
    }

    private void check(Dataflow dataflow) {
        for (Store store : dataflow.stores()) {
            if (store.equals(live.get(store.id()))
                    && Downstream.originsOf(store).allMatch(unchanged::contains)) {
                unchanged.add(store.id());
            } else if (store instanceof Store.Derived derived) {
                derived.forkOf()
                        .ifPresent(origin -> require(
                                live.get(origin) instanceof Store.Derived old && Stores.sameShape(old, derived),
                                store.id(),
                                "is a fork of no live store of its shape"));
                derived.widenedFrom()
                        .ifPresent(origin -> require(
                                earlier.get(origin) instanceof Store.Derived old && Stores.sameShape(old, derived),
                                store.id(),
                                "is widened from no store of its shape"));
                derived.inputs().forEach(input -> check(derived, input));
            }
            require(earlier.put(store.id(), store) == null, store.id(), "is listed twice");
        }
    }

    private void check(Store.Derived store, StoreInput input) {
        check(store.id(), input.flow());
        int width = input.flow().columns().size();
        if (store instanceof Store.Groups groups) {
            List<Integer> own =
                    groups.accumulators().stream().map(Accumulator::id).toList();
            require(own.containsAll(input.accumulators()), store.id(), "is fed an accumulator that it lacks");
            require(
                    width == groups.keyWidth() + input.accumulators().size(),
                    store.id(),
                    "is not fed one value for each accumulator");
        } else {
            require(
                    width == store.inputs().getFirst().flow().columns().size(),
                    store.id(),
                    "is fed rows of different widths");
        }
    }

    private void check(String name, Catalog.Readable readable) {
        for (Flow flow : readable.flows()) {
            check(name, flow);
            require(flow.columns().size() == readable.fields().size(), name, "is read with other columns than it has");
        }
        require(
                readable.checks().stream().allMatch(check -> earlier.get(check) instanceof Store.Check),
                name,
                "names a check that is not there");
    }

    private void check(Object reader, Flow flow) {
        require(
                flow.source().stores().allMatch(earlier::containsKey),
                reader,
                "reads a store that does not come before it");
        if (flow.source() instanceof Source.LookedUp lookedUp) {
            new LookupCoverage(earlier).faultOf(lookedUp).ifPresent(fault -> require(false, reader, fault));
        }
        if (flow.source() instanceof Source.Joined join) {
            int partitionWidth = earlier.get(join.left().store()).partitionWidth();
            require(
                    partitionWidth == earlier.get(join.right().store()).partitionWidth()
                            && partitionWidth <= join.keyWidth(),
                    reader,
                    "joins stores whose matching rows need not share a shard");
        }
    }

    private static void require(boolean holds, Object subject, String otherwise) {
        if (!holds) {
            throw new IllegalStateException("The planner made an invalid plan: " + subject + " " + otherwise);
        }
    }
}
