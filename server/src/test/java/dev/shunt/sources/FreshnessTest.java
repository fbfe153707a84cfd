package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.StaleTable.Outlook;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.sink.ReaderActivity;
import dev.shunt.sources.sink.SourceRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FreshnessTest {
    private long now = 1_000_000;
    private long currentAt = now - 2_000;
    private final Freshness freshness = new Freshness(() -> now, () -> now * 1_000_000);
    private SourceRecord record = SourceRecord.of(new SourceSpec(
            Map.of("t", "t"),
            Optional.empty(),
            Optional.empty(),
            Optional.of(new SourceSpec.Kafka(
                    "", SourceSpec.Format.JSON, Optional.empty(), Optional.empty(), Optional.empty()))));

    @Test
    void aRunIsLevelOnlyOnceItHasReadWhatCameBeforeItBegan() {
        assertThat(outlookIn(State.STARTING)).contains(Outlook.RESUMING);
        assertThat(outlookIn(State.STREAMING)).contains(Outlook.RESUMING);
        currentAt = now;
        assertThat(outlookIn(State.STREAMING)).isEmpty();
    }

    @Test
    void anOriginThatIsOutOfReachIsWaitedForOnlyAtFirst() {
        currentAt = now;
        assertThat(outlookIn(State.STREAMING)).isEmpty();
        assertThat(outlookIn(State.RETRYING)).contains(Outlook.PASSING);
        now += 31_000;
        freshness.runBegins(false);
        assertThat(outlookIn(State.RETRYING)).contains(Outlook.LASTING);
    }

    @Test
    void aStreamThatStandsStillIsStale() {
        currentAt = now;
        assertThat(outlookIn(State.STREAMING)).isEmpty();
        now += 11_000;
        assertThat(outlookIn(State.STREAMING)).contains(Outlook.PASSING);
        now += 20_000;
        assertThat(outlookIn(State.STREAMING)).contains(Outlook.LASTING);
    }

    @Test
    void aNewCoordinatorWaitsHoweverLongTheClusterWasDown() {
        currentAt = 0;
        assertThat(outlookIn(State.STARTING)).contains(Outlook.PASSING);
    }

    @Test
    void aStartThatTakesLongIsStaleThoughTheLogIsLevel() {
        now += 11_000;
        currentAt = now;
        assertThat(outlookIn(State.STARTING)).contains(Outlook.PASSING);
    }

    @Test
    void rowsThatAResetHasGivenUpAreStaleAtOnce() {
        record = record.reset(Catalog.EMPTY);
        assertThat(outlookIn(State.STARTING)).contains(Outlook.PASSING);
    }

    @Test
    void aStopHoldsUntilALaterRunHasCaughtUp() {
        currentAt = now;
        assertThat(outlookIn(State.STREAMING)).isEmpty();
        assertThat(outlookIn(State.STOPPED)).contains(Outlook.LASTING);
        now += 100;
        freshness.runBegins(false);
        assertThat(outlookIn(State.STARTING)).contains(Outlook.PASSING);
        assertThat(outlookIn(State.STREAMING)).contains(Outlook.PASSING);
        currentAt = now;
        assertThat(outlookIn(State.STREAMING)).isEmpty();
    }

    private Optional<Outlook> outlookIn(State state) {
        freshness.note(new ReaderActivity(state, "", Optional.empty(), currentAt, List.of()));
        return freshness.lapse(record, false, state, now - currentAt).map(Freshness.Lapse::outlook);
    }
}
