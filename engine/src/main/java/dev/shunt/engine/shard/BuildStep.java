package dev.shunt.engine.shard;

import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BulkBuilder;
import dev.shunt.engine.build.ShardSnapshot;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What one epoch does for the backfills on a node's shards.
 *
 * @param scans takes each shard's snapshot, if any backfill starts
 */
public record BuildStep(
        BuildOrder order,
        BulkBuilder builder,
        List<Backfill> starting,
        Set<BackfillId> attaching,

        Consumer<ShardSnapshot> scans) {}
