package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.util.internal.Accessor;

/**
 * Describes an {@link AvroTree} as Kafka Connect's JSON describes its payload. It adds the type {@code union}.
 */
final class ConnectSchemas {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    /** Each record's fields are described once, however often it is named. */
    private final IdentityHashMap<Schema, ArrayNode> fields = new IdentityHashMap<>();

    private ConnectSchemas() {}

    /** It goes as deep as the fields of a row in an envelope. Records within those are documents, and may be recursive. */
    static JsonNode of(Schema schema) {
        return new ConnectSchemas().describe(schema, 0);
    }

    /** The same for a whole key or value, which as a union may be one of several kinds of record. */
    static List<JsonNode> ofEachBranch(Schema schema, int id) {
        var describer = new ConnectSchemas();
        return (schema.isUnion() ? schema.getTypes() : List.of(schema))
                .stream()
                        .<JsonNode>map(branch -> describer.describe(branch, 0).put("id", id))
                        .toList();
    }

    /** The branches of a union other than null, or else the schema itself. */
    static List<Schema> branchesOf(Schema schema) {
        return schema.isUnion()
                ? schema.getTypes().stream()
                        .filter(branch -> branch.getType() != Schema.Type.NULL)
                        .toList()
                : List.of(schema);
    }

    /** What Kafka Connect calls its encoding, unless {@link LogicalValues} has undone that. */
    static String encodingOf(Schema schema) {
        String logical = LogicalValues.typeOf(schema);
        String name = schema.getProp("connect.name");
        if (name == null && schema.getType() == Schema.Type.RECORD) {
            return schema.getFullName();
        }
        return name == null || logical.equals("date") || logical.contains("time") ? "" : name;
    }

    private ObjectNode describe(Schema declared, int depth) {
        ObjectNode described = JSON.objectNode().put("optional", declared.isNullable());
        List<Schema> branches = branchesOf(declared);
        if (branches.size() != 1) {
            return described.put("type", "union");
        }
        Schema schema = branches.getFirst();
        described.put("type", typeOf(schema)).put("name", encodingOf(schema));
        if (schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters) {
            described.putObject("parameters").put("scale", String.valueOf(parameters.get("scale")));
        }
        if (schema.getType() == Schema.Type.ARRAY) {
            described.set("items", describe(schema.getElementType(), 2));
        } else if (schema.getType() == Schema.Type.RECORD && depth < 2) {
            described.set(
                    "fields",
                    depth == 0 ? fieldsOf(schema, 1) : fields.computeIfAbsent(schema, row -> fieldsOf(row, 2)));
        }
        return described;
    }

    private ArrayNode fieldsOf(Schema record, int depth) {
        ArrayNode all = JSON.arrayNode();
        for (Schema.Field field : record.getFields()) {
            ObjectNode described = describe(field.schema(), depth).put("field", field.name());
            if (field.hasDefaultValue()) {
                described.set("default", defaultOf(field));
            }
            all.add(described);
        }
        return all;
    }

    /** As it is written, since Avro does not check that it fits. A long must equal the values that are read. */
    static JsonNode defaultOf(Schema.Field field) {
        JsonNode written = Accessor.defaultValue(field);
        boolean isLong = branchesOf(field.schema()).stream().allMatch(type -> type.getType() == Schema.Type.LONG);
        return isLong && written.isInt() ? JSON.numberNode(written.longValue()) : written;
    }

    private static String typeOf(Schema schema) {
        return switch (schema.getType()) {
            case INT -> Objects.requireNonNullElse(schema.getProp("connect.type"), "int32");
            case LONG -> "int64";
            case RECORD -> "struct";
            case ENUM -> "string";
            case FIXED -> "bytes";
            case NULL, BOOLEAN, FLOAT, DOUBLE, STRING, BYTES, ARRAY, MAP, UNION ->
                schema.getType().getName();
        };
    }
}
