package dev.shunt.engine.shard;

import dev.shunt.engine.build.BulkBuilder;
import dev.shunt.engine.build.ShardSnapshot;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.topology.ShardId;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * What one epoch does for the backfills on a node's shards.
 *
 * @param scans takes each shard's snapshots, if any backfill starts
 */
public record BuildStep(
        BulkBuilder builder,
        Set<BackfillId> attaching,
        Set<BackfillId> starting,
        Set<BackfillId> fallingBehind,
        BiConsumer<ShardId, Map<BackfillId, ShardSnapshot>> scans) {}
