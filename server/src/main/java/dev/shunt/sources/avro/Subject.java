package dev.shunt.sources.avro;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.RegistrySpec;
import dev.shunt.sources.sink.LargeTrees;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;

/** A schema that has been registered for a topic's keys or its values, and the framing that names it. */
public final class Subject {
    private final Schema schema;
    private final int id;

    /** @throws dev.shunt.sources.sink.Halt if the registry does not take it */
    Subject(RegistrySpec registry, String name, Schema schema) {
        this.schema = schema;
        id = new SchemaRegistry(registry).register(name, schema);
    }

    public Subject(RegistrySpec registry, String name, AvroWriter rows) {
        this(registry, name, rows.schema());
    }

    public int id() {
        return id;
    }

    public byte[] frame(byte[] datum) {
        return ByteBuffer.allocate(AvroReader.HEADER_BYTES + datum.length)
                .put((byte) 0)
                .putInt(id)
                .put(datum)
                .array();
    }

    public boolean isNamedBy(byte[] bytes) {
        return AvroReader.idIn(bytes) == id;
    }

    /** As JSON, for one that it has framed. */
    public String show(byte[] bytes) {
        return AvroTree.read(schema, bytes, AvroReader.HEADER_BYTES, LargeTrees.MOST_PARTS_WITHOUT_A_TURN)
                .map(JsonNode::toString)
                .orElse("that is too long to show");
    }
}
