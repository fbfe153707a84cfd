package dev.shunt.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.bench.report.Report;
import dev.shunt.workload.Traffic.Commit;
import org.junit.jupiter.api.Test;

class HeldRateTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void aStallShowsThoughTheWriterMadeUpForIt() {
        Report.Phase phase = minuteWithAStallOf(4);

        assertThat(phase.changesPerSecond()).isEqualTo(100);
        assertThat(phase.lowestChangesPerSecond()).isEqualTo(60);
        assertThat(phase.heldRate()).isFalse();
        assertThat(phase.acknowledgement().worstMillis()).isEqualTo(4_000);
    }

    @Test
    void steadyWritesHoldTheRate() {
        Report.Phase phase = minuteWithAStallOf(0);

        assertThat(phase.lowestChangesPerSecond()).isEqualTo(100);
        assertThat(phase.heldRate()).isTrue();
    }

    private static Report.Phase minuteWithAStallOf(int seconds) {
        var observer = new Observer();
        for (int due = 0; due < 60; due++) {
            long acknowledged = due < 20 ? due : Math.max(due, 20 + seconds);
            observer.acknowledged(new Commit(0, due, 100, due * SECOND, acknowledged * SECOND));
        }
        return observer.phase(new TimeSpan(0, 60 * SECOND), 100);
    }
}
