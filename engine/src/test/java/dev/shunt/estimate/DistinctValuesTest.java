package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.planner.Plan;
import org.junit.jupiter.api.Test;

class DistinctValuesTest {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, g INT);";

    @Test
    void groupsByAColumnOfATableThatIsNewAreEstimated() {
        var rig = new EstimateRig(TABLE);
        rig.load("t", 20_000, id -> new Object[] {id, 1L});
        Plan plan = rig.plan(TABLE + """
                CREATE TABLE n (id INT PRIMARY KEY, g INT);
                CREATE VIEW j AS SELECT n.g, count(*) FROM t JOIN n ON n.id = t.id GROUP BY 1;
                """);

        assertThat(EstimateRig.enlarged(rig.engine(), rig.live(), plan, 100).rowsRead())
                .isGreaterThan(1_000_000);
    }
}
