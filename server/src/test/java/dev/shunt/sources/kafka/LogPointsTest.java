package dev.shunt.sources.kafka;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.BrokenPromise;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogPointsTest {
    private static final String GROUP = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:";

    @Test
    @ExpectedToFail(
            value = "Only the highest GTID of a UUID is kept, so the source says that the log has gone back",
            withExceptions = BrokenPromise.class)
    void aMemberOfMySqlsGroupThatIsPrimaryAgainGoesOnInItsOwnBlockOfGtids() {
        LogPoints landed =
                LogPoints.NONE.upTo(LogPoint.ofCommit(GROUP + 19)).upTo(LogPoint.ofCommit(GROUP + 1_000_001));

        assertThat(landed.covers(LogPoint.ofCommit(GROUP + 19))).isTrue();
        promised(() -> assertThat(landed.covers(LogPoint.ofCommit(GROUP + 20))).isFalse());
    }
}
