package dev.shunt.sources.kafka;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.BrokenPromise;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogPointsTest {
    private static final String GROUP = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:";

    @Test
    void aMemberOfMySqlsGroupThatIsPrimaryAgainGoesOnInItsOwnBlockOfGtids() {
        LogPoints landed =
                LogPoints.NONE.upTo(LogPoint.ofCommit(GROUP + 19)).upTo(LogPoint.ofCommit(GROUP + 1_000_001));

        assertThat(landed.covers(LogPoint.ofCommit(GROUP + 19))).isTrue();
        promised(() -> assertThat(landed.covers(LogPoint.ofCommit(GROUP + 20))).isFalse());
    }

    @Test
    @ExpectedToFail(value = "Only a leap of over 1,000 leaves a gap", withExceptions = BrokenPromise.class)
    void alsoIfItHadLittleLeftOfThat() {
        LogPoints landed =
                LogPoints.NONE.upTo(LogPoint.ofCommit(GROUP + 999_500)).upTo(LogPoint.ofCommit(GROUP + 1_000_001));

        promised(() ->
                assertThat(landed.covers(LogPoint.ofCommit(GROUP + 999_501))).isFalse());
    }
}
