package dev.shunt.engine.build;

import dev.shunt.trace.Trace;
import java.util.List;
import java.util.Map;

/**
 * What a failover does not cost one shard of a backfill.
 *
 * @param points where each of its passes goes on
 * @param parts what this shard was sent of all that lies before any shard's points
 */
public record SavedRanges(List<ScanPoint> points, Map<String, Trace> parts) {}
