package dev.shunt.coordinator.term;

import dev.shunt.change.Timeline;
import dev.shunt.engine.build.Efforts.Effort;
import dev.shunt.engine.build.ScanId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.topology.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What is known so far of a {@link Timeline.Stage}. */
final class StageRecord {
    private static final int VIEWS_NAMED = 3;
    private static final long NANOS_PER_MILLI = 1_000_000;

    final long startedAtMillis;

    /** Those that some node has yet to compute. */
    final Set<BackfillId> computing = new HashSet<>();

    private final Set<String> views = new LinkedHashSet<>();
    private final Map<NodeId, Effort> efforts = new TreeMap<>();

    /** By fill, as the history counts them: one scan is reported for each store that shares it. */
    private final Map<Integer, Long> rowsRead = new HashMap<>();

    private int backfills;
    private long endMillis;

    StageRecord(long startedAtMillis) {
        this.startedAtMillis = startedAtMillis;
        endMillis = startedAtMillis;
    }

    void add(BackfillId backfill, Collection<String> itsViews) {
        backfills++;
        computing.add(backfill);
        itsViews.stream().filter(_ -> views.size() < VIEWS_NAMED).forEach(views::add);
    }

    void spent(NodeId node, Effort more) {
        efforts.merge(node, more, Effort::plus);
    }

    void read(ScanId scan, long rows) {
        rowsRead.merge(scan.fill(), rows, Math::max);
    }

    /** It has lasted until now, unless all its backfills were computed already. */
    void lastUntil(long nowMillis) {
        endMillis = computing.isEmpty() ? endMillis : Math.max(endMillis, nowMillis);
    }

    Timeline.Span span() {
        Effort all = efforts.values().stream().reduce(new Effort(0, 0), Effort::plus);
        Optional<Map.Entry<NodeId, Effort>> slowest = efforts.entrySet().stream()
                .max(Comparator.comparingLong(node -> node.getValue().elapsedNanos()));
        return new Timeline.Span(
                Timeline.Kind.BACKFILL,
                startedAtMillis,
                endMillis - startedAtMillis,
                Optional.of(new Timeline.Stage(
                        views.stream().toList(),
                        backfills,
                        rowsRead.values().stream().mapToLong(Long::longValue).sum(),
                        all.processorNanos() / NANOS_PER_MILLI,
                        slowest.map(node -> node.getKey().number()),
                        slowest.map(node -> node.getValue().elapsedNanos()).orElse(0L) / NANOS_PER_MILLI,
                        all.elapsedNanos() / Math.max(1, efforts.size()) / NANOS_PER_MILLI)));
    }
}
