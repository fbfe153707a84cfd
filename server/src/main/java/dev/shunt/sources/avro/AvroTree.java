package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.Unreadable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Optional;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;

/**
 * Reads one datum, by its writer's schema, into a tree as JSON's. A union gives the value of its branch.
 *
 * <p>Its size says nothing of its tree's: five bytes can be a billion nulls, and no byte at all a billion empty records. So parts are
 * counted as they are made, as {@link LargeTrees} counts JSON's. Avro's own readers have limits only for the whole process.
 */
final class AvroTree {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    /** Jackson prints no tree that is deeper than 1,000. */
    private static final int DEEPEST = 500;

    /** Names and zeros that come from the schema take no bytes here, but do once the tree is printed. */
    private static final int CHARACTERS_IN_A_PART = 32;

    private static final class TooLarge extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final BoundedDecoder in;
    private long partsLeft;

    private AvroTree(BoundedDecoder in, long mostParts) {
        this.in = in;
        partsLeft = mostParts;
    }

    /**
     * Empty if it has more parts than that.
     *
     * @throws Unreadable unless the bytes from {@code start} on are just one datum of this schema
     */
    static Optional<JsonNode> read(Schema schema, byte[] bytes, int start, long mostParts) {
        var in = new BoundedDecoder(bytes, start);
        try {
            JsonNode tree = new AvroTree(in, mostParts).read(schema, 0);
            if (!in.avro().isEnd()) {
                throw misfit("bytes are left over");
            }
            return Optional.of(tree);
        } catch (TooLarge _) {
            return Optional.empty();
        } catch (EOFException _) {
            throw misfit("it ends too soon");
        } catch (CharacterCodingException _) {
            throw misfit("a string is not UTF-8");
        } catch (IOException | AvroRuntimeException e) {
            throw misfit(e.getMessage());
        }
    }

    private JsonNode read(Schema declared, int depth) throws IOException {
        if (depth > DEEPEST) {
            throw new Unreadable("it is nested over %d deep".formatted(DEEPEST));
        }
        count(0);
        Schema schema = declared.isUnion() ? oneOf(declared.getTypes()) : declared;
        return switch (schema.getType()) {
            case NULL -> JSON.nullNode();
            case BOOLEAN -> JSON.booleanNode(oneOf(List.of(false, true), in.readFixed(1)[0]));
            case INT -> LogicalValues.ofInt(schema, in.avro().readInt());
            case LONG -> LogicalValues.ofLong(schema, in.avro().readLong());
            case FLOAT -> JSON.numberNode(in.avro().readFloat());
            case DOUBLE -> JSON.numberNode(in.avro().readDouble());
            case STRING -> JSON.textNode(in.readString());
            case BYTES -> counted(LogicalValues.ofBytes(schema, in.readBytes()));
            case FIXED -> counted(LogicalValues.ofBytes(schema, in.readFixed(schema.getFixedSize())));
            case ENUM -> {
                String symbol = oneOf(schema.getEnumSymbols());
                partsLeft -= symbol.length() / CHARACTERS_IN_A_PART;
                yield JSON.textNode(symbol);
            }
            case RECORD -> record(schema, depth + 1);
            case ARRAY -> array(schema.getElementType(), depth + 1);
            case MAP -> map(schema.getValueType(), depth + 1);
            case UNION -> throw misfit("a union is in a union");
        };
    }

    private JsonNode record(Schema schema, int depth) throws IOException {
        count(0);
        ObjectNode record = JSON.objectNode();
        for (Schema.Field field : schema.getFields()) {
            count(field.name().length());
            record.set(field.name(), read(field.schema(), depth));
        }
        return record;
    }

    private JsonNode array(Schema items, int depth) throws IOException {
        ArrayNode array = JSON.arrayNode();
        for (long left = nextBlock(); left > 0; left = left == 1 ? nextBlock() : left - 1) {
            array.add(read(items, depth));
        }
        return array;
    }

    private JsonNode map(Schema values, int depth) throws IOException {
        count(0);
        ObjectNode map = JSON.objectNode();
        for (long left = nextBlock(); left > 0; left = left == 1 ? nextBlock() : left - 1) {
            count(0);
            map.set(in.readString(), read(values, depth));
        }
        return map;
    }

    /** A negative count is followed by the block's size. One that cannot fit is refused before any of its items is made. */
    private long nextBlock() throws IOException {
        long count = in.avro().readLong();
        if (count > partsLeft || count < -partsLeft) {
            throw new TooLarge();
        } else if (count < 0) {
            var _ = in.avro().readLong();
        }
        return Math.abs(count);
    }

    private <T> T oneOf(List<T> choices) throws IOException {
        return oneOf(choices, in.avro().readInt());
    }

    private static <T> T oneOf(List<T> choices, int index) {
        if (index < 0 || index >= choices.size()) {
            throw misfit("it has choice %d of a union, enum or boolean that has %d".formatted(index, choices.size()));
        }
        return choices.get(index);
    }

    private JsonNode counted(JsonNode ofBytes) {
        partsLeft -= ofBytes.isNumber() ? ofBytes.asText().length() / CHARACTERS_IN_A_PART : 0;
        return ofBytes;
    }

    private void count(int characters) throws TooLarge {
        partsLeft -= 1 + characters / CHARACTERS_IN_A_PART;
        if (partsLeft < 0) {
            throw new TooLarge();
        }
    }

    private static Unreadable misfit(String why) {
        return new Unreadable("it does not fit its Avro schema: " + why);
    }
}
