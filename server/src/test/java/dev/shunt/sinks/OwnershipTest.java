package dev.shunt.sinks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OwnershipTest {
    private static final long NOW = Duration.ofDays(1).toMillis();

    @Test
    void aNoteWithoutAClaimIsKnownByItsForm() {
        var note = Optional.of(Json.read("{\"form\":\"f\",\"mark\":\"a:1/2\",\"records\":0}", Note.class));
        var ownership = new Ownership("here", "out", 0, NOW);

        ownership.requireNoOtherOwner(note, "f");
        assertThat(ownership.claim(note, "f", "id", 3, NOW)).isEqualTo(new Note.Claim("here", "out", "id", 3, NOW));
        assertThatThrownBy(() -> ownership.requireNoOtherOwner(note, "g")).hasMessageContaining("reset-sink out");
    }

    @Test
    void aSinkOfTheSameNameOnAnotherClusterIsAnother() {
        new Ownership("here", "out", 0, NOW).requireNoOtherOwner(claimedBy("here", 1), "new columns");

        assertThatThrownBy(() -> new Ownership("here", "out", 0, NOW).requireNoOtherOwner(claimedBy("there", 1), "g"))
                .hasMessageContaining("the sink out of another cluster");
    }

    @Test
    void aResetTakesATopicOnceAndOnlyFromAnEarlierOwner() {
        var ownership = new Ownership("here", "out", NOW, NOW);
        ownership.requireNoOtherOwner(claimedBy("there", NOW - 1), "g");
        assertThatThrownBy(() -> ownership.requireNoOtherOwner(claimedBy("there", NOW + 1), "g"))
                .hasMessageContaining("another cluster");

        ownership.claimed();
        assertThatThrownBy(ownership::requireReset).hasMessageContaining("already holds records");
        assertThatThrownBy(new Ownership("here", "out", NOW, 2 * NOW)::requireReset)
                .hasMessageContaining("already holds records");
    }

    private static Optional<Note> claimedBy(String graphId, long atMillis) {
        return Optional.of(new Note(
                "f",
                Optional.empty(),
                0,
                Optional.of(new Note.Claim(graphId, "out", "id", 2, atMillis)),
                Optional.empty()));
    }
}
