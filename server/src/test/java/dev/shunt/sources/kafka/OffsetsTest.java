package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class OffsetsTest {
    @Test
    void aTopicThatIsUnreadIsNotCopiedWhateverTheClockSaid() {
        assertThat(Offsets.Topic.unread("t", "a").wasReadToItsEnd(Long.MAX_VALUE))
                .isFalse();
    }

    @Test
    void thePositionsOfReleasesAreReadAsOffsetsAlone() {
        Offsets offsets = Json.read("""
                {"tables": {"3": {"name": "first", "id": "a", "next": {"0": 7}, "begun_at_millis": 1},
                "4": {"name": "latest", "id": "b", "next": {"0": 2}, "leader_epochs": {"0": 5}, "begun_at_millis": 1,
                      "landed": {"0": [0, 2, 4, 6]}, "last_sent_millis": {"0": 9}, "stale_from": {"0": 1}}}}""", Offsets.class);

        assertThat(offsets.origin()).isEmpty();
        assertThat(offsets.tables().get(3).landedIn(0)).isEqualTo(OffsetSet.below(7));
        assertThat(offsets.tables().get(4).landedIn(0)).isEqualTo(new OffsetSet(List.of(0L, 2L, 4L, 6L)));
        assertThat(offsets.tables().get(4).marks()).isEmpty();
    }
}
