package dev.shunt.sources.avro;

import dev.shunt.algebra.Field;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Date;
import dev.shunt.value.Real;
import dev.shunt.value.Time;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.ZonedTimestamp;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/**
 * Writes rows as one record's data, with no framing. Each field is a union with null, and that is its default. So a registry finds a
 * schema with a column more or less compatible in both directions.
 */
public final class AvroWriter {
    private final List<Field> fields;
    private final Schema schema;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final BinaryEncoder out = EncoderFactory.get().binaryEncoder(bytes, null);

    /** The record is named after its topic, which unlike the view's name is the same for all its versions. */
    public AvroWriter(String topic, String name, List<Field> fields) {
        this.fields = fields;
        schema = Schema.createRecord(
                name,
                null,
                topic.replaceAll("\\W", "_").replaceFirst("^\\d", "_$0"),
                false,
                fields.stream()
                        .map(field -> optionalField(field.name(), schemaOf(field.type())))
                        .toList());
    }

    /** @param values one for each field */
    public byte[] write(List<Object> values) {
        bytes.reset();
        try {
            for (int at = 0; at < values.size(); at++) {
                write(values.get(at), fields.get(at).type());
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    Schema schema() {
        return schema;
    }

    static Schema.Field optionalField(String name, Schema schema) {
        return new Schema.Field(name, orNull(schema), null, Schema.Field.NULL_DEFAULT_VALUE);
    }

    private static Schema orNull(Schema schema) {
        return Schema.createUnion(Schema.create(Schema.Type.NULL), schema);
    }

    private static Schema schemaOf(Type type) {
        if (type.kind().isArray()) {
            return Schema.createArray(orNull(schemaOf(type.element())));
        } else if (isDecimal(type)) {
            return LogicalTypes.decimal(type.precision(), type.scale()).addToSchema(Schema.create(Schema.Type.BYTES));
        }
        return switch (type.kind()) {
            case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
            case SMALLINT, INT -> Schema.create(Schema.Type.INT);
            case BIGINT -> Schema.create(Schema.Type.LONG);
            case REAL -> Schema.create(Schema.Type.FLOAT);
            case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
            case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
            case TIME -> LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case TIMESTAMP -> LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case TIMESTAMPTZ -> LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
            case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
            default -> Schema.create(Schema.Type.STRING);
        };
    }

    /** Avro's decimal has one scale. Any other NUMERIC is text, which loses no digit. */
    private static boolean isDecimal(Type type) {
        return type.kind() == Type.Kind.NUMERIC
                && type.precision() != Type.UNCONSTRAINED
                && type.scale() >= 0
                && type.scale() <= type.precision();
    }

    private void write(Object value, Type type) throws IOException {
        out.writeIndex(value == null ? 0 : 1);
        if (value == null) {
            return;
        } else if (type.kind().isArray()) {
            writeArray(((ArrayValue) value).elements(), type.element());
            return;
        } else if (isDecimal(type)) {
            out.writeBytes(
                    ((BigDecimal) value).setScale(type.scale()).unscaledValue().toByteArray());
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> out.writeBoolean((Boolean) value);
            case SMALLINT, INT -> out.writeInt(Math.toIntExact((Long) value));
            case BIGINT -> out.writeLong((Long) value);
            case REAL -> out.writeFloat(((Real) value).value());
            case DOUBLE -> out.writeDouble((Double) value);
            case DATE -> out.writeInt(((Date) value).days());
            case TIME -> out.writeLong(((Time) value).micros());
            case TIMESTAMP -> out.writeLong(((Timestamp) value).micros());
            case TIMESTAMPTZ -> out.writeLong(((ZonedTimestamp) value).micros());
            default -> out.writeString(ValueText.format(value));
        }
    }

    private void writeArray(List<Object> elements, Type type) throws IOException {
        out.writeArrayStart();
        out.setItemCount(elements.size());
        for (Object element : elements) {
            out.startItem();
            write(element, type);
        }
        out.writeArrayEnd();
    }
}
