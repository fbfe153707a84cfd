/**
 * Finds the cheapest way to get each designed store from the live ones: keep it, give it an accumulator, patch a fork
 * of it, roll it up from finer groups, or build it. {@link ReuseRules} lists them. Then works out the dataflows during and after the change.
 *
 * <p>A {@link Patch} compares edges row by row, so they must read the same stores. Where a join came or went, {@link
 * Alignment} first restates them until they do, by {@link JoinLaws} and {@link SideExchange}. Failing that, a {@link
 * Recomputation} still spares the readers.
 *
 * <p>The rules see lookups as if every store were on every shard. {@link CopyPlacer} then adds the copies that make it so.
 */
package dev.shunt.planner.reuse;
