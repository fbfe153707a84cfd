package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.compare.Binlog;
import dev.shunt.sources.compare.BinlogPlace;
import dev.shunt.sources.compare.LogEnd;
import dev.shunt.sources.compare.RowImages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds the changes that MySQL's connector has sent against the server's binary log, before they land. The log shows what no record
 * does: rows that are rolled back, a write that Debezium cannot read or has skipped, a date with a zero, and DDL that is still on its way.
 *
 * <p>Each record names its place in the log. If the server lacks that place, as after a purge or a failover, the change lands unchecked,
 * and the watch begins again at a later one.
 */
final class BinlogWatch implements AutoCloseable {
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

    /**
     * @param passed the source has all that concerns it before this place
     * @param lastDdl that of the last statement that the connector's topic of DDL has given
     * @param mayLackChanges whether the topics may rightly lack some of the next changes, as after compaction
     */
    record Mark(String server, BinlogPlace passed, Optional<BinlogPlace> lastDdl, boolean mayLackChanges) {
        boolean hasReached(LogEnd.InBinlog end) {
            return server.equals(end.server()) && !passed.isBefore(end.place());
        }
    }

    private record Taken(String topic, Optional<String> gtid) {}

    private final Binlog log;
    private final RowImages images;
    private final String server;
    private final String prefix;
    private final boolean skipsIdleUpdates;
    private final Map<String, OriginTable> tables = new TreeMap<>();
    /** The changes that have not been found in the log yet. */
    private final NavigableMap<BinlogPlace, Taken> taken = new TreeMap<>();
    /** By topic, the fields of those of them that may have had a date with a zero. */
    private final Map<String, NavigableMap<BinlogPlace, List<String>>> suspects = new TreeMap<>();

    private Optional<BinlogCursor> cursor = Optional.empty();
    /** False while the cursor may stand in another server's log than the connector's, at an offset that both happen to have. */
    private boolean isSure;
    /** Or each transaction of a backlog that the server lacks would cost a query. */
    private long nextTryAt = System.nanoTime();

    private Optional<BinlogPlace> lastDdl = Optional.empty();
    private Optional<BinlogPlace> dueDdl = Optional.empty();
    private boolean mayLackChanges;
    /** The first that was passed without a change. It is known to be lost once a later one has been matched. */
    private Optional<BinlogTransaction> unsent = Optional.empty();

    BinlogWatch(Binlog log, Map<String, String> connector, List<OriginTable> followed, Optional<Mark> start) {
        this.log = log;
        images = log.rowImages();
        prefix = connector.get("topic.prefix");
        skipsIdleUpdates = Boolean.parseBoolean(connector.get("skip.messages.without.change"));
        followed.forEach(table -> tables.put(table.topic().name(), table));
        server = log.server();
        start.filter(mark -> mark.server.equals(server)).ifPresent(mark -> {
            beginAt(mark.passed);
            lastDdl = mark.lastDdl;
            mayLackChanges = mark.mayLackChanges;
        });
    }

    Optional<Mark> mark() {
        return cursor.filter(at -> isSure && !at.isLost())
                .map(at -> new Mark(server, at.place(), lastDdl, mayLackChanges));
    }

    /** For a complete snapshot. */
    void startOver() {
        suspects.clear();
        loseThePlace();
    }

    private void loseThePlace() {
        cursor = Optional.empty();
        unsent = Optional.empty();
        taken.clear();
    }

    /** @param source of a record of the last complete one */
    void noteSnapshot(JsonNode source) {
        if (cursor.isEmpty()) {
            placeIn(source).ifPresent(this::beginAt);
        }
    }

    void noteDdl(JsonNode source) {
        lastDdl = placeIn(source);
    }

    boolean awaitsDdl() {
        return dueDdl.flatMap(due -> lastDdl.filter(read -> !due.isBefore(read)))
                .isPresent();
    }

    /** For when the connector has begun another snapshot, and so may never send the rest. */
    void forgetDdl() {
        lastDdl = Optional.empty();
    }

    void note(OriginTable table, Change change) {
        if (change.kind() instanceof Change.Logged) {
            Optional<String> gtid =
                    Optional.ofNullable(change.source().path("gtid").textValue());
            String topic = table.topic().name();
            placeIn(change.source()).ifPresent(place -> {
                taken.put(place, new Taken(topic, gtid));
                table.fieldsIfZeroIsPossible(change)
                        .ifPresent(fields -> suspects.computeIfAbsent(topic, _ -> new TreeMap<>())
                                .put(place, fields));
            });
        }
    }

    /**
     * Judges the log up to the changes that have been taken. It spoils a table, or says what they must wait for, if anything.
     *
     * @param isComplete whether the topics are known to have all that was sent before them
     */
    Optional<String> judgeTaken(boolean isComplete) {
        mayLackChanges |= !isComplete;
        if (cursor.isEmpty() && System.nanoTime() - nextTryAt < 0) {
            taken.clear();
        }
        while (!taken.isEmpty()) {
            BinlogPlace place = taken.firstKey();
            Taken change = taken.get(place);
            BinlogCursor at = cursor.filter(known -> !known.isLost()).orElseGet(() -> beginWithin(place, change));
            Optional<BinlogTransaction> next = at.peek();
            if (next.isEmpty() && at.isLost() && isSure) {
                isSure = false;
            } else if (place.isBefore(at.place())) {
                taken.remove(place);
            } else if (next.isEmpty() || isOfAnotherLog(next.get(), place, change)) {
                loseThePlace();
                nextTryAt = System.nanoTime() + BETWEEN_TRIES.toNanos();
            } else if (judge(next.get(), at) instanceof Optional<String> awaited && awaited.isPresent()) {
                return awaited;
            } else if (next.get().endsBefore(place)) {
                // Changes that are not counted may only be late.
                unsent = unsent.or(() -> next.filter(passed -> !passed.written.isEmpty() && !passed.isUncounted()));
                at.pass();
            } else {
                requireNoneUnsent();
                isSure = change.gtid.equals(next.get().gtid());
                mayLackChanges = !isComplete;
                at.pass();
                judgeDates(next.get(), at.place());
            }
        }
        suspects.forEach((topic, changes) -> doubtDate(
                topic, "may have been written at %s, where its rows cannot be read".formatted(changes.firstKey())));
        suspects.clear();
        return Optional.empty();
    }

    /** A zero only puts its table in doubt. If it has been overwritten since, it lands together with that change, and never shows. */
    private void judgeDates(BinlogTransaction transaction, BinlogPlace end) {
        var fields = new TreeMap<String, List<String>>();
        suspects.forEach((topic, changes) -> changes.subMap(transaction.start, end).values().stream()
                .findFirst()
                .ifPresent(names -> fields.put(topic, names)));
        if (fields.isEmpty() || !transaction.hasItsBeginning()) {
            return;
        }
        images.zerosIn(transaction.start, table -> fields.containsKey(Ends.topicOf(prefix, table)))
                .ifPresent(found -> {
                    found.forEach((table, zeros) -> {
                        String topic = Ends.topicOf(prefix, table);
                        if (tables.get(topic).follows(zeros, fields.get(topic))) {
                            doubtDate(topic, "was written at " + transaction.start);
                        }
                    });
                    suspects.values()
                            .forEach(changes ->
                                    changes.subMap(transaction.start, end).clear());
                    suspects.values().removeIf(Map::isEmpty);
                });
    }

    private void doubtDate(String topic, String where) {
        tables.get(topic)
                .doubt(new Doubt.OfTheStream(
                        "Debezium sends another value for a date with a zero, such as 0000-00-00, and one " + where,
                        false));
    }

    /** For when the tables stand after a whole transaction. It goes on up to the next one that the connector is to send. */
    void judgeUnsendable() {
        images.closeIfIdle();
        cursor.filter(_ -> isSure).ifPresent(at -> {
            while (at.peek()
                    .filter(next -> next.written.isEmpty() && judge(next, at).isEmpty())
                    .isPresent()) {
                at.pass();
            }
            mayLackChanges &= at.peek().isPresent();
        });
    }

    @Override
    public void close() {
        images.close();
        log.close();
    }

    private static boolean isOfAnotherLog(BinlogTransaction found, BinlogPlace place, Taken change) {
        return !found.endsBefore(place)
                && found.gtid().isPresent()
                && change.gtid.isPresent()
                && !found.gtid().equals(change.gtid);
    }

    private Optional<String> judge(BinlogTransaction transaction, BinlogCursor at) {
        transaction.unreadable.forEach((topic, how) ->
                lose(topic, "%s, at %s, and Debezium passes over that".formatted(how, transaction.start)));
        transaction.doubted.forEach((topic, why) ->
                tables.get(topic).doubt(new Doubt.OfTheStream(why + ", at " + transaction.start, false)));
        dueDdl = Optional.of(transaction.start).filter(_ -> transaction.redefinesATable());
        if (awaitsDdl()) {
            return Optional.of("it waits for the origin's DDL at %s, in %s".formatted(transaction.start, prefix));
        }
        String xid = transaction.preparedAs().orElse("");
        return switch (at.outcome()) {
            case COMMITTED -> Optional.empty();
            case UNDECIDED -> Optional.of("it waits for the origin to commit the prepared XA transaction " + xid);
            case ROLLED_BACK -> {
                transaction.written.forEach(topic ->
                        lose(topic, "the XA transaction %s was rolled back after Debezium had sent it".formatted(xid)));
                yield Optional.empty();
            }
        };
    }

    private void requireNoneUnsent() {
        unsent.filter(_ -> isSure && !mayLackChanges && !skipsIdleUpdates)
                .ifPresent(lost -> lost.written.forEach(topic ->
                        lose(topic, "the transaction at %s wrote to it, and was never sent".formatted(lost.start))));
        unsent = Optional.empty();
    }

    private void lose(String topic, String cause) {
        OriginTable table = tables.get(topic);
        table.spoilForGood("%s would differ from its origin, where %s"
                .formatted(table.target().name(), cause));
    }

    private void beginAt(BinlogPlace place) {
        cursor = Optional.of(new BinlogCursor(log, place, Optional.empty(), this::transactionAt));
        isSure = true;
    }

    private BinlogCursor beginWithin(BinlogPlace place, Taken change) {
        BinlogTransaction within = transactionAt(place);
        within.written.add(change.topic);
        cursor = Optional.of(new BinlogCursor(log, place, Optional.of(within), this::transactionAt));
        isSure = false;
        unsent = Optional.empty();
        return cursor.get();
    }

    private BinlogTransaction transactionAt(BinlogPlace place) {
        return new BinlogTransaction(place, prefix, tables.keySet());
    }

    private static Optional<BinlogPlace> placeIn(JsonNode source) {
        return Optional.of(new BinlogPlace(
                        source.path("file").asText(""), source.path("pos").asLong()))
                .filter(place -> !place.file().isEmpty());
    }
}
