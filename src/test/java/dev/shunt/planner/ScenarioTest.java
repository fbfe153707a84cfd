package dev.shunt.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.ChangeClass;
import dev.shunt.admin.TableChange;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.planner.wiring.Part;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each rule's golden plans, with those in which it must decline. Every plan is also carried out under writes. To fill
 * in the plan of a new case, leave it empty and run with {@code -Dgolden.write=true}; then review it.
 */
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

    /** Only a golden file notices a plan that is still right, but builds more than it used to. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void planIsAsReviewed(Scenario scenario) throws IOException {
        var planner = new Planner();
        Plan plan = planner.plan(GraphVersion.EMPTY, scenario.live(), PlannerRig.USUAL, 1);
        for (Scenario.Edit edit : scenario.edits()) {
            plan = planner.plan(plan.next(), edit.graph(), PlannerRig.USUAL, plan.nextFreeNumber());
            Dataflow fresh = planner.plan(GraphVersion.EMPTY, edit.graph(), PlannerRig.USUAL, 1)
                    .next()
                    .dataflow();
            String text = explain(plan, fresh);
            if (edit.plan().isEmpty() && Boolean.getBoolean("golden.write")) {
                write(scenario, text);
            } else {
                assertThat(text).isEqualTo(edit.plan());
            }
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("dev.shunt.planner.Scenario#all")
    void everyReadEqualsPostgres(Scenario scenario) throws SQLException, IOException {
        createTables();
        var writes = new RandomWrites(40);
        try (var rig = new PlannerRig(postgres, scenario.live())) {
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
        try (var rig = new PlannerRig(postgres, scenario.live())) {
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

    private static String explain(Plan plan, Dataflow fresh) {
        int leftOver = parts(plan.next().dataflow()) - parts(fresh);
        return plan.tables().stream().map(ScenarioTest::line).collect(joining("\n"))
                + (leftOver == 0 ? "" : "\n%+d stores or accumulators against a fresh start".formatted(leftOver));
    }

    private static String line(TableChange table) {
        return "%s %s: %s%s, as %s"
                .formatted(
                        table.action().name().toLowerCase(Locale.ROOT),
                        table.name(),
                        table.changeClass().name().toLowerCase(Locale.ROOT),
                        table.readsFrom().isEmpty() ? "" : " from " + String.join(" and ", table.readsFrom()),
                        table.reason());
    }

    private static int parts(Dataflow dataflow) {
        return dataflow.stores().stream()
                .mapToInt(store -> Part.of(store).size())
                .sum();
    }

    private static void write(Scenario scenario, String plan) throws IOException {
        String text = Files.readString(scenario.file());
        int start = text.indexOf("== " + scenario.title() + "\n");
        String rest = text.substring(start).replaceFirst("-- plan\n(?=\n|-- edit|$)", "-- plan\n" + plan + "\n");
        Files.writeString(scenario.file(), text.substring(0, start) + rest);
    }
}
