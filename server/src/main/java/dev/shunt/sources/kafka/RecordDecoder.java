package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.kafka.Documents.Document;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads one topic's records. Fields match columns by name; other fields are ignored, and other columns take defaults. */
final class RecordDecoder {
    private final boolean debezium;
    private final Target target;
    private final List<String> names;
    private final FieldDecoder fields;
    private final Documents keys = new Documents();
    private final Documents values = new Documents();

    RecordDecoder(SourceSpec.Kafka spec, Target target) {
        this.target = target;
        debezium = spec.format() == SourceSpec.Format.DEBEZIUM;
        names = target.columnNames();
        fields = new FieldDecoder(spec, target);
    }

    /** Either may be null. A record with no value is a tombstone, and deletes the row that its key names. */
    Effect decode(byte[] key, byte[] value) {
        Document document = value == null ? null : values.parse(value);
        if (document == null || document.payload().isNull()) {
            return new Effect.Delete(keyOf(key));
        }
        if (!debezium) {
            // Debezium's transform that flattens its envelope can mark a deletion in this way.
            return document.payload().path("__deleted").asBoolean()
                    ? new Effect.Delete(keyIn(document))
                    : upsert(document);
        }
        String operation = document.payload().path("op").asText();
        if (operation.equals("u") && target.hasRowId()) {
            throw new Unreadable("it updates a row, but " + target.name() + " has no key to find it by");
        }
        return switch (operation) {
            case "c", "r" -> upsert(part(document, "after"));
            case "u" -> update(part(document, "before"), part(document, "after"), key);
            case "d" ->
                new Effect.Delete(
                        document.payload().hasNonNull("before") ? keyIn(part(document, "before")) : keyOf(key));
            case "t" -> new Effect.Truncate();
            default -> throw new Unreadable("it is not a change from Debezium, as its op is \"" + operation + '"');
        };
    }

    /** The row that an unreadable record was for, with only its key filled in. */
    Object[] keyOfRejected(byte[] key, byte[] value) {
        try {
            if (value != null) {
                Document document = values.parse(value);
                Object[] row = keyIn(debezium ? part(document, "after") : document);
                if (target.keyColumns().stream().allMatch(column -> row[column] != null)) {
                    return row;
                }
            }
        } catch (Unreadable _) {
            // The record's own key may still tell.
        }
        return keyOf(key);
    }

    /** Debezium sends a deletion and an insertion if its own key changes, but the table's may be another. */
    private Effect update(Document before, Document after, byte[] key) {
        Effect.Upsert upsert = upsert(after);
        if (key == null
                || !target.keyNames().stream().allMatch(before.payload()::hasNonNull)
                || target.keyNames().stream().allMatch(name -> isKept(name, before, after))) {
            return upsert;
        }
        try {
            if (!identifiesRow(keys.parse(key).payload(), before, after)) {
                return upsert;
            }
            Effect.Upsert old = upsert(before);
            List<Integer> unknown = IntStream.range(0, names.size())
                    .filter(column -> old.unchanged().contains(column)
                            || !before.payload().has(names.get(column)))
                    .boxed()
                    .toList();
            return Arrays.equals(
                            target.delete(old.row()).key(),
                            target.delete(upsert.row()).key())
                    ? upsert
                    : new Effect.Move(old.row(), unknown, upsert);
        } catch (Unreadable _) {
            // The record's key names no columns, or the table has no such row.
            return upsert;
        }
    }

    /** Only by the columns of the origin's key can the row that moves be told from one that has taken its place. */
    private boolean identifiesRow(JsonNode key, Document before, Document after) {
        return key.isObject()
                && !key.isEmpty()
                && key.properties().stream()
                        .map(Map.Entry::getKey)
                        .allMatch(name -> names.contains(name) && isKept(name, before, after));
    }

    private static boolean isKept(String name, Document before, Document after) {
        JsonNode value = before.payload().get(name);
        return value != null
                && !Placeholders.isOne(value)
                && value.equals(after.payload().get(name));
    }

    private Effect.Upsert upsert(Document record) {
        if (!record.payload().isObject()) {
            throw new Unreadable("its row is not a JSON object");
        }
        Object[] row = target.newRow();
        var unchanged = new ArrayList<Integer>();
        for (int column = 0; column < row.length; column++) {
            JsonNode value = record.payload().get(names.get(column));
            if (value != null && Placeholders.isOne(value)) {
                unchanged.add(column);
            } else if (value != null) {
                row[column] = fields.decode(column, value, schemaOf(record.schema(), names.get(column)));
            }
        }
        return new Effect.Upsert(row, unchanged);
    }

    /** A key is an object of the key's columns. If there is only one, it may also be its value, as JSON or bare text. */
    private Object[] keyOf(byte[] key) {
        if (key == null) {
            throw new Unreadable("it deletes a row, but has no key");
        }
        String text = new String(key, StandardCharsets.UTF_8);
        if (!Arrays.equals(text.getBytes(StandardCharsets.UTF_8), key)) {
            throw new Unreadable("its key is not UTF-8");
        }
        if (text.startsWith("{") || target.keyColumns().size() > 1) {
            return keyIn(keys.parse(key));
        }
        var row = new Object[names.size()];
        int column = target.keyColumns().getFirst();
        row[column] = text.startsWith("\"")
                ? fields.decode(column, keys.parse(key).payload(), MissingNode.getInstance())
                : fields.decodeText(column, text);
        return row;
    }

    private Object[] keyIn(Document record) {
        var row = new Object[names.size()];
        boolean bare = record.payload().isValueNode() && target.keyColumns().size() == 1;
        for (int column : target.keyColumns()) {
            Document field = bare ? record : part(record, names.get(column));
            row[column] = fields.decode(column, field.payload(), field.schema());
        }
        return row;
    }

    private static Document part(Document whole, String field) {
        return new Document(schemaOf(whole.schema(), field), whole.payload().path(field));
    }

    private static JsonNode schemaOf(JsonNode struct, String name) {
        for (JsonNode field : struct.path("fields")) {
            if (name.equals(field.path("field").textValue())) {
                return field;
            }
        }
        return MissingNode.getInstance();
    }
}
