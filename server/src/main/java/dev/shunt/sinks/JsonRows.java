package dev.shunt.sinks;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.shunt.algebra.Field;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.sources.avro.AvroReader;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes some columns of a view's rows as a JSON object, each as {@code to_jsonb} gives it in UTC. */
final class JsonRows implements Rows {
    private final List<Field> fields;
    private final int[] columns;
    private final SerializedString[] names;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator out;

    JsonRows(List<Field> fields, IntStream columns) {
        this.fields = fields;
        this.columns = columns.toArray();
        names = fields.stream().map(field -> new SerializedString(field.name())).toArray(SerializedString[]::new);
        try {
            out = new JsonFactory().createGenerator(bytes).setRootValueSeparator(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** SQL's NULL and JSON's null give the same text. */
    @Override
    public boolean keepsValuesApart() {
        return IntStream.of(columns)
                .mapToObj(column -> fields.get(column).type().kind().element())
                .noneMatch(kind -> kind == Type.Kind.JSON || kind == Type.Kind.JSONB);
    }

    @Override
    public boolean mayHaveWritten(byte[] bytes) {
        return !AvroReader.isFramed(bytes);
    }

    @Override
    public String show(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    @Override
    public byte[] of(Object[] row) {
        bytes.reset();
        try {
            out.writeStartObject();
            for (int column : columns) {
                out.writeFieldName(names[column]);
                write(
                        row[row.length - fields.size() + column],
                        fields.get(column).type().kind().element() == Type.Kind.JSON);
            }
            out.writeEndObject();
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private void write(Object value, boolean isJson) throws IOException {
        switch (value) {
            case null -> out.writeNull();
            case Long integer -> out.writeNumber(integer);
            case BigDecimal number -> out.writeNumber(number.toPlainString());
            case String text when !isJson -> out.writeString(text);
            case Object other ->
                out.writeRawValue(
                        isJson
                                ? textOfJson(other)
                                : Jsons.of(other, false, Zone.UTC).text(Zone.UTC));
        }
    }

    /** {@code json} holds values that {@code jsonb} cannot, such as an escaped zero byte. Those are written as they are. */
    private static String textOfJson(Object value) {
        if (value instanceof ArrayValue array) {
            return array.elements().stream().map(JsonRows::textOfJson).collect(Collectors.joining(", ", "[", "]"));
        }
        try {
            return Jsons.of(value, true, Zone.UTC).text(Zone.UTC);
        } catch (SqlException _) {
            return (String) value;
        }
    }
}
