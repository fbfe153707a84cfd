package dev.shunt.admin;

import dev.shunt.estimate.sample.StoreUsage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the stores of the live version take.
 *
 * @param ancestors for each owner of a store that has a heaviest key, all that the key may have come from
 */
public record StoreCosts(List<Cost> stores, Map<String, Set<String>> ancestors) {
    /**
     * @param relation only its stores are wanted
     * @param keys whether to look for the heaviest keys. Nothing else reads a row
     */
    public record Request(Optional<String> relation, boolean keys) {}

    /** {@code relations} are its owners. It has none if it is only retained for a revert. */
    public record Cost(int store, String kind, List<String> relations, StoreUsage usage) {}
}
