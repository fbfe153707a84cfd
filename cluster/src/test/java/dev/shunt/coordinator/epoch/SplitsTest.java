package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replay goes from a checkpoint at 0 to the end of the log at 1,000. Each of its epochs holds up all views. */
class SplitsTest {
    private static final CommitPoint END = new CommitPoint(1_000);

    private final Splits splits = new Splits();

    @Test
    void onlyTheEpochThatFailedIsRunInParts() {
        splits.add(new CommitPoint(900), new CommitPoint(903));

        assertThat(endsOfEpochs()).containsExactly(900L, 901L, 902L, 903L, 1_000L);
    }

    @Test
    void aPartThatFailsIsSplitAlone() {
        splits.add(new CommitPoint(900), new CommitPoint(932));
        splits.add(new CommitPoint(902), new CommitPoint(904));

        assertThat(endsOfEpochs()).startsWith(900L, 902L, 903L, 904L, 906L).endsWith(932L, 1_000L);
    }

    @Test
    void thePartsThatAreLeftCanBeJoined() {
        splits.add(new CommitPoint(900), new CommitPoint(932));

        splits.joinAfter(new CommitPoint(904));

        assertThat(endsOfEpochs()).containsExactly(900L, 902L, 904L, 932L, 1_000L);
    }

    private List<Long> endsOfEpochs() {
        var ends = new ArrayList<Long>();
        for (CommitPoint point = CommitPoint.START; !point.covers(END); ends.add(point.position())) {
            point = splits.latestEndAfter(point, END);
        }
        return ends;
    }
}
