package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LagWindowTest {
    @Test
    void aLargeTransactionIsUntriedEvenBeforeTheLogHasAnsweredForIt() {
        var window = new LagWindow();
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
        var window = new LagWindow();
        var table = new StoreId(1);
        window.committed(new CommitPoint(1), size(table, 2_000), Duration.ZERO);
        window.published(new CommitPoint(1), 0, Duration.ofMillis(lagMillis));

        window.committed(new CommitPoint(2), size(table, rows), Duration.ofMillis(lagMillis + restMillis));

        assertThat(window.showsInTime(new CommitPoint(2))).isEqualTo(inTime);
    }

    private static WriteSize size(StoreId table, long rows) {
        var byTable = new TreeMap<StoreId, Long>(Comparator.comparingInt(StoreId::number));
        byTable.put(table, rows);
        return new WriteSize(byTable);
    }
}
