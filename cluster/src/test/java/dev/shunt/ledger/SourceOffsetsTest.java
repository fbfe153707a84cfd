package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.SourceOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceOffsetsTest {
    private static final SourceOffset FIRST = new SourceOffset("feed", 1, "a");
    private static final SourceOffset SECOND = new SourceOffset("feed", 2, "b");
    private static final SourceOffset THIRD = new SourceOffset("feed", 3, "c");

    @Test
    void aPointHasTheSourceOffsetThatWasInForceThereAlsoAfterACheckpointAndARestart() {
        var sourceOffsets = new SourceOffsets(List.of());
        sourceOffsets.move(new CommitPoint(2), FIRST);
        sourceOffsets.move(new CommitPoint(5), SECOND);
        sourceOffsets.move(new CommitPoint(9), THIRD);
        assertThat(sourceOffsets.at(new CommitPoint(1))).isEmpty();
        assertThat(sourceOffsets.at(new CommitPoint(4))).containsExactly(FIRST);

        sourceOffsets.forgetBefore(new CommitPoint(7));
        var restarted = new SourceOffsets(sourceOffsets.save());
        assertThat(restarted.save()).hasSize(2);
        assertThat(restarted.at(new CommitPoint(8))).containsExactly(SECOND);
        assertThat(restarted.at(new CommitPoint(9))).containsExactly(THIRD);
        assertThat(restarted.isNext(THIRD)).isFalse();
    }
}
