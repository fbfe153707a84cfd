package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Timeline;
import dev.shunt.change.Timeline.Kind;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import org.junit.jupiter.api.Test;

class TimelinesTest {
    private static final Definition TARGET = Definition.PLAIN.toggle(Feature.OTHER_KEY);

    private final Rehearsal rehearsal = new Rehearsal(1);

    @Test
    void theHistoryAccountsForAllOfAMigrationsTime() {
        MigrationReport report = rehearsal.migrate(TARGET);
        Timeline timeline = inTheLedger(report);

        assertThat(report.timeline()).contains(timeline);
        assertThat(timeline.waits())
                .extracting(Timeline.Wait::kind)
                .contains(Kind.START, Kind.BACKFILL, Kind.EPOCH, Kind.CHECKPOINT)
                .doesNotContain(Kind.RECOVERY);
        assertThat(timeline.spans().getLast().kind()).isEqualTo(Kind.SWAP);
        assertThat(timeline.stages().getFirst().rowsRead()).isPositive();
        assertThat(timeline.waits().stream().mapToLong(Timeline.Wait::millis).sum())
                .isBetween(report.elapsedMillis(), report.elapsedMillis() + 500);
    }

    @Test
    void aDeadLeaderShowsAsARecovery() {
        var _ = rehearsal.ambush(
                MigrationStep.SCAN,
                Ambush.Moment.AFTER,
                caught -> rehearsal.crashAWhile(rehearsal.shardLeaderOtherThan(caught.coordinator())));

        assertThat(inTheLedger(rehearsal.migrate(TARGET)).millisWaitedFor(Kind.RECOVERY))
                .isPositive();
    }

    private Timeline inTheLedger(MigrationReport report) {
        rehearsal.world.runFor(ofSeconds(1));
        return rehearsal
                .cluster
                .state()
                .journal()
                .history()
                .find(report.id())
                .orElseThrow()
                .report()
                .timeline()
                .orElseThrow();
    }
}
