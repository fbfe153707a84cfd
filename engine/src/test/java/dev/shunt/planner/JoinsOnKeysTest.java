package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However a join on keys is worded, the work for it grows with the tables, and not with their product. */
class JoinsOnKeysTest {
    private static final int ROWS = 300;

    private static final String TABLES = """
CREATE TABLE parcels (id INT PRIMARY KEY, route INT, code TEXT, tags TEXT[], firm INT);
CREATE TABLE routes (id INT PRIMARY KEY, depot INT, code TEXT, firm INT);
CREATE TABLE depots (id INT PRIMARY KEY, name TEXT, firm INT);
CREATE TABLE bays (firm INT, id INT, name TEXT, PRIMARY KEY (firm, id));
CREATE TABLE scans (id INT PRIMARY KEY, firm INT, at TIMESTAMPTZ);
""";

    static final List<String> QUERIES = List.of(
            "SELECT p.id, d.name FROM parcels p LEFT JOIN routes r ON r.id = p.route JOIN depots d ON d.id = r.depot",
            "SELECT d.name, count(*) FROM parcels p LEFT JOIN routes r ON r.id = p.route JOIN depots d ON d.id = coalesce(r.depot, 1) GROUP BY 1",
            "SELECT p.id, d.name FROM (SELECT id, (SELECT depot FROM routes r WHERE r.id = route) AS depot FROM parcels) p JOIN depots d ON d.id = p.depot",
            "SELECT p.id, d.name FROM (SELECT id, max(id) OVER (PARTITION BY route) AS last FROM parcels) p JOIN depots d ON d.id = p.last",
            "SELECT p.id FROM parcels p JOIN routes r ON r.id = p.code::int",
            "SELECT p.id, r.depot FROM parcels p LEFT JOIN routes r ON r.id = p.code::int",
            "SELECT p.id, d.name FROM parcels p JOIN routes r ON r.id = p.code::int JOIN depots d ON d.id = r.code::int",
            "SELECT p.id, d.name FROM parcels p, depots d, routes r WHERE d.id = r.depot + 1 AND r.id + 1 = p.route + 1 AND p.id / r.id > 0",
            "SELECT p.id, d.name FROM parcels p JOIN routes r ON r.id = p.code::int JOIN depots d ON d.id = r.code::int WHERE p.code::int + d.id > extract(year FROM now()) - 3000",
            "SELECT p.id, d.name FROM parcels p JOIN routes r ON r.firm = p.firm AND r.id = p.code::int JOIN depots d ON d.firm = r.firm AND d.id = r.code::int",
            "SELECT p.id, d.name FROM parcels p JOIN routes r ON r.firm = p.firm AND r.id = p.route JOIN depots d ON d.firm = r.firm AND d.name::int = r.code::int",
            "SELECT p.id, d.name FROM parcels p JOIN routes r ON r.firm = p.firm AND r.id = p.route + 0 JOIN depots d ON d.firm = p.firm AND d.id = p.code::int WHERE d.firm > 0",
            "SELECT p.id, n FROM parcels p, routes r, LATERAL (SELECT count(*) AS n FROM depots d WHERE d.id = r.depot + p.id) s WHERE r.id = p.route",
            "SELECT p.id, n FROM parcels p, routes r, LATERAL (SELECT count(*) AS n FROM depots d WHERE d.id = r.depot AND d.name = p.code) s WHERE r.id = p.route",
            "SELECT p.id, name FROM parcels p, routes r, LATERAL (SELECT name FROM depots d WHERE d.id = r.depot ORDER BY name LIMIT 1) s WHERE r.id = p.route",
            "SELECT p.id, d.name FROM parcels p CROSS JOIN routes r LEFT JOIN depots d ON d.id = r.code::int WHERE r.id = p.code::int",
            "SELECT p.id FROM parcels p, routes r WHERE r.id = p.code::int AND EXISTS (SELECT 1 FROM depots d WHERE d.id = r.code::int)",
            "SELECT p.id FROM parcels p, routes r WHERE r.id = (SELECT d.id FROM depots d WHERE d.name = p.code)",
            "SELECT p.id FROM parcels p, routes r WHERE (SELECT sum(d.name::int) FROM depots d WHERE d.id = r.depot) > 0 AND r.id = (SELECT max(id) FROM depots d WHERE d.id = p.route)",
            "SELECT p.id, n FROM parcels p, routes r, LATERAL (SELECT sum(name::int) AS n FROM depots d WHERE d.id = r.depot) s, depots e WHERE e.id = p.route AND e.id = r.id",
            "SELECT (SELECT (SELECT sum(name::int) FROM depots WHERE id = p.id) FROM routes r WHERE r.id = p.route) FROM parcels p",
            "SELECT (SELECT (SELECT count(*) FROM depots d JOIN routes s ON s.id = d.name::int WHERE d.id = r.depot) FROM routes r WHERE r.id = p.route) FROM parcels p",
            "SELECT p.id, d.name FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE depot = p.code::int ORDER BY id DESC LIMIT 1) s ON true JOIN routes x ON x.id = s.depot JOIN bays d ON d.firm = p.firm AND d.id = x.depot",
            "SELECT p.id FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE depot = p.code::int ORDER BY id DESC LIMIT 1) s ON true JOIN bays d ON d.firm = p.firm AND d.id = s.depot WHERE NOT EXISTS (SELECT 1 FROM routes x WHERE x.id = p.id AND x.depot > d.id)",
            "SELECT p.id FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE depot = p.code::int ORDER BY id DESC LIMIT 1) s ON true JOIN bays d ON d.firm = p.firm AND d.id IS NOT DISTINCT FROM s.depot WHERE NOT EXISTS (SELECT 1 FROM routes x WHERE x.id = p.id AND x.depot > d.id)",
            "SELECT p.id FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE depot = p.code::int ORDER BY id DESC LIMIT 1) s ON true JOIN bays d ON d.firm = p.firm AND d.id BETWEEN s.depot AND s.depot + 1 WHERE NOT EXISTS (SELECT 1 FROM routes x WHERE x.id = p.id AND x.depot > d.id)",
            "SELECT p.id, r.depot, tag FROM parcels p, routes r, unnest(p.tags) tag WHERE r.id = p.route",
            "SELECT p.id, r.depot, tag FROM parcels p, routes r, unnest(p.tags) tag, depots d WHERE r.id = p.code::int AND d.id = r.depot");

    @Test
    void norWhereTheTimeTestsALeftJoin() throws SQLException {
        noProductIsStoredOrWorkedThrough(
                "SELECT p.id, d.name FROM parcels p LEFT JOIN routes r ON r.id = p.route JOIN depots d ON d.id = coalesce(r.depot, 1) WHERE coalesce(extract(epoch FROM now()) - r.firm > 0, true)");
    }

    @Test
    void norWhereAPartOfTheKeyComesFromALateralSubquery() throws SQLException {
        noProductIsStoredOrWorkedThrough(
                "SELECT p.id, d.name FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE id = p.code::int ORDER BY depot LIMIT 1) s ON true JOIN routes x ON x.id = s.depot JOIN bays d ON d.firm = p.firm AND d.id = x.depot");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN LATERAL (SELECT depot FROM routes WHERE id = p.code::int ORDER BY depot LIMIT 1) s ON true",
                "JOIN LATERAL (SELECT depot FROM routes WHERE depot = p.route ORDER BY id LIMIT 2) s ON true",
                "JOIN routes s ON s.depot = p.code::int"
            })
    void norWhereItComesFromAnInnerJoin(String join) throws SQLException {
        noProductIsStoredOrWorkedThrough(
                "SELECT p.id, d.name FROM parcels p " + join + " JOIN bays d ON d.firm = p.firm AND d.id = s.depot");
    }

    /** All rows have one firm, so a write that met its partners would read a whole table. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "p.route + r.depot",
                "abs(p.code::int - r.code::int)",
                "p.route * 2 / (r.depot + 1)",
                "(p.code || r.code)::int"
            })
    void norForTheOrderOfAJoinThatIsComputedOnRead(String key) throws SQLException {
        String query = "SELECT p.id, r.depot FROM parcels p JOIN routes r USING (firm) ";
        for (String write : List.of("parcels VALUES (0, 0, '0', '{a}', 1)", "routes VALUES (0, 0, '0', 1)")) {
            assertThat(touchedBy(write, query + "ORDER BY " + key) - touchedBy(write, query))
                    .isLessThan(ROWS / 4);
        }
    }

    @Test
    void norIfTheTimePicksTheRowsOfOneSide() throws SQLException {
        String query = "SELECT s.id, r.depot FROM scans s JOIN routes r USING (firm) WHERE s.at < now() ";
        String write = "routes VALUES (0, 0, '0', 1)";

        assertThat(touchedBy(write, query + "ORDER BY s.id + r.depot") - touchedBy(write, query))
                .isLessThan(ROWS / 4);
    }

    @Test
    void norBesideAViewThatJoinsTwoOfTheTablesOnAFormula() throws SQLException {
        noProductIsStoredOrWorkedThrough("""
SELECT p.id FROM parcels p JOIN routes r ON r.id = p.id + 6;
CREATE MATERIALIZED VIEW w AS SELECT p.id, d.name
FROM parcels p LEFT JOIN LATERAL (SELECT depot FROM routes WHERE id = p.code::int ORDER BY depot LIMIT 1) s ON true
JOIN routes x ON x.id = s.depot JOIN bays d ON d.firm = p.firm AND d.id = x.depot
""");
    }

    private static long touchedBy(String insert, String query) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, query)) {
            rig.mirror("INSERT INTO scans SELECT id, firm, '2001-01-01' FROM parcels");
            long before = rig.rowsTouched();
            rig.mirror("INSERT INTO " + insert);
            return rig.rowsTouched() - before;
        }
    }

    @Test
    void anOrderThatDecidesNoRowHasNoJoinWorkedThrough() {
        assertThat(joinsWorkedThrough("ORDER BY p.route, (p.code || r.code)::int"))
                .isZero();
    }

    private static long joinsWorkedThrough(String order) {
        String view = "CREATE MATERIALIZED VIEW v AS SELECT p.id, r.depot FROM parcels p JOIN routes r USING (firm) ";
        var graph = List.of(new SourceFile("graph.sql", TABLES + view + order));
        return new Planner()
                .plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1).next().dataflow().stores().stream()
                        .flatMap(store -> store instanceof Store.Derived derived ? derived.inputs().stream() : null)
                        .filter(input -> input.flow().source() instanceof Source.Joined)
                        .count();
    }

    @Test
    void rowsWhoseKeyIsNullAreGatheredOnNoShard() throws SQLException {
        for (String join : List.of(
                "parcels p LEFT JOIN routes r ON r.id = p.route",
                "parcels p JOIN routes r ON r.depot = p.route",
                "routes r LEFT JOIN parcels p ON r.id = p.route")) {
            try (Connection postgres = Postgres.shared().freshDatabase();
                    PlannerRig rig = loaded(postgres, "SELECT p.id, r.depot FROM " + join)) {
                long before = rig.derivedRows();

                rig.mirror("INSERT INTO parcels SELECT -n, NULL, n, '{a}', 1 FROM generate_series(1, 50) n");

                assertThat(rig.derivedRows()).as(join).isPositive().isEqualTo(before);
                rig.verify("with NULL keys");
            }
        }
    }

    /** The rows are more than the buckets pass on, and the first 150 all lie in one bucket. */
    @Test
    void norAreAllRowsForTheFirstFewOfThem() throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, "SELECT id FROM parcels ORDER BY route, id LIMIT 100")) {
            rig.mirror(
                    "INSERT INTO parcels SELECT n, CASE n % 127 WHEN 0 THEN -n ELSE n END FROM generate_series(1000, 20100) n");
            rig.verify("after the load");
            rig.mirror("DELETE FROM parcels WHERE id % 254 = 0");
            rig.verify("after deletes");

            assertThat(rig.live().dataflow().stores())
                    .filteredOn(Store.Ranking.class::isInstance)
                    .extracting(Store::partitionWidth)
                    .containsExactly(1, 0);
        }
    }

    /** The pairs would be counted in memory, which touches no entry. */
    @Test
    void norForTheValuesThatASubqueryIsAskedFor() {
        String query =
                "SELECT p.id FROM parcels p, routes r WHERE r.id = (SELECT max(name::int) FROM depots WHERE id = p.route)";
        var graph = List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query));

        Plan plan = new Planner().plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1);

        assertThat(plan.next().dataflow().stores())
                .flatMap(store -> store instanceof Store.Derived derived ? derived.inputs() : List.of())
                .noneMatch(input -> input.flow().source() instanceof Source.Joined join && join.keyWidth() == 0);
    }

    /** The inequality leaves half of all pairs. The key of the parcels comes from the last table. */
    @Test
    void norForTheGuardOfALateralSubqueryAfterAComma() throws SQLException {
        oneWriteReadsNoWholeTable("""
SELECT r.id, n FROM parcels p, routes r, LATERAL (SELECT name::int AS n FROM depots WHERE id = r.depot ORDER BY 1 LIMIT 1) s, routes x
WHERE p.firm = r.firm AND p.route <= r.depot AND x.id = r.depot AND x.depot = p.id
""");
    }

    /** A view's last join is made when it is read, and its reader may bring the key. */
    @Test
    void norForTheGuardOfASubqueryBesideAJoinByAnInequality() throws SQLException {
        oneWriteReadsNoWholeTable("""
SELECT p.id, r.depot, (SELECT sum(name::int) FROM depots) AS total FROM parcels p, routes r WHERE p.id >= r.id;
CREATE MATERIALIZED VIEW below AS SELECT * FROM v WHERE id = depot
""");
    }

    /** The write is to one side of a join that is made on read, or changes a subquery's count of rows and no error. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT p.id, (SELECT sum(name::int) FROM depots) FROM routes r, parcels p WHERE r.id >= p.id",
                "SELECT r.id, (SELECT sum(name::int) FROM depots) FROM routes r, parcels p WHERE r.id <= p.id",
                "SELECT (SELECT max(name::int) FROM depots WHERE id = r.depot) FROM parcels p, routes r WHERE p.id < r.id",
                "SELECT p.id FROM parcels p, routes r WHERE p.id < r.id AND (SELECT max(name::int) FROM depots WHERE id = p.route) IS NULL",
                "SELECT id FROM parcels p WHERE EXISTS (SELECT 1 FROM (SELECT depot, max(code::int) AS n FROM routes GROUP BY depot) g WHERE n > p.id)",
                "SELECT sum(n) FROM (SELECT (SELECT count(code::int) FROM parcels WHERE id = r.depot + 1) AS n FROM routes r) q",
                "SELECT sum(n) FROM (SELECT (SELECT count(*) FROM parcels WHERE id = r.code::int) AS n FROM routes r) q",
                "SELECT sum(n) FROM (SELECT (SELECT count(*) FROM parcels WHERE firm = r.firm AND id = r.code::int) AS n FROM routes r) q"
            })
    void norForTheErrorThatASubqueryCarries(String query) throws SQLException {
        oneWriteReadsNoWholeTable(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT sum(route) FROM parcels WHERE code::int = r.id)",
                "(SELECT sum(route) FROM parcels WHERE firm = r.firm AND code::int = r.id)",
                "(SELECT sum(n) FROM (SELECT route, max(code::int) AS n FROM parcels GROUP BY route) g WHERE n = r.id)"
            })
    void oneBadRowOfASubqueryDoesNotReachAllOuterRows(String subquery) throws SQLException {
        String query = "SELECT sum(n) FROM (SELECT depot, %s AS n FROM routes r) q JOIN depots d ON d.id = q.depot";
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, query.formatted(subquery))) {
            assertThat(rig.rowsTouchedBy("INSERT INTO parcels VALUES (0, 0, 'none', '{a}', 1)"))
                    .isLessThan(ROWS / 4);
            rig.verify("after the write");
        }
    }

    @Test
    @ExpectedToFail(
            value = "A carried error reaches every outer row that uses it",
            withExceptions = AssertionError.class)
    void oneBadRowDoesNotReachAllOuterRowsOfItsTenant() throws SQLException {
        oneBadRowOfASubqueryDoesNotReachAllOuterRows("(SELECT max(code::int) FROM parcels WHERE firm = r.firm)");
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void noProductIsStoredOrWorkedThrough(String query) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, query)) {
            assertThat(rig.rowsTouched()).isLessThan(ROWS * ROWS / 4);
            rig.verify("after the load");
        }
    }

    private static void oneWriteReadsNoWholeTable(String query) throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = loaded(postgres, query)) {
            assertThat(rig.rowsTouchedBy("INSERT INTO parcels VALUES (0, 0, '0', '{a}', 1)"))
                    .isLessThan(ROWS / 4);
            rig.verify("after the write");
        }
    }

    private static PlannerRig loaded(Connection postgres, String query) throws SQLException {
        Postgres.execute(postgres, TABLES);
        var graph = List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query));
        var rig = new PlannerRig(postgres, graph);
        rig.mirror("""
INSERT INTO parcels SELECT n, n, n, '{a}', 1 FROM generate_series(1, %1$d) n;
INSERT INTO routes SELECT n, n, n, 1 FROM generate_series(1, %1$d) n;
INSERT INTO bays SELECT 1, n, n FROM generate_series(1, %1$d) n;
INSERT INTO depots SELECT n, n, 1 FROM generate_series(1, %1$d) n
""".formatted(ROWS));
        return rig;
    }
}
