package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.planner.PlannerRig.Write;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plans that need more than a scenario's few rows, or that change tables or meet failing rows. */
class MigrationTest {
    private final RandomWrites writes = new RandomWrites(800);
    private Connection postgres;
    private PlannerRig rig;

    @BeforeEach
    void createTables() throws SQLException, IOException {
        postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, Files.readString(Scenario.TABLES));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
        postgres.close();
    }

    @Test
    void extremesOfLargeGroupsAreRolledUpWithoutTheTable() throws SQLException, IOException {
        start("v AS SELECT status, channel, MIN(amount * id) AS least, MAX(id) AS last FROM orders GROUP BY 1, 2");
        Plan plan = begin("v AS SELECT status, MIN(amount * id) AS least, MAX(id) AS last FROM orders GROUP BY 1");
        assertThat(plan.tables().getFirst().readsFrom()).containsExactly("v");

        int epochs = 1;
        while (!rig.epoch(writes.next(rig.live().catalog(), 10), 7).filled()) {
            epochs++;
        }
        rig.swap(plan);

        assertThat(epochs).isGreaterThan(10);
        for (int last = 750; last > 0; last -= 50) {
            rig.epoch(
                    List.of(new Write(
                            "orders",
                            "DELETE FROM orders WHERE id > %d OR amount * id < %d".formatted(last, 800 - last))),
                    0);
            rig.verify("after deletes down to " + last);
        }
    }

    @Test
    void aTableGainsLosesAndWidensColumnsWithoutTouchingARow() throws SQLException, IOException {
        String view =
                "v AS SELECT region, MAX(size) AS most, COUNT(*) AS n FROM shops GROUP BY region; w AS SELECT * FROM shops;";
        start(view);
        Plan plan = begin(
                view
                        + "CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, size BIGINT NOT NULL, floor INT NOT NULL DEFAULT 2, city2 TEXT)");
        assertThat(plan.tables()).extracting(TableChange::changeClass).containsOnly(ChangeClass.METADATA);

        rig.swap(plan);
        Postgres.execute(
                postgres,
                "ALTER TABLE shops DROP city, ALTER size TYPE BIGINT, ADD floor INT NOT NULL DEFAULT 2, ADD city2 TEXT");
        rig.epoch(List.of(new Write("shops", "UPDATE shops SET size = 9000000000, floor = 3 WHERE id % 50 = 0")), 0);
        rig.verify("after the swap");
        rig.epoch(writes.deletes(rig.live().catalog()), 0);
        rig.verify("after deletes");
    }

    @Test
    void whatWasProvenFromNotNullIsProvenAgainWhenItGoes() throws SQLException, IOException {
        String view = "v AS SELECT region, COUNT(size) AS sized, SUM(size) AS total FROM shops GROUP BY region;";
        start(view);
        Plan plan =
                begin(view + "CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, city TEXT, size INT)");
        rig.fill();
        rig.swap(plan);
        Postgres.execute(postgres, "ALTER TABLE shops ALTER size DROP NOT NULL");
        rig.epoch(List.of(new Write("shops", "UPDATE shops SET size = NULL WHERE region = 'a' OR id % 3 = 0")), 0);
        rig.verify("with NULLs");
    }

    @Test
    void aRankingWithAnUnreadColumnIsNotKeptOnceItsJoinMayMeetNulls() throws SQLException, IOException {
        String view = "v AS SELECT %s RANK() OVER (ORDER BY b.region) AS place"
                + " FROM shops a LEFT JOIN shops b ON b.size = a.size AND b.region = a.region;";
        start(view.formatted("a.city,"));
        Plan plan = begin(view.formatted("")
                + "CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, city TEXT, size INT)");
        rig.fill();
        rig.swap(plan);
        Postgres.execute(postgres, "ALTER TABLE shops ALTER size DROP NOT NULL");
        rig.epoch(List.of(new Write("shops", "UPDATE shops SET size = NULL WHERE id < 20")), 0);
        rig.verify("with NULLs");
    }

    @Test
    void groupsBySumsAreNotKeptWhenTheSumsBecomeNumeric() throws SQLException, IOException {
        String views = "v AS SELECT region, SUM(size) AS total FROM shops GROUP BY region;"
                + "w AS SELECT total, COUNT(*) AS n FROM v GROUP BY total;";
        start(views);
        Plan plan = begin(views
                + "CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, city TEXT, size BIGINT NOT NULL)");
        rig.fill();
        rig.swap(plan);
        Postgres.execute(postgres, "ALTER TABLE shops ALTER size TYPE BIGINT");
        rig.epoch(writes.deletes(rig.live().catalog()), 0);
        rig.verify("after deletes");
    }

    @Test
    void aFailingRowIsPutDownToItsViewEvenIfNoReaderUsesTheColumn() throws SQLException, IOException {
        start("");
        Plan plan = begin("v AS SELECT id, 10 / (size - 3) AS rate FROM shops; w AS SELECT id FROM v");
        EpochOutcome outcome = rig.fill();

        assertThat(outcome.failures())
                .extracting(RowFailure::check)
                .containsExactlyElementsOf(plan.work().get("v").checks());
        rig.swap(plan);
        assertThatThrownBy(() -> rig.read("w"))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("division by zero");
        rig.epoch(List.of(new Write("shops", "DELETE FROM shops WHERE size = 3")), 0);
        rig.verify("once the rows are mended");
    }

    @Test
    void rowsThatAFilterKeepsFromAnExpressionDoNotFail() throws SQLException, IOException {
        start("""
                outside AS SELECT rate FROM (SELECT size, 10 / (size - 3) AS rate FROM shops) s WHERE size <> 3;
                beside AS SELECT id FROM shops WHERE size <> 3 AND 10 / (size - 3) > 2;
                filtered AS SELECT SUM(10 / (size - 3)) FILTER (WHERE size <> 3) AS total FROM shops""");
        rig.verify("at the start");
    }

    @Test
    void aChainTooLargeToWriteOutIsStoredOnTheWay() throws SQLException, IOException {
        var views = new StringBuilder("v0 AS SELECT id, amount AS x FROM refunds WHERE id < 30;");
        for (int i = 1; i <= 30; i++) {
            views.append("v%d AS SELECT a.id, CASE WHEN a.x > b.x THEN a.x ELSE b.x + 1 END AS x".formatted(i));
            views.append(" FROM v%1$d a LEFT JOIN v%1$d b ON b.id = a.id %% 7;".formatted(i - 1));
        }
        start(views.toString());
        rig.verify("at the start");
    }

    @Test
    void freeingARetainedAggregateMovesNoColumnThatIsRead() throws SQLException, IOException {
        start("v AS SELECT shop, SUM(quantity) AS units, MAX(amount) AS most FROM orders GROUP BY 1;");

        String edited = "v AS SELECT shop, MAX(amount) AS most FROM orders GROUP BY 1;";
        rig.swap(rig.begin(Scenario.graph(edited), PlannerRig.RETAINING));
        rig.release();
        rig.epoch(List.of(), 0);

        rig.verify("after the release");
    }

    @Test
    void groupsThatWereRetainedAndThenFreedAreBuiltAgain() throws SQLException, IOException {
        String view = "v AS SELECT shop, COUNT(*) AS n FROM orders GROUP BY 1;";
        start(view);
        rig.swap(rig.begin(Scenario.graph(""), PlannerRig.RETAINING));
        rig.release();
        rig.epoch(List.of(), 0);

        Plan again = begin(view);
        rig.fill();
        rig.swap(again);

        rig.verify("after it is built again");
    }

    private void start(String statements) throws SQLException, IOException {
        rig = new PlannerRig(postgres, Scenario.graph(statements));
        rig.epoch(writes.next(rig.live().catalog(), 1000), 0);
    }

    private Plan begin(String statements) throws IOException {
        return rig.begin(Scenario.graph(statements), PlannerRig.USUAL);
    }
}
