package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.LargeTrees;

/** Parses a topic's keys or its values, for one thread. It is all that differs between formats. */
sealed interface Documents permits JsonDocuments, AvroDocuments {
    /** {@code schema} is as Kafka Connect's JSON has it, or a missing node if there is none. */
    record Document(JsonNode schema, JsonNode payload) {
        Document part(String name) {
            for (JsonNode field : schema.path("fields")) {
                if (name.equals(field.path("field").textValue())) {
                    return new Document(field, payload.path(name));
                }
            }
            return new Document(MissingNode.getInstance(), payload.path(name));
        }
    }

    static Documents of(SourceSpec.Kafka spec) {
        return spec.schemaRegistry().<Documents>map(AvroDocuments::new).orElseGet(JsonDocuments::new);
    }

    /** See {@link LargeTrees} for how long the result may be kept. */
    Document parse(byte[] bytes);

    /** Whether its tree may be made only {@link LargeTrees#inTurn}. A tombstone's bytes are null. */
    boolean isLarge(byte[] bytes);

    /** For people. It need not be readable. */
    String show(byte[] bytes);
}
