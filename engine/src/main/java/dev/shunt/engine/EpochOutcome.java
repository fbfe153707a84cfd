package dev.shunt.engine;

import dev.shunt.dataflow.RowFailure;
import java.util.List;
import java.util.Map;

/**
 * What one epoch did on one node's shards.
 *
 * @param filled whether every backfill of the dataflow is done here
 * @param failures one for each check that is not empty here
 * @param rowsScannedByFill the rows that each fill has read since the epoch before
 * @param rowsWrittenByStore the entries written in this epoch to each fork, and to each store that has a backfill
 * @param rowsChanged the rows that all stores took in
 */
public record EpochOutcome(
        boolean filled,
        List<RowFailure> failures,
        Map<Integer, Long> rowsScannedByFill,
        Map<Integer, Long> rowsWrittenByStore,
        long rowsChanged) {}
