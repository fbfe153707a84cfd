package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each golden plan's hidden state misses writes, while it is built, once it is, and while it catches up. It must then equal PostgreSQL. */
class FallingBehindTest {
    private static Connection postgres;

    @BeforeAll
    static void connect() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void eachWriteCountsOnceThroughFailovers(Scenario scenario) throws SQLException, IOException {
        migrate(scenario, PlannerRig.USUAL, true);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void andInAFullRefresh(Scenario scenario) throws SQLException, IOException {
        migrate(scenario, PlannerRig.FULL_REFRESH, false);
    }

    private static void migrate(Scenario scenario, PlanOptions options, boolean failsOver)
            throws SQLException, IOException {
        Postgres.execute(
                postgres, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + Files.readString(Scenario.TABLES));
        var writes = new RandomWrites(40);
        var random = new Random(scenario.toString().hashCode());
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            if (failsOver) {
                rig.failOverBetweenRanges();
            }
            Plan plan = rig.begin(scenario.edits().getFirst().graph(), options);
            for (int round = 0; round < 2; round++) {
                for (int epoch = 0; epoch < 12; epoch++) {
                    var some = writes.next(rig.live().catalog(), 1 + random.nextInt(2));
                    long rows = 10L * random.nextInt(4);
                    var _ = random.nextInt(3) == 0 ? rig.missedEpoch(some, rows) : rig.epoch(some, rows);
                }
                rig.verify("during the transition");
                rig.fill();
            }
            rig.missedEpoch(writes.deletes(rig.live().catalog()), 0);
            assertThat(rig.fill().rowsScannedByFill()).as("what is built again").isEmpty();
            rig.swap(plan);
            rig.epoch(writes.next(rig.live().catalog(), 4), 0);
            rig.verify("after the swap");
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after deletes");
        }
    }
}
