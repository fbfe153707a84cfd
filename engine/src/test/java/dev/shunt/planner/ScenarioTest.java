package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Carries out each golden plan under writes, and compares with PostgreSQL. */
class ScenarioTest {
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
    void everyReadEqualsPostgres(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            for (Scenario.Edit edit : scenario.edits()) {
                rig.epoch(writes.next(rig.live().catalog(), 60), 0);
                rig.verify("before the edit");
                Plan plan = rig.begin(edit.graph(), PlannerRig.USUAL);
                if (plan.tables().stream().allMatch(table -> table.changeClass() == ChangeClass.METADATA)) {
                    assertNoRowIsTouched(rig.epoch(List.of(), 100));
                    rig.swap(plan);
                    assertNoRowIsTouched(rig.epoch(List.of(), 100));
                } else {
                    fillUnderWrites(rig, writes);
                    rig.swap(plan);
                }
                rig.epoch(writes.next(rig.live().catalog(), 4), 0);
                rig.verify("after the swap");
                rig.epoch(writes.deletes(rig.live().catalog()), 0);
                rig.verify("after deletes");
            }
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void aRetainedVersionIsGoneBackToWithoutWork(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            Plan there = rig.begin(scenario.edits().getFirst().graph(), PlannerRig.RETAINING);
            rig.fill();
            rig.swap(there);
            rig.epoch(writes.next(rig.live().catalog(), 15), 0);

            Plan back = rig.begin(scenario.live(), PlannerRig.RETAINING);
            assertThat(back.tables()).extracting(TableChange::changeClass).containsOnly(ChangeClass.METADATA);
            rig.swap(back);
            assertNoRowIsTouched(rig.epoch(List.of(), 100));
            rig.release();
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after going back, and deletes");
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void backfillsThatKeepResumingCountEachWriteOnce(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        try (var rig = new PlannerRig(postgres, scenario.live(), scenario.planner())) {
            rig.epoch(writes.next(rig.live().catalog(), 60), 0);
            rig.failOverBetweenRanges();
            Plan plan = rig.begin(scenario.edits().getFirst().graph(), PlannerRig.USUAL);
            for (int epoch = 0; epoch < 12; epoch++) {
                rig.epoch(writes.next(rig.live().catalog(), 2), epoch % 4);
            }
            rig.fill();
            rig.swap(plan);
            rig.epoch(writes.deletes(rig.live().catalog()), 0);
            rig.verify("after the swap, and deletes");
        }
    }

    private static void createTables() throws SQLException, IOException {
        Postgres.execute(
                postgres, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + Files.readString(Scenario.TABLES));
    }

    private static void fillUnderWrites(PlannerRig rig, RandomWrites writes) throws SQLException {
        for (int epoch = 0; epoch < 4; epoch++) {
            rig.epoch(writes.next(rig.live().catalog(), 4), 2);
        }
        rig.verify("during the transition");
        rig.fill();
    }

    private static void assertNoRowIsTouched(EpochOutcome outcome) {
        assertThat(outcome.rowsScannedByFill()).isEmpty();
        assertThat(outcome.rowsWrittenByStore().values()).allMatch(rows -> rows == 0);
    }
}
