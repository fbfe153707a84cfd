package dev.shunt.estimate.sample;

import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one store takes on some shards.
 *
 * @param rows those in its runs, of which some may cancel
 * @param bytes of one copy: packed if they are in files, and about what they take if they are still on the heap
 * @param nanos of processor time, in the last minute
 */
public record StoreUsage(long rows, long bytes, long nanos, Optional<HeavyKey> heaviest) {
    public static final StoreUsage NONE = new StoreUsage(0, 0, 0, Optional.empty());

    /** It reads no row. */
    public static StoreUsage of(Collection<Trace> parts) {
        List<Run> runs = parts.stream().flatMap(part -> part.runs().stream()).toList();
        return new StoreUsage(
                runs.stream().mapToLong(Run::rows).sum(),
                runs.stream().mapToLong(Run::bytes).sum(),
                0,
                Optional.empty());
    }

    public StoreUsage plus(StoreUsage other) {
        return new StoreUsage(
                rows + other.rows,
                bytes + other.bytes,
                nanos + other.nanos,
                Stream.concat(heaviest.stream(), other.heaviest.stream()).max(HeavyKey.BY_ROWS));
    }
}
