package dev.shunt.protocol;

import dev.shunt.dataflow.StoreId;

/**
 * What a written row of one table costs the busiest node.
 *
 * @param knownRows the price is trusted for up to so many rows at a time
 */
public record RowPrice(StoreId table, double seconds, long knownRows) {}
