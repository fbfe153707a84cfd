package dev.shunt.dataflow;

import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One input of a store. A store with several holds their sum.
 *
 * @param accumulators for {@link Store.Groups}, the ids of the accumulators that take the columns after the key; the
 *     others are left alone. Empty for other stores
 * @param fill present while the rows that the source already had are still owed. The store's backfill computes
 *     them from a snapshot. Inputs that name the same fill have the same source and share one scan
 * @param follows true if that fill is no part of the store's first backfill, but of a second. Groups then take their totals from the scan
 *     that finds their distinct values, and count those afterwards
 * @param missed present, and the same, in all inputs of a store that is behind. No plan has it
 */
public record StoreInput(
        Flow flow,
        List<Integer> accumulators,
        OptionalInt fill,
        @Since(6) Optional<Boolean> follows,
        @Since(6) Optional<MissedChanges> missed) {
    public StoreInput(Flow flow, List<Integer> accumulators, OptionalInt fill) {
        this(flow, accumulators, fill, Optional.empty());
    }

    public StoreInput(Flow flow, List<Integer> accumulators, OptionalInt fill, Optional<Boolean> follows) {
        this(flow, accumulators, fill, follows, Optional.empty());
    }

    public StoreInput owed(MissedChanges changes) {
        return new StoreInput(flow, accumulators, fill, follows, Optional.of(changes));
    }

    public StoreInput with(Flow other) {
        return new StoreInput(other, accumulators, fill, follows, missed);
    }
}
