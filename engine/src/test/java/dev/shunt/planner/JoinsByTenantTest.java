package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All rows have one firm, which is a part of each join's key. Nothing may be joined on that alone. */
class JoinsByTenantTest {
    private static final int ROWS = 300;

    private static final String TABLES = """
CREATE TABLE parcels (id INT PRIMARY KEY, firm INT, route INT, code TEXT);
CREATE TABLE routes (id INT PRIMARY KEY, firm INT, depot INT, code TEXT);
CREATE TABLE scans (id INT PRIMARY KEY, firm INT, route INT, code TEXT);
CREATE TABLE stops (firm INT, route INT, depot INT, PRIMARY KEY (firm, route, depot));
CREATE TABLE closures (firm INT, depot INT, PRIMARY KEY (firm, depot));
""";

    /** Each neighbour gives a part of the key of stops. The firm also joins the two with each other. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN routes r ON r.firm = s.firm AND r.depot = s.depot",
                "JOIN routes r ON r.firm = s.firm AND r.code::int = s.depot",
                "JOIN LATERAL (SELECT id FROM routes WHERE firm = s.firm AND depot = s.depot ORDER BY id LIMIT 1) r ON true"
            })
    void aJoinThroughALinkTableIsNoProduct(String join) throws SQLException {
        assertNoProduct(
                "SELECT p.id, r.id AS route FROM parcels p JOIN stops s ON s.firm = p.firm AND s.route = p.route "
                        + join);
    }

    /** Then each neighbour's part is itself only a part of another join's key. */
    @ParameterizedTest
    @ValueSource(strings = {"JOIN", "LEFT JOIN"})
    void norIsItIfTheLinkIsAlsoJoinedOnItsWholeKey(String join) throws SQLException {
        assertNoProduct("""
SELECT p.id, r.id AS route, t.depot FROM stops s JOIN parcels p ON s.firm = p.firm AND s.route = p.route
JOIN routes r ON r.firm = s.firm AND r.depot = s.depot
%s stops t ON t.firm = s.firm AND t.route = s.depot AND t.depot = s.route
""".formatted(join));
    }

    @Test
    @ExpectedToFail(
            value = "In a ring of joins on no keys, nothing tells which of them is on the tenant",
            withExceptions = AssertionError.class)
    void norIsARingOfJoinsOnNoKeys() throws SQLException {
        for (String ring : List.of(
                "r.depot = p.route JOIN scans q ON q.code = r.code AND q.firm = p.firm",
                "r.firm = p.firm JOIN scans q ON q.code = r.code AND q.route = p.route",
                "r.depot = p.route JOIN scans q ON q.firm = r.firm AND q.code = p.code")) {
            assertNoProduct("SELECT p.id, q.id AS other FROM parcels p JOIN routes r ON " + ring);
        }
    }

    /** The firm has no closure yet, and is all that is known of a closure's key before the subquery. */
    @ParameterizedTest
    @ValueSource(strings = {"depot = p.code::int", "depot = p.code::int AND id >= p.route"})
    void theFirstRowOfAFirmDoesNotSendAllItsOthersThroughASubquery(String correlation) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, closedDepots(correlation))) {
            assertThat(rig.rowsTouchedBy("INSERT INTO closures VALUES (1, 7)")).isLessThan(ROWS);
            rig.verify("after the write");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"depot = p.code::int", "depot = p.code::int AND id >= p.route"})
    void yetABadKeyOfAFirmThatHasNoSuchRowFailsNothing(String correlation) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, closedDepots(correlation))) {
            rig.mirror("INSERT INTO closures VALUES (1, 7); INSERT INTO parcels VALUES (0, 2, 0, 'none')");
            Postgres.execute(postgres, "DELETE FROM parcels WHERE id = 0");

            rig.verify("with a bad key");
        }
    }

    private static String closedDepots(String correlation) {
        return """
SELECT p.id FROM parcels p JOIN LATERAL (SELECT depot FROM routes WHERE %s ORDER BY id DESC LIMIT 1) s ON true
JOIN closures c ON c.firm = p.firm AND c.depot = s.depot
""".formatted(correlation);
    }

    private static void assertNoProduct(String query) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, query)) {
            assertThat(rig.rowsTouched()).isLessThan(ROWS * ROWS / 4);
            rig.verify("after the load");
        }
    }

    private static PlannerRig loaded(Connection postgres, String query) throws SQLException {
        Postgres.execute(postgres, TABLES);
        var graph = List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query));
        var rig = new PlannerRig(postgres, graph);
        rig.mirror("""
INSERT INTO parcels SELECT n, 1, n, n FROM generate_series(1, %1$d) n;
INSERT INTO routes SELECT n, 1, n, n FROM generate_series(1, %1$d) n;
INSERT INTO scans SELECT * FROM parcels;
INSERT INTO stops SELECT 1, n, n FROM generate_series(1, %1$d) n
""".formatted(ROWS));
        return rig;
    }
}
