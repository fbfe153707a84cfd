package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import java.util.Comparator;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LagWindowTest {
    @Test
    void aLargeTransactionIsUntriedEvenBeforeTheLogHasAnsweredForIt() {
        var window = new LagWindow();
        var costly = new StoreId(1);
        var busy = new StoreId(2);

        window.appending(size(costly, 18_000));
        window.appending(size(busy, 900));
        window.appending(size(busy, 900));

        assertThat(window.untriedBetween(CommitPoint.START, new CommitPoint(3))).containsExactly(costly);
    }

    private static WriteSize size(StoreId table, long rows) {
        var byTable = new TreeMap<StoreId, Long>(Comparator.comparingInt(StoreId::number));
        byTable.put(table, rows);
        return new WriteSize(byTable);
    }
}
