package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.sink.Unreadable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;

/** Reads a topic's keys or its values in Confluent's framing: a zero, the id of the writer's schema in four bytes, and the datum. */
public final class AvroReader {
    static final int HEADER_BYTES = 5;

    /** A parsed schema takes about 20 times its text, so this is a 32nd of the heap. */
    private static final long MOST_CHARACTERS = Runtime.getRuntime().maxMemory() / 32 / 20;

    /** One bound is for all readers. They share no entry, as a registry that is set up anew gives out its ids again. */
    private static final Cache<Key, Writer> WRITERS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_CHARACTERS)
            .weigher((Key _, Writer writer) -> 100 + writer.characters)
            .build();

    /** @param schema as {@link ConnectSchemas} gives it, with its {@code id}. Of a union, it is the branch that the datum took */
    public record Datum(JsonNode schema, JsonNode value) {}

    private record Key(Object reader, int id) {}

    /** @param described each branch of a union, or else the schema itself */
    private record Writer(int id, Schema schema, List<JsonNode> described, int characters) {
        /** For bytes that have been read. */
        JsonNode describe(byte[] bytes) {
            try {
                return described.get(
                        schema.isUnion()
                                ? new BoundedDecoder(bytes, HEADER_BYTES).avro().readInt()
                                : 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final Object identity = new Object();
    private final SchemaRegistry registry;
    private Optional<Writer> last = Optional.empty();

    public AvroReader(RegistrySpec registry) {
        this.registry = new SchemaRegistry(registry);
    }

    /** No text or JSON begins in this way. */
    public static boolean isFramed(byte[] bytes) {
        return bytes.length >= HEADER_BYTES && bytes[0] == 0;
    }

    /** No schema has the id 0, which it gives for bytes that are not framed. */
    static int idIn(byte[] bytes) {
        return isFramed(bytes) ? ByteBuffer.wrap(bytes).getInt(1) : 0;
    }

    /**
     * Empty if its tree would have more parts than that.
     *
     * @throws dev.shunt.sources.sink.Halt if the registry does not give its schema
     */
    public Optional<Datum> read(byte[] bytes, long mostParts) {
        int id = idIn(bytes);
        if (id <= 0) {
            throw new Unreadable("it is not Avro, which begins with a zero and a schema's id in four bytes");
        }
        Writer writer = last.filter(known -> known.id == id).orElseGet(() -> writerOf(id));
        last = Optional.of(writer);
        return AvroTree.read(writer.schema, bytes, HEADER_BYTES, mostParts)
                .map(value -> new Datum(writer.describe(bytes), value));
    }

    /** Empty if the registry has no such schema any more. */
    Optional<Schema> schemaOf(int id) {
        return writerIfAny(id).map(Writer::schema);
    }

    SchemaRegistry registry() {
        return registry;
    }

    private Writer writerOf(int id) {
        return writerIfAny(id).orElseThrow(() -> registry.lacks(id));
    }

    private Optional<Writer> writerIfAny(int id) {
        var key = new Key(identity, id);
        return Optional.ofNullable(WRITERS.getIfPresent(key))
                .or(() -> registry.byId(id).map(found -> remember(key, found)));
    }

    private static Writer remember(Key key, SchemaRegistry.Found found) {
        var writer = new Writer(
                key.id, found.schema(), ConnectSchemas.ofEachBranch(found.schema(), key.id), found.characters());
        WRITERS.put(key, writer);
        return writer;
    }
}
