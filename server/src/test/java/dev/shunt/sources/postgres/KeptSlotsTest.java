package dev.shunt.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunt.admin.Backup;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.SourceRecord;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeptSlotsTest {
    @Test
    void aSourceThatWasCopyingAfterAResetClaimsNoRestoredTableWithoutItsSlot() {
        Position copying = Position.first("db").with(1, Position.Copy.UNFINISHED);
        var kafka =
                new SourceSpec.Kafka("", SourceSpec.Format.JSON, Optional.empty(), Optional.empty(), Optional.empty());
        var anySpec = new SourceSpec(Map.of("t", "t"), Optional.empty(), Optional.empty(), Optional.of(kafka));
        ObjectNode json = Json.read(Json.write(SourceRecord.of(anySpec)), ObjectNode.class)
                .put("position", Json.write(copying));
        SourceRecord saved = Json.read(json.toString(), SourceRecord.class);

        assertThat(claimedBy(saved, Map.of())).isEmpty();
        assertThat(claimedBy(saved, Map.of(copying.slot(), "kept"))).containsExactly(2);
    }

    private static Set<Integer> claimedBy(SourceRecord saved, Map<String, String> slots) {
        return KeptSlots.restore("db", saved, Map.of(1, 2), new Backup.Slots(slots))
                .positionAs(Position.class)
                .orElseThrow()
                .tables()
                .keySet();
    }
}
