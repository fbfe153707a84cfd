package dev.shunt.engine;

import dev.shunt.dataflow.RowFailure;
import java.util.List;
import java.util.Map;

/**
 * What one epoch did on one node's shards.
 *
 * @param filled whether every fill of the dataflow has finished here
 * @param failures one for each check that is not empty here
 * @param rowsScannedByFill the entries that each fill read in this epoch
 * @param rowsWrittenByStore the entries written in this epoch to each fork, and to each store that has a fill
 * @param rowsChanged the rows that all stores took in
 */
public record EpochOutcome(
        boolean filled,
        List<RowFailure> failures,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        long rowsChanged) {}
