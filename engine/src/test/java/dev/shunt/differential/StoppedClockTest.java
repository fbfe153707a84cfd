package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Rebuild;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.ZonedTimestamp;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoppedClockTest {
    private static final PlanOptions REBUILDING = new PlanOptions(false, true, false, Optional.empty());
    private static final ZonedTimestamp EARLY = new ZonedTimestamp(1_000_000);
    private static final ZonedTimestamp LATE = new ZonedTimestamp(9_000_000);

    private final Plan first = plan(GraphVersion.EMPTY, "truck", 1);
    private final GraphVersion live = first.next();

    @Test
    void aStoppedViewKeepsTheTimeOfItsPointOrIsRefused() {
        Plan plan = plan(live, "truck, lane", first.nextFreeNumber());
        Rebuild rebuild = plan.rebuild().orElseThrow();
        try (var rig = EngineRig.inMemory(1, 2, 1)) {
            rig.fill(first.transition(), 100);
            rig.write(live.dataflow(), List.of(upsert("pings", 1L, 1L, 1L, EARLY), upsert(ClockTables.TICKS, EARLY)));
            rig.epoch(plan.transition(), List.of(upsert(ClockTables.TICKS, LATE)), 0);

            assertThat(timeSeen(rig, rebuild.views(), rebuild.images())).isEqualTo(EARLY);
            assertThatThrownBy(() -> timeSeen(rig, rebuild.views(), Map.of())).hasMessageContaining("catching up");
        }
    }

    private Object timeSeen(EngineRig rig, List<String> stopped, Map<StoreId, StoreId> images) {
        try (Snapshot snapshot =
                        rig.snapshot(live.catalog(), Optional.of(new Freeze(CommitPoint.START, stopped, images, 0)));
                ShardRead rows = ShardRead.of("seen", snapshot)) {
            return rows.next()[0];
        }
    }

    private RowChange upsert(String table, Object... row) {
        return EngineRig.upsert(live.catalog().tables().get(table), row);
    }

    private static Plan plan(GraphVersion from, String keys, int firstFreeNumber) {
        String graph = """
                CREATE TABLE pings (id BIGINT PRIMARY KEY, truck INT, lane INT, at TIMESTAMPTZ);
                CREATE VIEW latest AS SELECT truck, max(at) AS at FROM pings GROUP BY %s;
                CREATE VIEW seen AS SELECT now(), truck, at FROM latest;
                """.formatted(keys);
        return new Planner().plan(from, List.of(new SourceFile("graph.sql", graph)), REBUILDING, firstFreeNumber);
    }
}
