package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanId;
import dev.shunt.ledger.FillProgress;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LostRowsTest {
    private static final int FILL = 7;
    private static final ScanId FIRST = new ScanId(1, FILL);
    private static final ScanId SECOND = new ScanId(2, FILL);

    @Test
    void aBackfillThatBeginsAfterAnotherOfItsFillWasFinishedRedoesNothing() {
        var recorded = new FillProgress(1, false, false, Map.of(FILL, 900L), Map.of(), Map.of(), Map.of())
                .at(Map.of(FIRST, new ScanCount(0, 900)));
        var lost = new LostRows(new LostRows.Marks(), recorded, Set.of());

        lost.positions(Map.of(SECOND, new ScanCount(0, 300)));

        assertThat(lost.among(Map.of(FILL, 300L))).isEmpty();
    }

    @Test
    void nothingMoreIsRedoneWhenOneOfTwoResumedBackfillsEnds() {
        var both = new ScanCount(0, 120);
        var lost = new LostRows(
                new LostRows.Marks(), FillProgress.none(1).at(Map.of(FIRST, both, SECOND, both)), Set.of());

        lost.positions(Map.of(FIRST, new ScanCount(100, 30), SECOND, new ScanCount(100, 30)));
        assertThat(LostRows.byFill(lost.among(Map.of(FILL, 60L)))).containsEntry(FILL, 40L);
        lost.positions(Map.of(SECOND, new ScanCount(100, 40)));

        assertThat(lost.among(Map.of(FILL, 10L))).isEmpty();
    }

    @Test
    void aCheckIsChargedOnlyWhatTheOtherBackfillOfItsFillDidNotLose() {
        LostRows lost = withTheFirstAsACheck(new ScanCount(0, 120), new ScanCount(0, 120));

        lost.positions(Map.of(FIRST, new ScanCount(0, 0), SECOND, new ScanCount(100, 0)));

        assertThat(lost.among(Map.of(FILL, 30L))).isEqualTo(Map.of(SECOND, 20L, FIRST, 10L));
        assertThat(lost.among(Map.of(FILL, 500L))).isEqualTo(Map.of(FIRST, 110L));
    }

    @Test
    void aSharedPassIsChargedToTheCheckOnlyWhereThatHadGoneFurther() {
        LostRows lost = withTheFirstAsACheck(new ScanCount(0, 130), new ScanCount(0, 120));

        lost.positions(Map.of(FIRST, new ScanCount(0, 0), SECOND, new ScanCount(0, 0)));

        assertThat(lost.among(Map.of(FILL, 500L))).isEqualTo(Map.of(SECOND, 120L, FIRST, 10L));
    }

    private static LostRows withTheFirstAsACheck(ScanCount first, ScanCount second) {
        return new LostRows(
                new LostRows.Marks(),
                FillProgress.none(1).at(Map.of(FIRST, first, SECOND, second)),
                Set.of(FIRST.store()));
    }
}
