package dev.shunt.engine.program;

import dev.shunt.batch.BatchShape;
import java.util.Optional;

/**
 * The way by which rows reach one part of a store. All inputs that share one are added up together.
 *
 * @param number the same on every node, so messages use it
 * @param part the name of the part's trace
 * @param owedBy present if its inputs are part of a backfill, which then decides when the rows are applied
 */
public record Inlet(int number, StoreNode.Derived target, String part, BatchShape shape, Optional<BackfillId> owedBy) {}
