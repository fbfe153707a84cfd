package dev.shunt.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.sources.postgres.Position.Copy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ResumeCheckTest {
    private static final Copy WHOLE =
            new Copy(1, List.of("id"), Optional.of(200L), Coverage.NONE, Optional.empty(), Optional.empty());

    /** A server does not save its slots at once. The transactions that it then sends again would be taken for another history. */
    @Test
    void aSlotThatIsTooOldToTellIsNotComparedWithAPositionThatKnowsNoTransaction() {
        Position taken = Position.first("source").with(1, WHOLE).at(200, Optional.empty());

        for (Position position : List.of(taken, taken.withoutCopies())) {
            Position next = ResumeCheck.ofSlot(position, 100);

            assertThat(next.hasFollowed()).isTrue();
            assertThat(next.isReachedFrom(100)).isFalse();
        }
    }
}
