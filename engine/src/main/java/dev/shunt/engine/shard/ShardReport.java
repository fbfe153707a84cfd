package dev.shunt.engine.shard;

import dev.shunt.dataflow.RowFailure;
import java.util.List;
import java.util.Map;

/** One shard's part of an epoch's outcome. */
public record ShardReport(List<RowFailure> failures, Map<Integer, Long> rowsWrittenByStore, long rowsChanged) {}
