package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.ClusterTime;
import dev.shunt.algebra.ClockTables;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.session.FakeDatabase;
import dev.shunt.value.RowCursor;
import dev.shunt.value.ZonedTimestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times are in seconds since 1970. */
class TicksTest {
    private final FakeDatabase database = new FakeDatabase("CREATE VIEW v AS SELECT now() AS at");

    @Test
    void aTimeThatAnotherCoordinatorLoggedInErrorGoesOnceTheClocksConfirmThat() {
        plannedAt(100).log(at(9_000, true));
        Ticks ticks = plannedAt(100);

        ticks.log(at(101, false));
        assertThat(rows()).containsExactly(101L, 9_000L);
        ticks.log(at(102, false));
        assertThat(rows()).containsExactly(102L, 9_000L);
        assertThat(ticks.latest()).isEqualTo(Instant.ofEpochSecond(9_000));

        ticks.log(at(103, true));
        assertThat(rows()).containsExactly(103L);
        ticks.log(at(104, true));
        assertThat(ticks.latest()).isEqualTo(Instant.ofEpochSecond(104));
    }

    @Test
    void aCoordinatorThatIsALittleBehindDoesNotTurnTheTimeBack() {
        plannedAt(100).log(at(98, true));
        assertThat(rows()).isEmpty();
        plannedAt(100).log(at(104, true));
        assertThat(rows()).containsExactly(104L);

        Ticks ticks = plannedAt(100);
        ticks.log(at(101, true));
        ticks.log(at(102, true));

        assertThat(rows()).containsExactly(102L, 104L);
    }

    @Test
    void aWrongTimeOfPlanningDoesNotHoldTheTicksBack() {
        plannedAt(9_000).log(at(100, true));

        assertThat(rows()).containsExactly(100L);
    }

    private Ticks plannedAt(long second) {
        Catalog.Writable table = database.recentCatalog().tables().get(ClockTables.TICKS);
        return new Ticks(database, table, Instant.ofEpochSecond(second));
    }

    private static ClusterTime at(long second, boolean isConfirmed) {
        return new ClusterTime(Instant.ofEpochSecond(second), isConfirmed);
    }

    /** This also publishes them. */
    private List<Long> rows() {
        var seconds = new ArrayList<Long>();
        try (Snapshot snapshot = database.flushedSnapshot();
                RowCursor rows = ShardRead.of(ClockTables.TICKS, snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                seconds.add(((ZonedTimestamp) row[0]).micros() / 1_000_000);
            }
        }
        return seconds.stream().sorted().toList();
    }
}
