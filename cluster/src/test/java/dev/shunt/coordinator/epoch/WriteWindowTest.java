package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteWindowTest {
    private static final StoreId TABLE = new StoreId(1);

    private final WriteWindow window = new WriteWindow(5_000_000, List.of());

    @Test
    void aLargeTransactionIsUntriedEvenBeforeTheLogHasAnsweredForIt() {
        var costly = new StoreId(1);
        var busy = new StoreId(2);

        window.appending(size(costly, 18_000));
        window.appending(size(busy, 900));
        window.appending(size(busy, 900));

        assertThat(window.untriedBetween(CommitPoint.START, new CommitPoint(3), Duration.ZERO))
                .containsExactly(costly);
    }

    /** The first took {@code lagMillis} to show. A stream of them, or of small ones, must not wait for epochs. */
    @ParameterizedTest
    @CsvSource({
        "50, 900, 2000, true",
        "50, 1000, 2000, false",
        "2000, 19000, 2000, true",
        "2000, 20000, 2000, false",
        "50, 60000, 1000, true"
    })
    void aLargeTransactionIsUntriedAgainAfterARest(long lagMillis, long restMillis, long rows, boolean inTime) {
        window.committed(new CommitPoint(1), size(TABLE, 2_000), Duration.ZERO);
        compute(1, Costs.of(lagMillis / 1000.0 - 0.02, 0.02));
        window.published(new CommitPoint(1), 0, Duration.ofMillis(lagMillis));

        Duration now = Duration.ofMillis(lagMillis + restMillis);
        window.committed(new CommitPoint(2), size(TABLE, rows), now);

        assertThat(window.againstAnswering(new CommitPoint(2), now))
                .isEqualTo(Optional.of(Slowdown.UNTRIED_TRANSACTION).filter(_ -> !inTime));
    }

    @Test
    void aNewCoordinatorTakesAsManyRowsAsTheLast() {
        window.committed(new CommitPoint(1), size(TABLE, 50_000), Duration.ZERO);
        compute(1, Costs.of(0, 0.1));
        var next = new WriteWindow(5_000_000, window.prices());
        var ignorant = new WriteWindow(5_000_000, List.of());

        next.appending(size(TABLE, 200_000));
        ignorant.appending(size(TABLE, 200_000));

        assertThat(next.fill(Duration.ZERO).againstTaking()).isEmpty();
        assertThat(ignorant.fill(Duration.ZERO).againstTaking()).contains(Slowdown.SHARDS_BEHIND);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "5, false"})
    void aSwapKeepsTheRoomOnlyOfTrafficThatGoesOn(int secondsLater, boolean hasRoom) {
        window.committed(new CommitPoint(1), size(TABLE, 50_000), Duration.ZERO);
        compute(1, Costs.of(0, 0.1));
        Duration now = Duration.ofSeconds(secondsLater);

        window.dataflowChanged(_ -> true, now);
        window.appending(size(TABLE, 200_000));

        assertThat(window.fill(now).againstTaking().isEmpty()).isEqualTo(hasRoom);
    }

    @Test
    void aCheapTableSaysNothingOfAnother() {
        window.committed(new CommitPoint(1), size(TABLE, 50_000), Duration.ZERO);
        compute(1, Costs.of(0, 0.1));

        window.appending(size(new StoreId(2), 20_000));

        assertThat(window.fill(Duration.ZERO).againstTaking()).contains(Slowdown.SHARDS_BEHIND);
        assertThat(window.hasRoomBesideItsOwnTables(size(TABLE, 1_000))).isTrue();
    }

    @Test
    void theWorkOfEveryEpochDoesNotFillTheWindowWithAFewRows() {
        for (int point = 1; point <= 50; point++) {
            window.committed(new CommitPoint(point), size(TABLE, 1), Duration.ZERO);
            compute(point, Costs.of(0, 0.5));
            window.checkpointCut();
            window.checkpointRecorded();
        }

        window.appending(size(TABLE, 100));

        assertThat(window.fill(Duration.ZERO).share()).isLessThan(0.2);
    }

    /** Each costs 20 ms, so epochs would grow without end if a hundred a second were let in. */
    @Test
    void aFewRowsThatTakeSecondsSlowTheirWriters() {
        for (int point = 1; point <= 2; point++) {
            window.committed(new CommitPoint(point), size(TABLE, 100), Duration.ZERO);
            compute(point, Costs.of(0, 2));
            window.checkpointCut();
            window.checkpointRecorded();
        }

        window.appending(size(TABLE, 100));

        assertThat(window.fill(Duration.ZERO).againstTaking()).contains(Slowdown.SHARDS_BEHIND);
    }

    @Test
    void answersWaitOnceNothingHasShownForSecondsAndUntilEpochsAreQuickAgain() {
        window.committed(new CommitPoint(1), size(TABLE, 1), Duration.ZERO);
        assertThat(window.isStalled(Duration.ofMillis(4_499))).isFalse();
        assertThat(window.isStalled(Duration.ofMillis(4_500))).isTrue();

        window.committed(new CommitPoint(2), size(TABLE, 1), Duration.ofSeconds(5));
        window.published(new CommitPoint(1), 0, Duration.ofSeconds(6));
        assertThat(window.isStalled(Duration.ofSeconds(6))).isTrue();

        window.committed(new CommitPoint(3), size(TABLE, 1), Duration.ofSeconds(7));
        window.published(new CommitPoint(2), 0, Duration.ofSeconds(7));
        assertThat(window.isStalled(Duration.ofSeconds(7))).isFalse();
    }

    private void compute(long point, EpochCost cost) {
        var end = new CommitPoint(point);
        window.epochStarted(end, false);
        window.epochEnded(new Stretch(List.of(), 0, 0, end, true, Optional.empty()), cost);
    }

    static WriteSize size(StoreId table, long rows) {
        var byTable = new TreeMap<StoreId, Long>(Comparator.comparingInt(StoreId::number));
        byTable.put(table, rows);
        return new WriteSize(byTable);
    }
}
