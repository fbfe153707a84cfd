package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.kafka.Documents.Document;
import org.junit.jupiter.api.Test;

class LostValuesTest {
    @Test
    void withoutASchemaAnyDateMayBeTheDefaultThatStandsForAZeroDate() {
        var day = new IntNode(10_957);
        assertThat(LostValues.mayBeAZeroDate(new Document(MissingNode.getInstance(), day)))
                .isTrue();
        assertThat(LostValues.mayBeAZeroDate(
                        new Document(JsonNodeFactory.instance.objectNode().put("default", 1), day)))
                .isFalse();
    }
}
