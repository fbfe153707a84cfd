package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.sink.Unreadable;
import java.nio.ByteBuffer;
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

    /** @param schema as {@link ConnectSchemas} gives it */
    public record Datum(JsonNode schema, JsonNode value) {}

    private record Key(Object reader, int id) {}

    private record Writer(int id, Schema schema, JsonNode described, int characters) {}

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
                .map(value -> new Datum(writer.described, value));
    }

    private Writer writerOf(int id) {
        var key = new Key(identity, id);
        Writer writer = WRITERS.getIfPresent(key);
        if (writer == null) {
            SchemaRegistry.Found found = registry.byId(id);
            writer = new Writer(id, found.schema(), ConnectSchemas.of(found.schema()), found.characters());
            WRITERS.put(key, writer);
        }
        return writer;
    }
}
