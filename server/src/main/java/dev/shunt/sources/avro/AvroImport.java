package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Envelope;
import dev.shunt.sources.sink.ConnectValues;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.TableText;
import dev.shunt.sources.sink.Unreadable;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.ValueText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;

/** Defines an Avro source's tables after the latest schemas of their topics, which are the subjects TOPIC-value and TOPIC-key. */
public final class AvroImport {
    /** For a key that is no record, and so has no name. A value's field of this name need not be that key. */
    private static final String BARE_KEY = "key";

    private final SchemaRegistry registry;
    private final SourceSpec source;
    private final Envelope envelope;
    private final String table;
    private final String topic;

    private AvroImport(SourceSpec source, String table) {
        SourceSpec.Kafka kafka = source.kafka().orElseThrow();
        registry = new SchemaRegistry(kafka.schemaRegistry().orElseThrow());
        envelope = kafka.envelope().orElseThrow();
        this.source = source;
        this.table = table;
        topic = source.tables().get(table);
    }

    /** A CREATE TABLE for each of these. */
    public static SortedMap<String, String> define(SourceSpec source, Collection<String> tables) {
        var definitions = new TreeMap<String, String>();
        try {
            tables.forEach(table -> definitions.put(table, new AvroImport(source, table).define()));
        } catch (Unreadable why) {
            throw Halt.stopped(why.getMessage());
        }
        return definitions;
    }

    private String define() {
        List<Schema.Field> row = rowSchema().getFields();
        row.forEach(field -> requireAliasesDeclared(field, row));
        List<Schema.Field> key = keyFields(row);
        var fields = new LinkedHashMap<String, Schema.Field>();
        key.stream()
                .filter(part -> row.stream().noneMatch(field -> field.name().equals(part.name())))
                .forEach(part -> fields.put(part.name(), part));
        row.forEach(field -> fields.put(field.name(), field));
        String remark = envelope == Envelope.DEBEZIUM && key.isEmpty()
                ? "-- The registry has no schema for the topic's keys. If it has keys, declare the same one here.\n"
                : "";
        return remark
                + row.stream().map(this::remarkOnDefault).collect(Collectors.joining())
                + TableText.of(
                        TableText.partsOf(table).stream().map(TableText::quote).toList(),
                        fields.values().stream().map(this::columnOf).toList(),
                        key.stream().map(this::nameOf).toList());
    }

    private Schema rowSchema() {
        String subject = topic + "-value";
        Schema value = registry.latest(subject)
                .orElseThrow(() -> Halt.stopped("the schema registry has no subject " + subject));
        Optional<Schema> record = recordIn(value);
        if (envelope == Envelope.DEBEZIUM) {
            return record.map(whole -> whole.getField("after"))
                    .flatMap(after -> recordIn(after.schema()))
                    .orElseThrow(() -> Halt.stopped("the schema of %s is not Debezium's envelope".formatted(subject)));
        }
        return record.orElseThrow(() -> Halt.stopped("the schema of %s is not a record".formatted(subject)));
    }

    /** An upsert's key that has no schema is bare text. */
    private List<Schema.Field> keyFields(List<Schema.Field> row) {
        if (envelope == Envelope.NONE) {
            return List.of();
        }
        Optional<Schema> key = registry.latest(topic + "-key");
        return key.flatMap(AvroImport::recordIn)
                .map(Schema::getFields)
                .orElseGet(() -> envelope == Envelope.DEBEZIUM
                        ? List.of()
                        : List.of(new Schema.Field(
                                freeName(BARE_KEY, row), key.orElse(Schema.create(Schema.Type.STRING)))));
    }

    private String freeName(String wanted, List<Schema.Field> row) {
        boolean isTaken = row.stream()
                .flatMap(field -> Stream.of(field.name(), source.columnFor(table, field.name())))
                .anyMatch(wanted::equalsIgnoreCase);
        return isTaken ? freeName("record_" + wanted, row) : wanted;
    }

    private static Optional<Schema> recordIn(Schema declared) {
        List<Schema> branches = ConnectSchemas.branchesOf(declared);
        return branches.stream()
                .filter(branch -> branches.size() == 1 && branch.getType() == Schema.Type.RECORD)
                .findFirst();
    }

    /** The older records would lack the column otherwise. */
    private void requireAliasesDeclared(Schema.Field field, List<Schema.Field> row) {
        String column = source.columnFor(table, field.name());
        List<String> names = Stream.concat(
                        Stream.of(field.name()),
                        field.aliases().stream()
                                .filter(alias ->
                                        row.stream().map(Schema.Field::name).noneMatch(alias::equals)))
                .toList();
        if (names.size() > 1 && !source.mappedColumnsOf(table).containsKey(column)) {
            throw Halt.stopped("the field %s has had other names; declare columns.%s.%s = %s, and import again"
                    .formatted(
                            field.name(),
                            table,
                            column,
                            names.stream().collect(Collectors.joining("\", \"", "[\"", "\"]"))));
        }
    }

    private String nameOf(Schema.Field field) {
        return TableText.quote(source.columnFor(table, field.name()));
    }

    /** A record from before the field takes the column's default, as Avro's readers take the field's. One of Debezium's does not. */
    private String columnOf(Schema.Field field) {
        return nameOf(field) + " " + withDefault(field).orElse(typeOf(field));
    }

    /** An older record would be NULL in silence. A column that is NOT NULL refuses it. */
    private String remarkOnDefault(Schema.Field field) {
        boolean isLost = envelope != Envelope.DEBEZIUM
                && field.schema().isNullable()
                && field.hasDefaultValue()
                && !ConnectSchemas.defaultOf(field).isNull()
                && withDefault(field).isEmpty();
        return isLost
                ? "-- The default of the field %s does not fit its type. Give its column one, or older records give NULL.\n"
                        .formatted(new TextNode(field.name()))
                : "";
    }

    private static String typeOf(Schema.Field field) {
        return ColumnTypes.of(field.schema()) + (field.schema().isNullable() ? "" : " NOT NULL");
    }

    private Optional<String> withDefault(Schema.Field field) {
        try {
            return defaultOf(field)
                    .filter(value -> envelope != Envelope.DEBEZIUM && !value.isNull())
                    .map(value -> typeOf(field) + " DEFAULT " + literalOf(value, field.schema()))
                    .filter(TableText::isType);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
            return Optional.empty();
        }
    }

    /** It is written and read back, so that it has the form of a value in a record. Empty if it does not fit its type. */
    private static Optional<JsonNode> defaultOf(Schema.Field field) {
        var bytes = new ByteArrayOutputStream();
        try {
            new GenericDatumWriter<>(field.schema())
                    .write(
                            GenericData.get().getDefaultValue(field),
                            EncoderFactory.get().directBinaryEncoder(bytes, null));
            return AvroTree.read(field.schema(), bytes.toByteArray(), 0, LargeTrees.MOST_PARTS_WITHOUT_A_TURN);
        } catch (IOException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private static String literalOf(JsonNode value, Schema schema) {
        JsonNode described = ConnectSchemas.of(schema);
        String text;
        if (ColumnTypes.scalarOf(schema).isPresent()) {
            text = ConnectValues.described(value, described);
            if (!value.isTextual() && text.matches("true|false|-?[\\d.]+")) {
                return text;
            }
        } else if (ColumnTypes.of(schema).equals(ColumnTypes.DOCUMENT)) {
            text = value.toString();
        } else {
            text = ValueText.format(ArrayValue.of(value.valueStream()
                    .map(item -> item.isNull() ? null : ConnectValues.described(item, described.path("items")))));
        }
        return "'" + text.replace("'", "''") + "'";
    }
}
