package dev.shunt.change;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where a migration's time went, as the coordinator that ended it saw it. Spans may overlap, as a rehearsal runs beside a build.
 *
 * @param spans in the order in which they began
 */
public record Timeline(List<Span> spans) {
    /** Where spans overlap, the migration counts as waiting for the kind that comes first here. */
    public enum Kind {
        PLANNING,
        ESTIMATE,
        /** The shards change their leaders, or return to a checkpoint. */
        RECOVERY,
        BACKFILL,
        /** The plan is logged, and the first epoch brings it to the shards. */
        START,
        /** No backfill is being computed, until an epoch attaches one or starts the next. */
        EPOCH,
        CHECKPOINT,
        REHEARSAL,
        /** Views are compared with their SQL on real keys. */
        CHECK,
        SWAP
    }

    /** @param stage present for a backfill */
    public record Span(Kind kind, long startedAtMillis, long millis, Optional<Stage> stage) {
        public long endMillis() {
            return startedAtMillis + millis;
        }
    }

    /**
     * The backfills that one epoch started.
     *
     * @param views the first few of those that they are for
     * @param rowsRead that they scanned. Those that a patch above passes down are left out
     * @param coreMillis their processor time, on all nodes
     * @param slowestNode the one whose threads spent longest on them, waits for a core or a disk included. Absent if none has told
     * @param slowestMillis that time, of all its threads together
     * @param meanMillis the same, of the mean node
     */
    public record Stage(
            List<String> views,
            int backfills,
            long rowsRead,
            long coreMillis,
            Optional<Integer> slowestNode,
            long slowestMillis,
            long meanMillis) {}

    public record Wait(Kind kind, long millis) {}

    /** What the migration waited for. Each moment counts once, so a rehearsal that ends before the build has no share. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public List<Wait> waits() {
        return Stream.of(Kind.values())
                .map(kind -> new Wait(kind, millisWaitedFor(kind)))
                .filter(wait -> wait.millis > 0)
                .toList();
    }

    public long millisWaitedFor(Kind kind) {
        long[] moments = spans.stream()
                .flatMapToLong(span -> LongStream.of(span.startedAtMillis, span.endMillis()))
                .sorted()
                .toArray();
        long millis = 0;
        for (int index = 1; index < moments.length; index++) {
            if (awaitedAt(moments[index - 1]).equals(Optional.of(kind))) {
                millis += moments[index] - moments[index - 1];
            }
        }
        return millis;
    }

    private Optional<Kind> awaitedAt(long moment) {
        return spans.stream()
                .filter(span -> span.startedAtMillis <= moment && moment < span.endMillis())
                .map(Span::kind)
                .min(Comparator.naturalOrder());
    }

    /** The swap itself is logged with the timeline, and so before its own end is known. */
    public Timeline withSwapUntil(long endMillis) {
        return new Timeline(spans.stream()
                .map(span -> span.kind == Kind.SWAP
                        ? new Span(
                                Kind.SWAP,
                                span.startedAtMillis,
                                Math.max(0, endMillis - span.startedAtMillis),
                                Optional.empty())
                        : span)
                .toList());
    }

    public List<Stage> stages() {
        return spans.stream().flatMap(span -> span.stage.stream()).toList();
    }
}
