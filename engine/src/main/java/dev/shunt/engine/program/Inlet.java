package dev.shunt.engine.program;

import dev.shunt.batch.BatchShape;

/**
 * The way by which rows reach one part of a store. All inputs that share one are added up together.
 *
 * @param number the same on every node, so messages use it
 * @param part the name of the part's trace
 * @param owed whether its inputs are part of the store's backfill, which then decides when the rows are applied
 */
public record Inlet(int number, StoreNode.Derived target, String part, BatchShape shape, boolean owed) {}
