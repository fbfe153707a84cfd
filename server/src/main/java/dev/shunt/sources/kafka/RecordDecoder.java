package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.avro.AvroReader;
import dev.shunt.sources.avro.TopicSchemas;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.ColumnMatcher.Match;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.TableFacts;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Reads one topic's records. Debezium's must have the table's key, and so must plain JSON's if a tombstone is to name a row. */
final class RecordDecoder {
    private static final Document TOMBSTONE = new Document(MissingNode.getInstance(), NullNode.getInstance());

    private final boolean debezium;
    private final boolean followsOrigin;
    private final Target target;
    private final FieldDecoder fields;
    private final AbsentFields absent;
    private final LostValues lost;
    private final Optional<SourceSpec.Envelope> envelope;
    private final Documents plainKeys = new JsonDocuments();
    private final Optional<Documents> avroKeys;
    private final Documents values;
    /** For Avro in no envelope of Debezium's, whose whole rows {@link AbsentFields} judges. */
    private final Optional<TopicSchemas> schemas;

    private Optional<Match> lastKey = Optional.empty();
    private boolean hasOtherKeys;

    /** {@code hasOtherKeys} and {@code seen} are as {@link #hasOtherKeys()} and {@link #schemasSeen()} were after the records before these. */
    RecordDecoder(
            SourceSpec.Kafka spec, Target target, AbsentFields absent, boolean hasOtherKeys, TopicSchemas.Seen seen) {
        this(spec, target, absent, new LostValues(spec, false), hasOtherKeys, seen);
    }

    RecordDecoder(SourceSpec.Kafka spec, Target target, AbsentFields absent, LostValues lost, boolean hasOtherKeys) {
        this(spec, target, absent, lost, hasOtherKeys, TopicSchemas.Seen.NONE);
    }

    private RecordDecoder(
            SourceSpec.Kafka spec,
            Target target,
            AbsentFields absent,
            LostValues lost,
            boolean hasOtherKeys,
            TopicSchemas.Seen seen) {
        this.target = target;
        this.absent = absent;
        this.hasOtherKeys = hasOtherKeys;
        debezium = spec.hasDebeziumsEnvelope();
        envelope = spec.envelope();
        Optional<AvroReader> avro = spec.schemaRegistry().map(AvroReader::new);
        avroKeys = spec.schemaRegistry().map(AvroDocuments::new);
        values = avro.<Documents>map(AvroDocuments::new).orElseGet(JsonDocuments::new);
        schemas = avro.filter(_ -> !spec.hasDebeziumsEnvelope())
                .map(reader -> new TopicSchemas(reader, absent.topic(), target, seen));
        schemas.ifPresent(known -> absent.excuse(known::expects));
        followsOrigin = !spec.followsOnlyTopics();
        fields = new FieldDecoder(spec, target);
        this.lost = lost;
    }

    /** Whether some record of plain JSON has had a key that was not its row's. */
    boolean hasOtherKeys() {
        return hasOtherKeys;
    }

    Optional<TopicSchemas.Seen> schemasSeen() {
        return schemas.map(TopicSchemas::seen);
    }

    /** A tombstone's payload is null. */
    Document parse(byte[] value) {
        return value == null ? TOMBSTONE : values.parse(value);
    }

    /** Whether its value may be parsed only {@link LargeTrees#inTurn}. It is the first thing to be asked of a record. */
    boolean isLarge(ConsumerRecord<byte[], byte[]> record) {
        try {
            return values.isLarge(record.value());
        } catch (Halt halt) {
            throw halt.state() == State.STOPPED
                    ? new Unreadable(halt.getMessage()).stopAt(RowWriter.placeOf(record))
                    : halt;
        }
    }

    /** Its value, or a tombstone's key. */
    String show(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = record.key();
        return record.value() != null
                ? values.show(record.value())
                : key == null ? "" : keysLike(key).show(key);
    }

    /** A topic of Avro may have keys of JSON or bare text. */
    private Documents keysLike(byte[] key) {
        return avroKeys.filter(_ -> AvroReader.isFramed(key)).orElse(plainKeys);
    }

    private boolean has(SourceSpec.Envelope declared) {
        return envelope.equals(Optional.of(declared));
    }

    /** The key may be null. A tombstone deletes the row that its key names. */
    Effect decode(ConsumerRecord<byte[], byte[]> record, Document value) {
        byte[] key = record.key();
        if (value.payload().isNull()) {
            return new Effect.Delete(deletedBy(key, MissingNode.getInstance()));
        }
        return debezium ? change(record, value) : plain(key, value);
    }

    /** The row that an unreadable record was for, with only its key filled in. */
    Object[] keyOfRejected(byte[] key, byte[] value) {
        try {
            Document document = parse(value);
            Object[] row = keyIn(debezium ? document.part("after") : document);
            if (target.keyColumns().stream().allMatch(column -> row[column] != null)) {
                return row;
            }
        } catch (Unreadable _) {
            // The record's own key may still tell.
        }
        return keyOf(key, MissingNode.getInstance()).orElseThrow(() -> new Unreadable("its key is not the table's"));
    }

    private Effect plain(byte[] key, Document value) {
        // Debezium's transform that flattens its envelope can mark a deletion in this way.
        if (value.payload().path("__deleted").asBoolean()) {
            Object[] named = keyIn(value);
            boolean isInKey = has(SourceSpec.Envelope.UPSERT)
                    && target.keyColumns().stream().anyMatch(column -> named[column] == null);
            if (isInKey) {
                return new Effect.Delete(deletedBy(key, value.schema()));
            }
            schemas.ifPresent(known -> known.admitValue(value.schema()));
            return new Effect.Delete(named);
        }
        boolean mayLeaveOutKey = has(SourceSpec.Envelope.UPSERT) && !target.hasRowId();
        Match match = absent.inSparseRow(rowIn(value), mayLeaveOutKey);
        Effect.Upsert upsert = upsert(value, match, _ -> false, false);
        if (mayLeaveOutKey && !Collections.disjoint(match.lacking(), target.keyColumns())) {
            Object[] named = keyOf(key, value.schema())
                    .orElseThrow(() -> new Unreadable("neither its value nor its key has the table's key"));
            target.keyColumns().stream()
                    .filter(match.lacking()::contains)
                    .forEach(column -> upsert.row()[column] = named[column]);
        }
        // One that cannot land is rejected, and says nothing of the topic.
        if (schemas.isPresent()
                && (target.hasRowId()
                        || target.keyColumns().stream().allMatch(column -> upsert.row()[column] != null))) {
            schemas.get().admitValue(value.schema());
        }
        hasOtherKeys = hasOtherKeys
                || (key != null
                        && !target.hasRowId()
                        && !has(SourceSpec.Envelope.NONE)
                        && !names(key, upsert.row(), value.schema()));
        return upsert;
    }

    private Effect change(ConsumerRecord<byte[], byte[]> record, Document value) {
        byte[] key = record.key();
        String operation = value.payload().path("op").asText();
        Document after = value.part("after");
        if (operation.equals("u") && target.hasRowId()) {
            throw new Unreadable("it updates a row, but " + target.name() + " has no key to find it by");
        }
        return switch (operation) {
            case "c", "r", "u" -> {
                long millis = followsOrigin
                        ? record.timestamp()
                        : value.payload().path("source").path("ts_ms").asLong();
                Match match = absent.inWholeRow(rowIn(after), after.schema(), millis);
                // Debezium fills in a value that an update has left alone only if the old row has it.
                boolean isUpdate = operation.equals("u") || RowWriter.changesKey(record);
                JsonNode before = value.payload().path("before");
                Effect.Upsert upsert =
                        upsert(after, match, field -> isUpdate && !before.hasNonNull(field), lost.concern(value));
                if (!target.hasRowId() && !names(key, upsert.row(), after.schema())) {
                    throw anotherKey(key);
                }
                yield upsert;
            }
            // Its old row may have zeros for all columns but those of the origin's replica identity.
            case "d" -> new Effect.Delete(deletedBy(key, after.schema()));
            case "t" -> new Effect.Truncate();
            default -> throw new Unreadable("it is not a change from Debezium, as its op is \"" + operation + '"');
        };
    }

    private JsonNode rowIn(Document row) {
        if (!row.payload().isObject()) {
            throw new Unreadable("its row is not " + (avroKeys.isPresent() ? "a record" : "a JSON object"));
        }
        return row.payload();
    }

    private Effect.Upsert upsert(
            Document record, Match match, Predicate<String> mayBeLeftOut, boolean mayHaveLostValues) {
        Object[] row = target.newRow();
        if (debezium) {
            match.lacking().forEach(column -> row[column] = null);
        }
        var unchanged = new ArrayList<Integer>();
        var nullOrUnchanged = new ArrayList<Integer>();
        for (int column = 0; column < row.length; column++) {
            if (match.field(column) == null) {
                continue;
            }
            Document field = record.part(match.field(column));
            lost.requireNullsAreSent(target, column, field.schema());
            if (Placeholders.isOne(field.payload())) {
                unchanged.add(column);
                continue;
            } else if (isDoubtfulNull(column, field) && mayBeLeftOut.test(match.field(column))) {
                nullOrUnchanged.add(column);
            }
            if (mayHaveLostValues) {
                lost.requireNone(target, column, field);
            }
            row[column] = fields.decode(column, field.payload(), field.schema());
        }
        return new Effect.Upsert(row, unchanged, nullOrUnchanged);
    }

    /** The columns for which this row has a null that Debezium also sends for a value which it does not know. */
    List<Integer> doubtfulNullsIn(Document row) {
        Match match = target.matcher().find(AbsentFields.fieldsOf(row.payload()));
        return IntStream.range(0, target.columns().size())
                .filter(column -> match.field(column) != null && isDoubtfulNull(column, row.part(match.field(column))))
                .boxed()
                .toList();
    }

    private boolean isDoubtfulNull(int column, Document field) {
        return field.payload().isNull()
                && (target.has(column, TableFacts.Trait.NULL_IF_UNCHANGED) || Placeholders.isNullFor(field.schema()));
    }

    private Object[] deletedBy(byte[] key, JsonNode rowSchema) {
        if (has(SourceSpec.Envelope.NONE)) {
            throw new Unreadable("it has no value, which deletes a row only with envelope = \"upsert\"");
        } else if (target.hasRowId()) {
            throw new Unreadable("it deletes a row, but " + target.name() + " has no key to find it by");
        } else if (key == null && !debezium) {
            throw new Unreadable("it deletes a row, but has no key");
        } else if (hasOtherKeys) {
            throw Halt.stopped(("a tombstone names no row of %s, as the keys of its topic's records are not (%s); give"
                            + " the table the topic's key and run shunt reset-source, and use a view for another")
                    .formatted(target.name(), String.join(", ", target.keyNames())));
        }
        return keyOf(key, rowSchema).orElseThrow(() -> anotherKey(key));
    }

    private boolean names(byte[] key, Object[] row, JsonNode rowSchema) {
        try {
            return keyOf(key, rowSchema)
                    .filter(named ->
                            target.keyColumns().stream().allMatch(column -> Objects.equals(named[column], row[column])))
                    .isPresent();
        } catch (Unreadable _) {
            return false;
        }
    }

    private Halt anotherKey(byte[] key) {
        String shown = key == null ? "none" : keysLike(key).show(key);
        if (shown.startsWith("{\"schema\"") && shown.contains("\"payload\":")) {
            shown = shown.substring(shown.lastIndexOf("\"payload\":") + "\"payload\":".length(), shown.length() - 1);
        }
        return Halt.stopped(
                ("the key of %s is (%s), but that of a record for it is %s; the table needs its topic's key,"
                                + " as %s, and a view can give it another")
                        .formatted(
                                target.name(),
                                String.join(", ", target.keyNames()),
                                shown,
                                avroKeys.isPresent() ? "Avro or JSON" : "JSON"));
    }

    /**
     * A key is an object of just the key's columns. If there is only one, it may also be its value, as Avro, JSON or bare text. Empty if
     * it is neither. One that has no schema is read by the row's.
     */
    Optional<Object[]> keyOf(byte[] key, JsonNode rowSchema) {
        if (key == null || has(SourceSpec.Envelope.NONE)) {
            return Optional.empty();
        }
        Documents keys = keysLike(key);
        var row = new Object[target.columns().size()];
        int first = target.keyColumns().getFirst();
        boolean isSingle = target.keyColumns().size() == 1;
        if (isSingle && keys instanceof JsonDocuments && (key.length == 0 || (key[0] != '{' && key[0] != '"'))) {
            String text = new String(key, StandardCharsets.UTF_8);
            if (!Arrays.equals(text.getBytes(StandardCharsets.UTF_8), key)) {
                throw new Unreadable("its key is not UTF-8");
            }
            row[first] = fields.decodeText(first, text);
            return Optional.of(row);
        }
        Document document = keys.parse(key);
        if (keys instanceof AvroDocuments && schemas.isPresent()) {
            schemas.get().admitKey(document.schema());
        }
        if (isSingle && document.payload().isValueNode()) {
            row[first] = fields.decode(first, document.payload(), document.schema());
            return Optional.of(row);
        }
        List<String> names = AbsentFields.fieldsOf(document.payload());
        lastKey = lastKey.filter(last -> last.among().equals(names))
                .or(() -> Optional.of(target.matcher().find(names)));
        Match match = lastKey.orElseThrow();
        if (names.size() != target.keyColumns().size()
                || target.keyColumns().stream().anyMatch(column -> match.field(column) == null)) {
            return Optional.empty();
        }
        return Optional.of(
                keyIn(document.schema().isObject() ? document : new Document(rowSchema, document.payload()), match));
    }

    private Object[] keyIn(Document row) {
        return keyIn(row, target.matcher().find(AbsentFields.fieldsOf(row.payload())));
    }

    private Object[] keyIn(Document record, Match match) {
        var row = new Object[target.columns().size()];
        for (int column : target.keyColumns()) {
            if (match.field(column) != null) {
                Document field = record.part(match.field(column));
                row[column] = fields.decode(column, field.payload(), field.schema());
            }
        }
        return row;
    }
}
