package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.ledger.FillProgress;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostRowsTest {
    private static final int FILL = 7;
    private static final ScanId FIRST = new ScanId(1, FILL);
    private static final ScanId SECOND = new ScanId(2, FILL);

    @Test
    void aBackfillThatBeginsAfterAnotherOfItsFillWasFinishedRedoesNothing() {
        var recorded = new FillProgress(1, false, false, Map.of(FILL, 900L), Map.of(), Map.of(), Map.of())
                .at(Map.of(FIRST, new ScanCount(0, 900)));
        var lost = new LostRows(new LostRows.Marks(), recorded);

        lost.positions(Map.of(SECOND, new ScanCount(0, 300)));

        assertThat(lost.among(Map.of(FILL, 300L))).isEmpty();
    }

    @Test
    void nothingMoreIsRedoneWhenOneOfTwoResumedBackfillsEnds() {
        var both = new ScanCount(0, 120);
        var lost = new LostRows(new LostRows.Marks(), FillProgress.none(1).at(Map.of(FIRST, both, SECOND, both)));

        lost.positions(Map.of(FIRST, new ScanCount(100, 30), SECOND, new ScanCount(100, 30)));
        assertThat(lost.among(Map.of(FILL, 60L))).containsEntry(FILL, 40L);
        lost.positions(Map.of(SECOND, new ScanCount(100, 40)));

        assertThat(lost.among(Map.of(FILL, 10L))).isEmpty();
    }
}
