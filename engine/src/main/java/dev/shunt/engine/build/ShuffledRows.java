package dev.shunt.engine.build;

import java.util.List;

/**
 * What one epoch saves of a running backfill on one shard.
 *
 * @param chunks some that the shard has been sent, each led by the number of its segment
 * @param points empty, unless a range ends here. Then there is one for each source, and all the chunks that all shards
 *     have saved are exactly what the rows before all shards' points give
 */
public record ShuffledRows(List<byte[]> chunks, List<ScanPoint> points) {
    static final ShuffledRows NONE = new ShuffledRows(List.of(), List.of());
}
