package dev.shunt.dataflow;

import java.util.List;

/** Finds the stores that an earlier release has planned wrongly, where the plan itself shows that. Their rows cannot be trusted. */
public final class MisplannedStores {
    private MisplannedStores() {}

    public static List<StoreId> in(Dataflow dataflow) {
        return dataflow.stores().stream()
                .filter(store -> store instanceof Store.Ranking ranking && hasUnevenFrame(ranking))
                .map(Store::id)
                .toList();
    }

    /** Release 0.6 put a frame such as {@code RANGE '1 month' PRECEDING} on a stack of the reverse order. */
    private static boolean hasUnevenFrame(Store.Ranking ranking) {
        return ranking.stack().isPresent()
                && !ranking.order().isEmpty()
                && ranking.calls().stream()
                        .anyMatch(call -> call.frame()
                                .followsUnevenly(
                                        ranking.order().getFirst().value().type()));
    }
}
