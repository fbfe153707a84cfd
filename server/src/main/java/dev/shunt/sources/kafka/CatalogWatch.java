package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.postgres.HeartbeatQuery;
import dev.shunt.sources.postgres.LoggedTable;
import dev.shunt.sources.postgres.VisibleTransactions;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.Since;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Follows the readings of PostgreSQL's catalog that {@link HeartbeatQuery} logs. A transaction is admitted once a reading that could
 * see it has shown no gap.
 */
final class CatalogWatch extends SchemaWatch {
    /**
     * The last reading that was taken.
     *
     * @param rank how many transactions had ended, which orders the readings of all sessions
     * @param detached the server's count of partitions that were ever detached or dropped, which lags
     * @param explained the same, counting since the first reading only those that a reading had shown
     * @param restartsJudgedMillis the connector's restarts up to this time have had their comparison
     */
    record Look(
            long rank,
            long lsn,
            VisibleTransactions visible,
            long detached,
            long explained,
            @Since(6) Optional<Long> restartsJudgedMillis) {
        Look judgedUpTo(long millis) {
            return new Look(rank, lsn, visible, detached, explained, Optional.of(millis));
        }
    }

    /** It is null unless a snapshot holds the table. */
    private static final String NEWER = "newerThanSnapshot";

    private final String publication;

    /** See {@link Notifications#restarts}. It grows. */
    private final NavigableSet<Long> restarts;

    private final Documents contents = new JsonDocuments();
    private final OwedTruncations owed = new OwedTruncations();
    /** By table, the schema of the last row whose order of fields was checked. */
    private final Map<OriginTable, JsonNode> checkedSchemas = new HashMap<>();
    /** By name, the facts so far of the reading of {@link #openRank}. */
    private final Map<String, JsonNode> open = new HashMap<>();

    private long openRank;
    private Optional<Look> look;
    /** Whether readings have been lost, so that only a session's first can be taken. */
    private boolean hasLostTrack;
    /** Whether changes have been taken that no reading has seen. */
    private boolean isOverdrawn;

    /** Whether the reading that belongs to the last complete snapshot has been passed, or may be lost. */
    private boolean isPastSnapshot;

    CatalogWatch(
            String prefix,
            String publication,
            Documents documents,
            List<OriginTable> tables,
            Snapshots snapshots,
            NavigableSet<Long> restarts,
            Optional<Watched> start) {
        super(prefix, prefix + ".message", documents, tables, snapshots, start);
        this.restarts = restarts;
        this.publication = publication;
        look = resumed(start, tables).flatMap(Watched::look);
    }

    @Override
    void readFor(Optional<Ends.End> end) {
        if (end.isPresent() && !hasSeen(end.get())) {
            readWhile(() -> !hasSeen(end.get()), Long.MAX_VALUE);
        }
    }

    /** One that changes none of the tables, such as the last heartbeat's own, need not wait. */
    @Override
    boolean admits(Ends.End end) {
        return hasSeen(end)
                || (areAllDescribed()
                        && !hasLostTrack
                        && !isOverdrawn
                        && tables.stream()
                                .map(OriginTable::changes)
                                .allMatch(changes -> changes.lacking(end) == 0
                                        && changes.firstTaken().isEmpty()));
    }

    @Override
    void note(OriginTable table, Change change) {
        if (!(change.kind() instanceof Change.Logged logged)) {
            return;
        }
        change.run().ifPresent(run -> noteRestart(Change.startOf(run), change.sentMillis()));
        JsonNode schema = change.value().schema();
        JsonNode row = change.value().payload().path("after");
        if (change.operation().equals("t")) {
            owed.sent(table, Long.parseLong(logged.transaction()), hasPartitions(table));
        } else if (row.isObject() && describedAs(table).isPresent()) {
            Described known = describedAs(table).orElseThrow();
            LoggedTable catalog = known.catalog().orElseThrow();
            boolean isChecked = schema.isObject() && schema.equals(checkedSchemas.put(table, schema));
            if (!isChecked && !catalog.hasInOrder(AbsentFields.fieldsOf(row), known.altered())) {
                spoil(table, "rows were written while columns had other names");
            }
            catalog.mislabelled(row, known.altered())
                    .ifPresent(column -> spoil(table, "a label of column %s was renamed".formatted(column)));
        }
    }

    @Override
    void pass(Ends.End end) {
        isOverdrawn = !admits(end);
        owed.unsentAt(end).forEach(table -> spoil(table, "it or a partition was truncated, and that was not sent"));
    }

    @Override
    boolean isSettled() {
        return owed.areAllSent() && !isOverdrawn;
    }

    @Override
    String awaited() {
        return hasLostTrack
                ? "topic %s lacks some of the heartbeat's readings of the catalog; restart the connector"
                        .formatted(topic().name())
                : "it waits for the heartbeat's next reading of the catalog, in " + topic().name();
    }

    @Override
    String whyUndescribed(OriginTable table) {
        return super.whyUndescribed(table)
                + (", and see that no row security applies to the connector, and that publication %s has the table,"
                                + " with all operations, no row filter and publish_via_partition_root")
                        .formatted(publication);
    }

    @Override
    boolean awaitsTheRest() {
        return !open.isEmpty();
    }

    @Override
    Optional<Look> look() {
        return look;
    }

    @Override
    void startOver() {
        super.startOver();
        owed.clear();
        look = Optional.empty();
        hasLostTrack = false;
        isOverdrawn = false;
        isPastSnapshot = false;
    }

    @Override
    void read(ConsumerRecord<byte[], byte[]> record) {
        JsonNode payload;
        JsonNode message;
        try {
            payload = documents.parse(record.value()).payload();
            if (!payload.at("/message/prefix").asText().equals(HeartbeatQuery.prefixOf(publication))) {
                return;
            }
            message = contents.parse(Base64.getDecoder()
                            .decode(payload.at("/message/content").asText()))
                    .payload();
        } catch (Unreadable | IllegalArgumentException _) {
            // If it was of a reading, that one is found to be lost.
            return;
        }
        if (message.path("rank").asLong() != openRank) {
            openRank = message.path("rank").asLong();
            open.clear();
        }
        // A lower rank is a repeat's, or that of another connector's reading which was overtaken.
        long rank = look.map(Look::rank).orElse(0L);
        if (message.has("facts")) {
            message.path("facts").forEachEntry(open::put);
        } else if (openRank > rank) {

            hasLostTrack = message.path("previous").asLong() > rank
                    || message.path("tables").asInt() != open.size();
            if (!hasLostTrack) {
                isPastSnapshot |= mayLackSnapshot() || snapshots.hasPartialBefore(record.timestamp());
                take(message, payload.at("/source/lsn").asLong(), record.timestamp());
                isPastSnapshot |= open.values().stream().anyMatch(facts -> facts.hasNonNull(NEWER));
            }
        }
        if (!message.has("facts")) {
            open.clear();
        }
    }

    private boolean hasPartitions(OriginTable table) {
        return describedAs(table)
                .flatMap(Described::catalog)
                .filter(LoggedTable::hasPartitions)
                .isPresent();
    }

    private boolean hasSeen(Ends.End end) {
        return look.isPresent()
                && end.commit().number() <= look.get().lsn
                && look.get().visible.contains(Long.parseLong(end.transaction()));
    }

    /**
     * A slot or an offset can be moved only while the connector does not stream, and no record shows the gap. So each restart has the
     * tables compared. The first change behind it names the new run, and a notification tells of it if the tables are quiet.
     */
    private void noteRestart(long startedMillis, long heardMillis) {
        if (look.flatMap(Look::restartsJudgedMillis)
                .filter(judged -> judged < startedMillis)
                .isPresent()) {
            look = look.map(last -> last.judgedUpTo(Math.max(startedMillis, heardMillis)));
            tables.forEach(table -> table.doubt(new Doubt.OfTheStream(
                    "the connector has started again, and has lost changes if its slot or its offset was advanced",
                    true)));
        }
    }

    private void take(JsonNode reading, long lsn, long sentMillis) {
        if (!restarts.isEmpty()) {
            noteRestart(restarts.last(), restarts.last());
        }
        var unnamed = new HashSet<>(tables);
        open.forEach((name, facts) -> tableNamed(name).ifPresent(table -> {
            unnamed.remove(table);
            compare(table, facts, lsn);
        }));
        if (!reading.hasNonNull("previous")) {
            unnamed.forEach(table -> compare(table, MissingNode.getInstance(), lsn));
        }
        long detached = reading.path("detached").asLong();
        long explained = reading.path("seenDetached").asLong()
                + look.filter(last -> last.detached <= detached)
                        .map(Look::explained)
                        .orElse(detached);
        if (detached > explained) {
            // Its rows were sent as its table's, and nothing tells which table that was.
            tables.stream()
                    .filter(this::hasPartitions)
                    .forEach(table -> spoil(
                            table,
                            "a partition that may have been its own was detached or dropped between two heartbeats"));
        }
        look = Optional.of(new Look(
                openRank,
                lsn,
                VisibleTransactions.of(reading.path("visible").asText()),
                detached,
                Math.max(detached, explained),
                look.flatMap(Look::restartsJudgedMillis).or(() -> Optional.of(sentMillis))));
    }

    private void compare(OriginTable table, JsonNode facts, long lsn) {
        Optional<Described> earlier = describedAs(table).or(() -> atSnapshot(table, facts));
        if (earlier.isEmpty() || earlier.get().rank() >= openRank) {
            return;
        }
        LoggedTable catalog = earlier.get().catalog().orElseThrow();
        catalog.gapBefore(facts).ifPresent(gap -> spoil(table, gap));
        for (long transaction : catalog.truncationsBefore(facts)) {
            owed.add(table, transaction, new LogPoint("", lsn));
        }
        LoggedTable later = catalog.after(facts);
        var altered = new TreeSet<>(earlier.get().altered());
        altered.addAll(catalog.columnsAlteredBefore(facts));
        describe(
                table,
                new Described(later.allNamesOf(altered), Set.of(), Optional.of(later), openRank, Optional.empty()));
    }

    /** Only a reading from while the snapshot held the table tells what its rows are of. */
    private Optional<Described> atSnapshot(OriginTable table, JsonNode facts) {
        if (isPastSnapshot || !facts.hasNonNull(NEWER)) {
            return Optional.empty();
        } else if (facts.path(NEWER).asBoolean()) {
            spoil(table, "it or its publication was altered during the connector's snapshot");
        }
        return Optional.of(new Described(Set.of(), Set.of(), Optional.of(LoggedTable.of(facts)), 0, Optional.empty()));
    }
}
