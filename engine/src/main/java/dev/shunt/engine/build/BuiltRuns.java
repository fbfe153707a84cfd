package dev.shunt.engine.build;

import dev.shunt.trace.Trace;
import java.util.Map;

/**
 * What a backfill has computed for one shard.
 *
 * @param traces the store's whole state if the backfill {@linkplain dev.shunt.engine.program.Backfill#stopsItsStore stops} that, and
 *     otherwise the additions to its parts
 * @param rows how many it has added
 */
public record BuiltRuns(Map<String, Trace> traces, boolean isWholeState, long rows) {
    /** A group has a row in most of its store's parts, and counts once. */
    public static long rowsIn(Map<String, Trace> parts) {
        return parts.values().stream().mapToLong(Trace::storedRows).max().orElse(0);
    }
}
