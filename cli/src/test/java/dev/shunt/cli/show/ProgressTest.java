package dev.shunt.cli.show;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.change.MigrationReport;
import org.junit.jupiter.api.Test;

class ProgressTest {
    @Test
    void theTimeLeftComesFromTheEstimateUntilRowsShowThePace() {
        assertThat(Progress.line(Headway.of(report(2, 0))))
                .isEqualTo("Migration 7 after 2.0 s: 0%, 0 of about 4M rows; about 28 s left.");
        assertThat(Progress.line(Headway.of(report(4, 1_000_000))))
                .endsWith("25%, 1M of about 4M rows; 250k rows/s against 12.3k/s arriving; about 12 s left.");
    }

    @Test
    void betweenCheckpointsTheRateHoldsAndTheTimeRunsDown() {
        assertThat(Headway.of(report(4, 1_000_000)).then(report(6, 1_000_000)).outlook())
                .isEqualTo("250k rows/s against 12.3k/s arriving; about 10 s left");
    }

    @Test
    void aPaceThatWillPassTheBoundSaysSoBeforehand() {
        assertThat(Headway.of(report(20, 1_000_000)).outlook())
                .endsWith(" left, so it will be late: the bound was 45 s");
    }

    @Test
    void rowsBeyondTheEstimateDoNotClaimTheEnd() {
        assertThat(Progress.bars(Headway.of(report(40, 5_000_000)).then(report(50, 5_000_000)), Palette.PLAIN))
                .startsWith(
                        "Migration 7  [####################]  99%  5M rows",
                        "  daily      [####################]  99%  5M rows",
                        "50 s so far; 125k rows/s against 12.3k/s arriving; longer than estimated");
    }

    private static MigrationReport report(int seconds, long rowsRead) {
        return Json.read("""
                {"id": 7, "phase": "filling", "detail": "", "elapsed_millis": %d,
                 "unsaved_work": [], "work": [{"name": "daily", "rows_read": %d, "rows_written": 0}],
                 "estimate": {"seconds": 30, "upper_seconds": 45, "rows_read": 3000000, "rows_written": 1000000,
                   "upkeep": {"arriving_rows_per_second": 12345},
                   "tables": [{"name": "daily", "rows_read": 3000000, "rows_written": 1000000}]}}
                """.formatted(1000 * seconds, rowsRead), MigrationReport.class);
    }
}
