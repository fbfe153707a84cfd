package dev.shunt.dataflow;

import java.util.List;
import java.util.OptionalInt;

/**
 * One input of a store. A store with several holds their sum.
 *
 * @param accumulators for {@link Store.Groups}, the ids of the accumulators that take the columns after the key; the
 *     others are left alone. Empty for other stores
 * @param fill present while the rows that the source already had are still owed. The store's backfill computes
 *     them from a snapshot. Inputs that name the same fill have the same source and share one scan
 */
public record StoreInput(Flow flow, List<Integer> accumulators, OptionalInt fill) {}
