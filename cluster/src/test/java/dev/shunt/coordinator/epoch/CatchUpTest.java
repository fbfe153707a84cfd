package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.Units;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.estimate.EstimateRig;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.planner.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The real engine, estimate and pace under steady writes, on a machine whose time is counted in rows. */
class CatchUpTest {
    private static final int ROWS = 20_000;
    private static final int INGEST = 3_000;
    private static final double MACHINE_ROWS_PER_SECOND = 20_000;
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String TABLE =
            "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT NOT NULL, size BIGINT NOT NULL);";
    private static final String VIEW =
            "CREATE MATERIALIZED VIEW v AS SELECT kind, count(*) AS n FROM events GROUP BY kind;";

    private final List<EstimateRig> rigs = new ArrayList<>();

    @AfterEach
    void close() {
        rigs.forEach(EstimateRig::close);
    }

    @Test
    void withTwoThirdsOfTheCapacityNewKeysAreRefusedAndRepeatingKeysConverge() {
        var appending = new Machine(write -> ROWS + write);
        Estimate.Upkeep whole = appending.forecast(Budget.UNLIMITED).estimate().upkeep();
        Budget twoThirds = share(2.0 / 3 * INGEST / whole.capacityRowsPerSecond());

        String refusal = Judge.explain(appending.objections(twoThirds), List.of());
        assertThat(refusal).contains("could take in 2,000 rows/s while 3,000 rows/s arrive");
        Budget remedy = share(Units.share(refusal.replaceAll("(?s).*--cpu-share ([0-9.]+%).*", "$1")));
        assertThat(appending.objections(remedy)).isEmpty();
        appending.migrate(remedy, INGEST);

        var repeating = new Machine(write -> write % 100);
        assertThat(repeating.objections(twoThirds)).isEmpty();
        double expected = repeating.forecast(twoThirds).estimate().seconds();
        assertThat(repeating.migrate(twoThirds, INGEST).toMillis() / 1000.0).isBetween(expected / 2, expected * 2);
    }

    @Test
    void aBurstAfterAdmissionDelaysTheMigrationButItEnds() {
        Duration steady = new Machine(write -> ROWS + write).migrate(Budget.UNLIMITED, INGEST);
        Duration burst = new Machine(write -> ROWS + write).migrate(Budget.UNLIMITED, 2 * INGEST);
        assertThat(burst).isGreaterThan(steady);
    }

    private static Budget share(double share) {
        return new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(share));
    }

    private final class Machine {
        private final EstimateRig rig = new EstimateRig(TABLE);
        private final TrafficMeter meter = new TrafficMeter(Duration.ZERO);
        private final LongUnaryOperator keyOfWrite;
        private final Plan plan;
        private final StoreId table =
                rig.live().catalog().tables().get("events").store().id();
        private final Set<Long> keys = new HashSet<>();
        private Duration now = Duration.ZERO;
        private Duration span = INTERVAL;
        private long writes;

        Machine(LongUnaryOperator keyOfWrite) {
            this.keyOfWrite = keyOfWrite;
            rigs.add(rig);
            // A table that no view reads is written blindly, so its writes are not merged.
            String reader = "CREATE MATERIALIZED VIEW total AS SELECT sum(size) FROM events;";
            rig.migrate(rig.plan(TABLE + reader));
            rig.load("events", ROWS, id -> new Object[] {id, id % 50, 0L});
            LongStream.range(0, ROWS).forEach(keys::add);
            plan = rig.plan(TABLE + reader + VIEW);
            for (int epoch = 0; epoch < 10; epoch++) {
                long sent = writes;
                long before = rig.engine().written(table);
                Duration took = timeOf(epoch(rig.live().dataflow(), INGEST, BuildOrder.NONE));
                meter.committed(now, new CommitPoint(writes));
                meter.countEpoch(
                        now,
                        took,
                        writes - sent,
                        List.of(Map.of(table, rig.engine().written(table) - before)));
            }
        }

        Forecast forecast(Budget budget) {
            return rig.forecast(plan, meter.traffic(now), budget);
        }

        List<Judge.Objection> objections(Budget budget) {
            return Judge.objections(forecast(budget), budget, Long.MAX_VALUE);
        }

        /** Runs the migration to its end, checks the view, and says how long it took. */
        Duration migrate(Budget budget, int ingest) {
            Duration start = now;
            var pacings = Map.of(0, forecast(budget).pacing());
            Duration orderedAt = now;
            boolean filled = false;
            while (!filled) {
                assertThat(now.minus(start)).isLessThan(PATIENCE);
                rig.engine().finishComputing();
                var order = new BuildOrder(
                        rig.engine().status(),
                        ScanOrders.withRowsFor(now.minus(orderedAt), pacings, 1_000),
                        true,
                        Set.of());
                orderedAt = now;
                filled = epoch(plan.transition(), ingest, order).filled();
            }
            long counted = rig
                    .engine()
                    .read(plan.next().catalog().relations().get("v").flows().getFirst())
                    .stream()
                    .mapToLong(row -> (Long) row[1])
                    .sum();
            assertThat(counted).isEqualTo(keys.size());
            return now.minus(start);
        }

        /** Takes the writes that came during the epoch before. */
        private EpochOutcome epoch(Dataflow dataflow, int ingest, BuildOrder fills) {
            var changes = new ArrayList<RowChange>();
            for (long left = ingest * span.toMillis() / 1000; left > 0; left--) {
                long key = keyOfWrite.applyAsLong(writes++);
                keys.add(key);
                changes.add(rig.upsert("events", key, writes % 47, writes));
            }
            EpochOutcome outcome = rig.engine().epoch(dataflow, changes, fills);
            span = Collections.max(List.of(INTERVAL, timeOf(outcome)));
            now = now.plus(span);
            return outcome;
        }

        private static Duration timeOf(EpochOutcome outcome) {
            long rows = outcome.rowsChanged()
                    + outcome.rowsScannedByFill().values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
            return Duration.ofMillis((long) (1000 * rows / MACHINE_ROWS_PER_SECOND));
        }
    }
}
