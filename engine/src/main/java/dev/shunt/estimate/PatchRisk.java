package dev.shunt.estimate;

import dev.shunt.change.Estimate;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;

/** Which patches may turn out to be too much for a node, and what a migration takes that must then build their views anew. */
public final class PatchRisk {
    private PatchRisk() {}

    /**
     * Whether a patch reaches a ranking, a window or a join. Those hold the change of a whole partition or key at once, where a build from
     * nothing streams the rows. Any other patch takes one row at a time, through expressions that have taken it before or that a build has too.
     */
    public static boolean isIn(Dataflow transition) {
        return transition.stores().stream()
                .anyMatch(store -> (store instanceof Store.Ranking && isFork(store))
                        || (store instanceof Store.Derived derived
                                && derived.inputs().stream()
                                        .anyMatch(
                                                input -> joinsAFork(input.flow().source(), transition))));
    }

    /**
     * The forecast of the patch, with bounds that hold even if it fails at its very end. Its state is freed before the second copy is
     * built, and the two together allow for one failover.
     */
    public static Forecast covering(Forecast patch, Forecast secondCopy) {
        Estimate first = patch.estimate();
        Estimate second = secondCopy.estimate();
        return patch.with(first.withBounds(
                first.upperSeconds() + second.upperSeconds() - CostModel.FAILOVER_SECONDS,
                Math.max(first.diskBytes(), second.diskBytes()),
                Math.max(first.memoryBytes(), second.memoryBytes())));
    }

    private static boolean joinsAFork(Source source, Dataflow transition) {
        return (source instanceof Source.Joined || source instanceof Source.LookedUp)
                && source.stores().map(transition.storesById()::get).anyMatch(PatchRisk::isFork);
    }

    private static boolean isFork(Store store) {
        return store instanceof Store.Derived derived && derived.forkOf().isPresent();
    }
}
