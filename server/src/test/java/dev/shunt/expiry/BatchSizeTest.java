package dev.shunt.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchSizeTest {
    private final BatchSize size = new BatchSize();

    @Test
    void itGrowsBeyondWhatIsAmpleOnlyIfRowsComeDueThatFast() {
        assertThat(after(20, 300, false)).isEqualTo(BatchSize.AMPLE);
        assertThat(after(20, 1_500, true)).isEqualTo(BatchSize.MOST);
    }

    @Test
    void aBacklogGivesWayToWritersSoonerThanTheSteadyNeedDoesButNeitherStops() {
        after(20, 300, false);
        assertThat(after(20, 1_500, false)).isEqualTo(BatchSize.FIRST);
        after(20, 1_500, true);
        assertThat(after(30, 3_000, true)).isEqualTo(BatchSize.FIRST);
    }

    @Test
    void conflictsLeadDownToOneRowAndSuccessBackUp() {
        IntStream.range(0, 12).forEach(_ -> size.wasTooLarge(size.rows()));
        assertThat(size.rows()).isOne();
        assertThat(after(10, 300, false)).isEqualTo(BatchSize.FIRST);
    }

    private int after(int fullBatches, long waitMillis, boolean isNeeded) {
        IntStream.range(0, fullBatches)
                .forEach(_ -> size.committed(size.rows(), Duration.ofMillis(waitMillis), isNeeded));
        return size.rows();
    }
}
