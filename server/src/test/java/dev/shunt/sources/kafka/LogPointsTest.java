package dev.shunt.sources.kafka;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogPointsTest {
    private static final String GROUP = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:";

    @Test
    void aMemberOfMySqlsGroupThatIsPrimaryAgainGoesOnInItsOwnBlockOfGtids() {
        LogPoints landed =
                LogPoints.NONE.upTo(LogPoint.ofCommit(GROUP + 19)).upTo(LogPoint.ofCommit(GROUP + 1_000_001));

        assertThat(landed.covers(LogPoint.ofCommit(GROUP + 19))).isTrue();
        promised(() -> assertThat(landed.covers(LogPoint.ofCommit(GROUP + 20))).isFalse());
    }
}
