package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.InheritedRows;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.StaleRows.Excuses;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Gives one topic's effects to the sink. A value that a record leaves out comes only from a row that was followed without a gap. */
final class RowWriter {
    /** Debezium sends an update of the key as a deletion with the first of these headers, and a creation with the second. */
    private static final String NEW_KEY = "__debezium.newkey";

    private static final String OLD_KEY = "__debezium.oldkey";

    /**
     * What such a deletion has removed.
     *
     * @param row empty unless it was followed without a gap
     * @param sent Debezium's old row
     * @param place that of the update in the origin's log
     */
    private record Departed(Optional<Object[]> row, JsonNode sent, List<JsonNode> place) {}

    private final Sink sink;
    private final Target target;
    private final RecordDecoder decoder;
    private final Holes holes;
    private final Supplier<RowIds> rowIds;
    /** Empty if the changes come in the origin's order. */
    private final Optional<KeyMoves> moves;
    /** Where the source stood, if the table has rows from an earlier release. */
    private final Optional<Offsets> inheritedAt;

    private Optional<Departed> departed = Optional.empty();

    RowWriter(
            Sink sink,
            Target target,
            RecordDecoder decoder,
            Holes holes,
            Supplier<RowIds> rowIds,
            Optional<KeyMoves> moves) {
        this.moves = moves;
        this.sink = sink;
        this.target = target;
        this.decoder = decoder;
        this.holes = holes;
        this.rowIds = rowIds;
        inheritedAt = sink.record()
                .inheritance()
                .flatMap(_ -> sink.record().position().or(sink.record()::positionBeforeReset))
                .map(json -> Json.read(json, Offsets.class));
    }

    static String placeOf(ConsumerRecord<?, ?> record) {
        return record.topic() + ", partition " + record.partition() + ", offset " + record.offset();
    }

    static boolean leavesKey(ConsumerRecord<?, ?> deletion) {
        return deletion.headers().lastHeader(NEW_KEY) != null;
    }

    static boolean changesKey(ConsumerRecord<?, ?> creation) {
        return creation.headers().lastHeader(OLD_KEY) != null;
    }

    /** In a table without a key, the row gets its record's place for one. */
    Effect decode(ConsumerRecord<byte[], byte[]> record, Document value) {
        Effect effect = decoder.decode(record, value);
        if (target.hasRowId() && effect instanceof Effect.Upsert upsert) {
            upsert.row()[upsert.row().length - 1] = rowIds.get().of(record.partition(), record.offset());
        }
        if (inheritedAt.isPresent()) {
            sink.inheritedRows(target).filter(_ -> isNew(record)).ifPresent(rows -> note(effect, rows));
        }
        return effect;
    }

    private boolean isNew(ConsumerRecord<?, ?> record) {
        return inheritedAt
                .flatMap(offsets -> offsets.named(record.topic()))
                .filter(topic -> !topic.landedIn(record.partition()).contains(record.offset()))
                .isPresent();
    }

    private static void note(Effect effect, InheritedRows rows) {
        switch (effect) {
            case Effect.Upsert upsert -> rows.noteChange(upsert::row);
            case Effect.Delete delete -> rows.noteChange(delete::key);
            case Effect.Truncate _ -> rows.noteTruncation();
        }
    }

    void write(ConsumerRecord<byte[], byte[]> record, Document value, Effect effect) {
        if (departed.isPresent() && changesKey(record)) {
            departed = departed.filter(old -> old.place.equals(placeInLog(value)));
        }
        switch (effect) {
            case Effect.Upsert upsert when upsert.unchanged().isEmpty() -> write(record, upsert, upsert.row());
            case Effect.Upsert upsert -> write(record, upsert, rowBefore(record, upsert));
            case Effect.Delete delete -> {
                if (value.payload().isObject() && leavesKey(record)) {
                    departed = Optional.of(new Departed(
                            rowIfFollowed(record, delete.key()), value.payload().path("before"), placeInLog(value)));
                    moves.ifPresent(unordered -> judgeDeparture(record, value, unordered));
                }
                sink.add(target.delete(delete.key()));
            }
            case Effect.Truncate _ -> sink.truncate(target);
        }
    }

    /** {@code old} supplies what the record leaves out. */
    void write(ConsumerRecord<byte[], byte[]> record, Effect.Upsert upsert, Object[] old) {
        boolean wasAwaited = changesKey(record)
                && moves.filter(unordered -> unordered.arrive(upsert.row())).isPresent();
        for (int column : upsert.nullOrUnchanged()) {
            if (mayHaveKept(record, upsert, column, wasAwaited)) {
                throw nullOrUnchanged(record, column);
            }
        }
        upsert.unchanged().forEach(column -> upsert.row()[column] = old[column]);
        sink.add(target.upsert(upsert.row()), changesKey(record) ? List.of() : upsert.unchanged());
    }

    /** The row that an unreadable record was for, with only its key filled in. */
    Object[] keyOfRejected(ConsumerRecord<byte[], byte[]> record) {
        if (!target.hasRowId()) {
            return decoder.keyOfRejected(record.key(), record.value());
        }
        Object[] row = target.newRow();
        row[row.length - 1] = rowIds.get().of(record.partition(), record.offset());
        return row;
    }

    /** Stops the source if it has no table of rejects. */
    void reject(ConsumerRecord<byte[], byte[]> record, Unreadable why) {
        sink.reject(target, placeOf(record), decoder.show(record), why);
        if (target.hasRowId()) {
            sink.markStale(target, keyOfRejected(record), excusesOf(record));
        } else {
            sink.markStale(target, () -> keyOfRejected(record));
        }
    }

    private Excuses excusesOf(ConsumerRecord<byte[], byte[]> rejected) {
        return switch (Change.of(rejected, decoder).operation()) {
            case "c", "r" -> Excuses.OF_AN_INSERTION;
            case "d" -> Excuses.OF_A_DELETION;
            default -> Excuses.OF_ANY_CHANGE;
        };
    }

    static Halt gap(ConsumerRecord<?, ?> record, String why) {
        return Halt.stopped(("the record at %s may leave a large value unchanged, but %s; set REPLICA IDENTITY FULL for"
                        + " the origin's table, have the connector take a new snapshot, and run shunt reset-source")
                .formatted(placeOf(record), why));
    }

    private Halt nullOrUnchanged(ConsumerRecord<?, ?> record, int column) {
        return gap(
                record,
                "Debezium sends null for a value such as %s whether it is NULL or unchanged"
                        .formatted(target.columnNames().get(column)));
    }

    /** For a deletion whose creation may have been read already, or may be read only in a later run. */
    private void judgeDeparture(ConsumerRecord<byte[], byte[]> deletion, Document value, KeyMoves unordered) {
        Optional<Object[]> old = departed.orElseThrow().row;
        for (int column : decoder.doubtfulNullsIn(value.part("before"))) {
            if (old.filter(row -> row[column] == null).isEmpty()) {
                // If the header is unreadable, so is the creation's, and no null in that is believed.
                Optional<Object[]> key = keyIn(deletion, NEW_KEY);
                Optional<Object[]> moved = key.flatMap(known -> sink.latestRow(target, known));
                if (moved.isEmpty()) {
                    key.ifPresent(unordered::await);
                } else if (old.isPresent() && moved.get()[column] == null) {
                    throw nullOrUnchanged(deletion, column);
                }
            }
        }
    }

    private Optional<Object[]> keyIn(ConsumerRecord<byte[], byte[]> record, String header) {
        try {
            return decoder.keyOf(
                    record.headers().lastHeader(header).value(),
                    decoder.parse(record.value()).part("after").schema());
        } catch (Unreadable _) {
            return Optional.empty();
        }
    }

    /** Whether the row may have had a value there that Debezium did not know. */
    private boolean mayHaveKept(
            ConsumerRecord<byte[], byte[]> record, Effect.Upsert upsert, int column, boolean wasAwaited) {
        if (!changesKey(record)) {
            return sink.latestRow(target, upsert.row())
                    .filter(row -> row[column] != null)
                    .isPresent();
        } else if (departed.isEmpty() && moves.isPresent()) {
            return wasAwaited
                    || keyIn(record, OLD_KEY)
                            .map(key -> sink.latestRow(target, key)
                                    .filter(row -> row[column] != null)
                                    .isPresent())
                            .orElse(true);
        }
        return departed.filter(
                        old -> old.row.filter(row -> row[column] == null).isPresent() || hasValue(old.sent, column))
                .isEmpty();
    }

    private boolean hasValue(JsonNode row, int column) {
        String field = target.matcher().find(AbsentFields.fieldsOf(row)).field(column);
        return field != null && row.hasNonNull(field);
    }

    private Object[] rowBefore(ConsumerRecord<byte[], byte[]> record, Effect.Upsert upsert) {
        if (!changesKey(record)) {
            return followedRow(record, upsert);
        }
        return departed.flatMap(Departed::row)
                .orElseThrow(() -> gap(record, "it gives a row another key, and that row is not at hand"));
    }

    private Object[] followedRow(ConsumerRecord<byte[], byte[]> record, Effect.Upsert upsert) {
        if (holes.mayHideOneBefore(record)) {
            throw gap(record, "a change that was compacted unread may have set it");
        }
        try {
            return sink.current(target, upsert.row());
        } catch (Unreadable why) {
            if (sink.hasStaleRows(target) && !sink.hadLostRecords(target)) {
                // It follows the row's last change to the rejects.
                throw why.blaming(target.namesAt(upsert.unchanged()));
            }
            throw gap(record, "the source has not followed that row without a gap");
        }
    }

    private Optional<Object[]> rowIfFollowed(ConsumerRecord<byte[], byte[]> record, Object[] key) {
        try {
            return holes.mayHideOneBefore(record) ? Optional.empty() : Optional.of(sink.current(target, key));
        } catch (Unreadable _) {
            // The creation may not need it.
            return Optional.empty();
        }
    }

    private static List<JsonNode> placeInLog(Document change) {
        JsonNode source = change.payload().path("source");
        return List.of(source.path("lsn"), source.path("pos"), source.path("row"));
    }
}
