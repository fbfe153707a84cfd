package dev.shunt.planner;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.planner.form.PlanningLimit;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A view fails if its rows depend on a failure, and answers where all of PostgreSQL's plans do. */
class FailingRowsTest {
    private static final String TABLES = """
CREATE TABLE events (id INT PRIMARY KEY, kind TEXT, ref TEXT, due TEXT, opened DATE, payload JSONB);
CREATE TABLE orders (id INT PRIMARY KEY, customer INT, code TEXT);
CREATE TABLE customers (id INT PRIMARY KEY, city TEXT);
CREATE TABLE cities (id INT PRIMARY KEY, name TEXT, region TEXT);
CREATE TABLE nothing (id INT PRIMARY KEY);
""";

    /** No order belongs to the customer whose city has two entries. The time is far from every date but {@code opened}. */
    private static final String ROWS = """
INSERT INTO events VALUES (1, 'cart', '7', '2001-01-01', '2001-01-01', '[1, 2]'), (2, 'ping', 'none', 'unknown', '2001-01-01', '{"a": 1}'),
    (3, 'late', 'none', '2999-01-01', '2001-01-01', '{}');
INSERT INTO orders VALUES (7, 1, '1');
INSERT INTO customers VALUES (1, 'Bern'), (2, 'Buchs');
INSERT INTO cities VALUES (1, 'Bern', 'BE'), (2, 'Buchs', 'SG'), (3, 'Buchs', 'AG');
""";

    private static final String VIEW = "CREATE MATERIALIZED VIEW v AS ";

    private static final String REGION = "(SELECT region FROM cities WHERE name = c.city)";

    private static final String BAD_SUM = "(SELECT sum(ref::int) FROM events)";

    private static final String BADLY_ORDERED = "(SELECT id, kind, opened FROM events ORDER BY ref::int) q";

    private static final String BY_BAD_KEY =
            "LATERAL (SELECT code::int AS n FROM orders WHERE id = e.ref::int ORDER BY 1 LIMIT 1) s";

    /** The subquery of its WHERE comes first, and fails for the customer whom the LATERAL one would drop. */
    private static final String BEFORE_A_LATERAL =
            "(SELECT id, city, n FROM customers c, LATERAL (SELECT code::int AS n FROM orders WHERE id = c.id + 6 ORDER BY 1 LIMIT 1) s WHERE (SELECT sum(ref::int) FROM events WHERE id = c.id) > 0) q";

    static final List<String> ANSWERING = List.of(
            "SELECT * FROM (SELECT kind, max(n) FROM events e, " + BY_BAD_KEY + " GROUP BY kind) q WHERE kind = 'cart'",
            "SELECT * FROM (SELECT kind, n FROM events e LEFT JOIN " + BY_BAD_KEY
                    + " ON true UNION ALL SELECT city, id FROM customers) q WHERE kind = 'cart'",
            "SELECT n FROM customers c, LATERAL (SELECT ref::int AS n FROM events WHERE id = length(city) / 2 / c.id + 3 * c.id - 4 ORDER BY 1 LIMIT 1) s WHERE c.id = 1",
            "SELECT * FROM (SELECT kind, (SELECT count(*) FROM orders o JOIN customers c ON c.id = code::int WHERE o.id = ref::int) FROM events) s WHERE kind = 'cart'",
            "SELECT (SELECT count(*) FROM orders o JOIN customers c ON c.id = code::int WHERE o.id = ref::int AND customer = e.id) FROM events e",
            "SELECT n FROM customers c, events e, LATERAL (SELECT code::int AS n FROM orders WHERE id = ref::int ORDER BY 1 LIMIT 1) s WHERE c.id = e.id AND kind = 'cart'",
            "SELECT n FROM customers c, LATERAL (SELECT sum(ref::int) AS n FROM events WHERE id = c.id) s WHERE 2 / c.id = 2",
            "SELECT n FROM customers c, orders o, LATERAL (SELECT sum(ref::int) AS n FROM events WHERE id = c.id) s WHERE c.id = o.customer",
            "SELECT n FROM cities, customers c, orders o, LATERAL (SELECT ref::int AS n FROM events WHERE id = o.customer ORDER BY 1 LIMIT 1) s WHERE c.id = o.customer AND city = name",
            "SELECT (SELECT count(*) FROM events WHERE id <= o.customer AND ref::int > 0) FROM orders o",
            "SELECT (SELECT count(*) FROM events, jsonb_array_elements(payload) WHERE id BETWEEN customer - 1 AND customer) FROM orders",
            "SELECT id FROM orders o WHERE id NOT IN (SELECT id FROM events WHERE id <= o.customer AND ref::int > 0)",
            "SELECT CASE WHEN id = 1 THEN (SELECT sum(ref::int) FROM events WHERE c.id > 1) END FROM customers c",
            "SELECT n FROM events e, LATERAL (SELECT sum(code::int) AS n FROM orders WHERE kind = 'cart' AND id = e.ref::int) s",
            "SELECT (SELECT count(*) FROM events e, orders p WHERE p.id = e.ref::int AND e.id = o.customer) FROM orders o",
            "SELECT (SELECT max(p.code) FROM events e LEFT JOIN orders p ON p.id = e.ref::int WHERE e.id = o.customer) FROM orders o",
            "SELECT (SELECT count(*) FROM events e JOIN customers c ON c.id = e.id AND e.ref::int > 0 WHERE c.id = o.customer) FROM orders o",
            "SELECT (SELECT count(*) FROM events e, jsonb_array_elements(payload) WHERE e.id = o.customer) FROM orders o",
            "SELECT (SELECT n FROM (SELECT id, sum(ref::int) AS n FROM events GROUP BY id) e WHERE e.id = o.customer) FROM orders o",
            "SELECT (SELECT count(*) FROM events e WHERE e.ref::int = o.id AND e.id = o.customer) FROM orders o",
            "SELECT n FROM orders o, LATERAL (SELECT sum(ref::int) AS n FROM events WHERE id = o.customer) s",
            "SELECT id FROM orders o WHERE customer IN (SELECT id FROM events WHERE id = o.customer AND ref::int > 0)",
            "SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM events WHERE id = o.customer HAVING sum(ref::int) > 0)",
            "SELECT id FROM nothing WHERE id NOT IN (SELECT id FROM events WHERE ref::int > 0)",
            "SELECT CASE WHEN id > 5 THEN id IN (SELECT ref::int FROM events) END FROM customers",
            "SELECT (SELECT (SELECT sum(ref::int) FROM events WHERE id = c.id) FROM orders WHERE customer = c.id) FROM customers c",
            "SELECT (SELECT CASE WHEN id > 9 THEN (SELECT sum(ref::int) FROM events WHERE id = c.id) END FROM orders) FROM customers c",
            "SELECT (SELECT " + BAD_SUM + " FROM orders WHERE id = c.id) FROM customers c",
            "SELECT CASE WHEN extract(epoch FROM opened - now()) > -60 THEN " + BAD_SUM + " END FROM events",
            "SELECT (SELECT sum(ref::int) FROM events WHERE id = e.id) FROM events e WHERE INTERVAL '1 mon' < now() - opened AND id = 1",
            "SELECT id, CASE WHEN id > 5 THEN " + BAD_SUM + " END FROM customers",
            "SELECT COALESCE(id, " + BAD_SUM + "), id > 0 OR " + BAD_SUM + " > 0 AS a, id < 0 AND " + BAD_SUM
                    + " > 0 FROM customers",
            "SELECT max(" + BAD_SUM + ") FILTER (WHERE id > 5) FROM customers",
            "SELECT c.id, " + BAD_SUM + " FROM customers c JOIN orders o ON o.id = c.id",
            "SELECT c.id, " + BAD_SUM + " FROM customers c, nothing",
            "SELECT * FROM (SELECT id, " + BAD_SUM + " FROM customers) c WHERE id > 5",
            "SELECT id, CASE WHEN opened > current_date THEN " + BAD_SUM + " END FROM events",
            "SELECT id, CASE WHEN kind = 'cart' THEN (SELECT customer FROM orders WHERE id = ref::int) END FROM events",
            "SELECT id, CASE WHEN id = 1 THEN (SELECT ref::int FROM events WHERE id = c.id) ELSE 0 END FROM customers c",
            "SELECT CASE WHEN id = 1 THEN (SELECT max(ref::int) FROM events WHERE id <= c.id) END FROM customers c",
            "SELECT id, (SELECT sum(ref::int) FROM events WHERE id = customer) FROM orders",
            "SELECT id, (SELECT count(*) FROM events WHERE id = customer AND ref::int > 0) FROM orders",
            "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.ref::int WHERE opened > current_date",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int WHERE opened > current_date",
            "SELECT e.id FROM orders o, events e WHERE o.id = e.ref::int AND opened > now() - INTERVAL '1 day'",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int WHERE opened - (e.id - 1) * 100000 > current_date - 90000",
            "SELECT id, item FROM events, jsonb_array_elements(payload) item WHERE jsonb_typeof(payload) = 'array'",
            "SELECT id, key FROM events CROSS JOIN LATERAL jsonb_each(payload) WHERE kind = 'ping' AND key = 'a'",
            "SELECT id, item FROM events, jsonb_array_elements(payload) item WHERE 2 / id = 2",
            "SELECT id, item FROM events LEFT JOIN LATERAL jsonb_array_elements(payload) item ON true WHERE kind = 'cart'",
            "SELECT e.id, item FROM events e, jsonb_array_elements(payload) item, orders o WHERE kind = 'cart' AND o.customer = e.id",
            "SELECT id, n FROM events, LATERAL (SELECT count(*) AS n FROM jsonb_array_elements(payload)) s WHERE kind = 'cart'",
            "SELECT id, n, m FROM events LEFT JOIN LATERAL (SELECT count(*) AS n FROM jsonb_array_elements(payload)) s ON true, LATERAL (SELECT max(o.id) AS m FROM orders o WHERE o.id <= ref::int) t WHERE id > 0 AND kind = 'cart'",
            "WITH w AS (SELECT * FROM events) SELECT w.id, x.n FROM w, (SELECT n FROM w, LATERAL (SELECT count(*) AS n FROM orders WHERE id > w.id) s) x WHERE kind = 'cart'",
            "SELECT * FROM (SELECT kind, jsonb_array_elements(payload) FROM events) s WHERE kind = 'cart'",
            "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.ref::int WHERE kind = 'cart'",
            "SELECT e.id, c.city FROM events e JOIN orders o ON o.id = e.ref::int LEFT JOIN customers c ON c.id = o.customer WHERE kind = 'cart'",
            "SELECT * FROM (SELECT kind, ref::int AS n FROM events UNION ALL SELECT code, id FROM orders) s WHERE kind = 'cart'",
            "SELECT * FROM (SELECT kind, sum(ref::int) AS n FROM events GROUP BY kind) s WHERE kind = 'cart'",
            "SELECT * FROM (SELECT kind, rank() OVER (PARTITION BY kind ORDER BY ref::int) AS n FROM events) s WHERE kind = 'cart'",
            "SELECT e.id FROM events e JOIN nothing n ON n.id = e.ref::int",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int AND 2 / e.id = 2",
            "SELECT e.id FROM events e JOIN orders o ON o.customer = length(e.ref) AND o.id = e.ref::int AND length(e.ref) = 1",
            "SELECT count(*) FROM events WHERE CASE WHEN due ~ '^[0-9]{4}-' THEN due::date > current_date - 7 END",
            "SELECT count(*) FROM events WHERE due = 'unknown' OR due::date > current_date",
            "SELECT count(*) FROM events WHERE CASE WHEN due <> 'unknown' THEN due::timestamptz > now() END",
            "SELECT count(due::date > current_date) FILTER (WHERE due <> 'unknown') FROM events",
            "SELECT count(*) FROM (SELECT due, due::date AS day FROM events) e WHERE CASE WHEN due <> 'unknown' THEN day > current_date END",
            "SELECT id, CASE WHEN due <> 'unknown' THEN COALESCE(due::date, current_date) END FROM events",
            "SELECT id, CASE WHEN opened > current_date THEN ref::int END FROM events",
            "SELECT id FROM events WHERE id <> 2 AND due::date < current_date AND abs(ref::int + id) * 2 > id + 1",
            "SELECT id, (SELECT " + REGION + " FROM customers c WHERE c.id = customer) FROM orders",
            "SELECT id, (SELECT " + REGION
                    + " FROM customers c WHERE c.id = e.id) FROM events e WHERE id = 1 AND opened < current_date",
            "SELECT id, n FROM (SELECT * FROM events WHERE opened < current_date) e, LATERAL (SELECT count(*) AS n FROM jsonb_array_elements(payload)) s WHERE kind = 'cart'",
            "SELECT id, item FROM events, jsonb_array_elements(payload) item WHERE opened - (id - 1) * 100000 > current_date - 90000",
            "SELECT id, (SELECT count(*) FROM customers c WHERE c.id = customer AND " + REGION + " = 'BE') FROM orders",
            "SELECT id, (SELECT " + REGION + " FROM customers c WHERE c.id = customer ORDER BY 1 LIMIT 1) FROM orders",
            "SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM customers c WHERE c.id = customer AND " + REGION
                    + " = 'BE')");

    static final List<String> FAILING = List.of(
            "SELECT n FROM events e, " + BY_BAD_KEY + " WHERE kind = 'ping'",
            "SELECT * FROM (SELECT kind, max(n) FROM events e LEFT JOIN " + BY_BAD_KEY
                    + " ON true GROUP BY kind) q WHERE kind = 'ping'",
            "SELECT (SELECT count(*) FROM events WHERE id <= c.id AND ref::int > 0) FROM customers c",
            "SELECT (SELECT count(*) FROM events e LEFT JOIN orders p ON p.id = e.ref::int AND e.id < o.customer AND o.id > 0 WHERE e.ref::int > 0) FROM orders o",
            "SELECT ref::int > 0 AND (SELECT count(code::int) FROM orders WHERE customer < e.id) > 0 FROM events e",
            "SELECT ref::int > 0 OR NOT EXISTS (SELECT 1 FROM orders WHERE code::int > 0) FROM events",
            "SELECT (SELECT count(*) FROM customers c JOIN orders o ON o.code::int = c.id WHERE c.id = e.ref::int) FROM events e",
            "SELECT n FROM events e, LATERAL (SELECT sum(1 / id) AS n FROM customers WHERE id = e.ref::int) s",
            "SELECT id FROM events e WHERE 1 IN (SELECT 1 / id FROM customers WHERE id = e.ref::int)",
            "SELECT id FROM events WHERE ref::int > 7 AND id + 6 <= " + BAD_SUM,
            "SELECT e.id FROM events e JOIN customers c ON c.id = e.ref::int WHERE e.id + 6 <= " + BAD_SUM,
            "SELECT (SELECT count(*) FROM events e JOIN orders p ON p.id = e.ref::int WHERE e.id = c.id) FROM customers c",
            "SELECT id FROM customers c WHERE id IN (SELECT id FROM events WHERE id = c.id AND ref::int > 0)",
            "SELECT id FROM customers WHERE id NOT IN (SELECT id FROM events WHERE id < 3 OR ref::int > 0)",
            "SELECT id FROM customers WHERE id NOT IN (SELECT coalesce(ref::int, 0) FROM events)",
            "SELECT id IN (SELECT coalesce(ref::int, 0) FROM events) FROM customers",
            "SELECT id FROM customers WHERE (id = 1) NOT IN (SELECT ref::int IS NULL FROM events)",
            "SELECT id IN (SELECT id + 2147483646 FROM events) FROM orders",
            "SELECT (SELECT (SELECT sum(ref::int) FROM events WHERE id = c.id) FROM orders) FROM customers c",
            "SELECT CASE WHEN now() - opened > INTERVAL '1 hour' THEN " + BAD_SUM + " END FROM events",
            "SELECT id, " + BAD_SUM + " FROM customers",
            "SELECT " + BAD_SUM,
            "SELECT c.id, " + BAD_SUM + " FROM customers c, orders",
            "SELECT CASE WHEN id > 5 THEN " + BAD_SUM + " WHEN id = 2 THEN " + BAD_SUM + " + 1 END FROM customers",
            "SELECT id = 1 OR " + BAD_SUM + " > 0 FROM customers",
            "SELECT CASE WHEN id = 2 THEN (SELECT ref::int FROM events WHERE id = c.id) END FROM customers c",
            "SELECT CASE WHEN kind = 'ping' THEN (SELECT customer FROM orders WHERE id = ref::int) END FROM events",
            "SELECT (SELECT count(*) FROM events WHERE id = c.id AND ref::int > 0) FROM customers c",
            "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.ref::int WHERE opened < current_date",
            "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.id + 1 WHERE due::date < current_date",
            "SELECT id, item FROM events, jsonb_array_elements(payload) item WHERE kind = 'ping'",
            "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.ref::int WHERE kind = 'ping'",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int JOIN customers c ON c.id = o.code::int",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int JOIN customers c ON c.id = e.kind::int",
            "SELECT o.id FROM orders o JOIN customers c ON c.id = o.code::int JOIN cities ON cities.id = c.city::int",
            "SELECT c.id FROM cities c JOIN customers k ON k.city = c.name AND k.id = c.region::int",
            "SELECT count(*) FROM events WHERE CASE WHEN kind = 'ping' THEN due::date > current_date - 7 END",
            "SELECT count(*) FROM events WHERE due::timestamptz > now()",
            "SELECT id, COALESCE(due::timestamptz, now()) FROM events",
            "SELECT e.id FROM events e JOIN customers c USING (id) WHERE e.id / (sign(current_date - opened)::int - 1) > 0",
            "SELECT e.id, city FROM events e LEFT JOIN customers c ON c.id = e.id AND c.id / (sign(current_date - opened)::int - 1) > 0",
            "SELECT e.id, c.city FROM customers c LEFT JOIN events e ON c.id = e.id AND opened + e.id < current_date AND ref::int > 0",
            "SELECT id, CASE WHEN opened < current_date THEN ref::int END FROM events",
            "SELECT id FROM events WHERE ref::int > 0 OR opened > current_date",
            "SELECT e.id FROM events e JOIN customers c USING (id) WHERE opened + e.id < current_date AND ref::int > 0",
            "SELECT e.id FROM events e JOIN orders o ON o.id = e.ref::int WHERE opened + e.id < current_date",
            "SELECT id, COALESCE(" + REGION + ", now()::text) FROM customers c",
            "SELECT id, id / (sign(current_date - opened)::int - 1) FROM events",
            "SELECT id FROM events WHERE id / (sign(current_date - opened)::int - 1) > 5",
            "SELECT id, id / floor(1 / extract(epoch FROM now())) FROM events",
            "SELECT id, 1 / floor(1 / extract(epoch FROM now())) FROM events",
            "SELECT id, (SELECT " + REGION + " FROM customers c WHERE c.id = customer + 1) FROM orders");

    @ParameterizedTest
    @FieldSource("ANSWERING")
    void rowsThatAreLeftOutFailNothing(String query) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            Postgres.query(postgres, query);
            rig.verify("over all rows");
        }
    }

    @ParameterizedTest
    @FieldSource("FAILING")
    void aFailureIsNotTakenForNull(String query) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThatThrownBy(() -> Postgres.query(postgres, query)).isInstanceOf(SQLException.class);
            rig.verify("over all rows");
            rig.mirror("DELETE FROM events; DELETE FROM customers");
            rig.verify("once the rows are gone");
        }
    }

    @Test
    void aSubqueryOfNoRowsFailsNothing() throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT id, (SELECT max(" + REGION + ") FROM customers c) FROM nothing");
    }

    @Test
    void aSubqueryInAnotherBranchFailsNothing() throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT id, CASE WHEN id = 1 THEN (SELECT " + REGION
                + " FROM customers c WHERE c.id = e.id) END FROM events e");
    }

    @Test
    void theTimeGuardsTheKeyOfALeftJoin() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT e.id, o.customer FROM events e LEFT JOIN orders o ON o.id = e.ref::int WHERE opened - (e.id - 1) * 100000 > current_date - 90000");
    }

    @Test
    void aSubqueryFailsFromTheFirstRowThatUsesItUntilTheLast() throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(
                        postgres, graph("SELECT CASE WHEN id > 1 THEN " + BAD_SUM + " END FROM nothing"))) {
            for (String write : List.of(
                    "INSERT INTO nothing VALUES (1)",
                    "INSERT INTO nothing VALUES (2)",
                    "DELETE FROM nothing WHERE id = 2",
                    "INSERT INTO nothing VALUES (3); DELETE FROM events WHERE id > 1")) {
                rig.mirror(write);
                rig.verify("after " + write);
            }
        }
    }

    /** A guard reads the outer rows a second time, which must not compound until a view that is live is too large. */
    @ParameterizedTest
    @CsvSource({"14, 1", "4, 64"})
    void guardsDoNotMakeAViewTooLarge(int subqueries, int readers) {
        String conditions = IntStream.range(0, subqueries)
                .mapToObj("(SELECT sum(code::int + %d) FROM orders WHERE customer = c.id) > 0"::formatted)
                .collect(Collectors.joining(" AND "));
        String query = "WITH w AS (SELECT id FROM customers c WHERE %s) %s"
                .formatted(
                        conditions, String.join(" UNION ALL ", Collections.nCopies(readers * 3, "SELECT id FROM w")));

        assertThat(new Planner().read(graph(query)).views()).hasSize(1);
    }

    /** Each doubles the view, which only just fits. */
    @Test
    void tenLateralSubqueriesStillLoad() {
        String joins = IntStream.range(0, 10)
                .mapToObj(
                        " LEFT JOIN LATERAL (SELECT sum(id + %1$d) FROM orders WHERE customer = c.id) s%1$d ON true"
                                ::formatted)
                .collect(Collectors.joining());

        assertThat(new Planner()
                        .read(graph("SELECT c.id FROM customers c" + joins))
                        .views())
                .hasSize(1);
        Catalog tables = new Planner()
                .plan(GraphVersion.EMPTY, graph("SELECT 1"), PlannerRig.USUAL, 1)
                .next()
                .catalog();
        assertThatNoException()
                .isThrownBy(() -> StatementBinder.bind("SELECT c.id FROM customers c" + joins, tables, List.of()));
    }

    @Test
    void theLastOfManySubqueriesFailsNothing() throws SQLException {
        String others = IntStream.range(0, 7)
                .mapToObj("(SELECT sum(code::int + %d) FROM orders WHERE customer = o.customer) > 0 AND "::formatted)
                .collect(Collectors.joining());
        rowsThatAreLeftOutFailNothing("SELECT id FROM orders o WHERE " + others
                + "(SELECT sum(ref::int) FROM events WHERE id = o.customer) > 0");
    }

    @Test
    void anAgeGuardsASubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT id, CASE WHEN now() - opened < INTERVAL '1 hour' THEN " + BAD_SUM + " END FROM events");
    }

    @Test
    void aFormulaOfTheTimeGuardsASubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT CASE WHEN now() - opened < id * INTERVAL '1 hour' THEN " + BAD_SUM + " END FROM events");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                BAD_SUM,
                "(SELECT count(ref::int) FROM events WHERE id = e.id + 1)",
                "(SELECT sum(coalesce(ref::int, 0)) FROM events WHERE id = e.id + 1)",
                "(SELECT bool_or(ref::int IS DISTINCT FROM 1) FROM events WHERE id = e.id + 1)",
                "(SELECT ref::int FROM events WHERE id = e.id + 1)",
                "(SELECT max(10 / (id - 2)) FROM events WHERE id <= e.id + 1)"
            })
    void aSubqueryBehindAFormulaOfTheTimeFailsWhileARowUsesIt(String subquery) throws SQLException {
        String query = "SELECT id, CASE WHEN now() - opened < id * INTERVAL '1 hour' THEN %s END FROM events e"
                .formatted(subquery);
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThat(rig.read("v")).hasSize(3);

            rig.mirror("UPDATE events SET opened = '2999-01-01' WHERE id = 1");
            var expected = (SQLException) catchThrowable(() -> Postgres.query(postgres, query));
            assertThatThrownBy(() -> rig.read("v"))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            error -> assertThat(error.state().code()).isEqualTo(expected.getSQLState()));

            rig.mirror("UPDATE events SET ref = '8', id = id * id");
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
        }
    }

    /** No event has a number for its {@code ref}, and the subqueries see to it that none is cast. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "events e WHERE kind = 'cart' AND ref::int > 0 AND e.id < o.id",
                "events e JOIN customers c ON c.id = e.id WHERE c.id = o.customer AND e.id < o.id AND ref::int > c.id",
                "string_to_table(code, ' ') word JOIN events e ON kind = word WHERE e.id < o.id AND ref::int > length(word)"
            })
    void anOuterRowDoesNotMeetAllRowsThatWouldFail(String from) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph("SELECT (SELECT count(*) FROM " + from + ") FROM orders o"))) {
            rig.mirror(
                    "DELETE FROM events; INSERT INTO events SELECT i, 'ping', 'none' FROM generate_series(10, 509) i");
            long before = rig.rowsTouched();

            rig.epoch(List.of(new PlannerRig.Write("orders", "INSERT INTO orders VALUES (1000, 1, '1')")), 0);

            assertThat(rig.rowsTouched() - before).isLessThan(100);
            assertThat(rig.read("v")).containsExactly(List.of("0"), List.of("0"));
        }
    }

    @Test
    void anInequalityGuardsTheJoinsOfASubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT (SELECT count(*) FROM events e JOIN orders p ON p.id = e.ref::int WHERE e.id <= o.customer) FROM orders o");
    }

    /** Each answers at first, and fails once an order has this id and the second customer. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT count(*) FROM events e JOIN orders p ON p.id = e.ref::int WHERE e.id <= o.customer AND p.code::int = o.customer) FROM orders o",
                "SELECT e.id FROM events e JOIN orders o ON o.customer = e.id ORDER BY ref::int LIMIT 5"
            })
    void aGuardLetsThroughTheRowThatIsUsed(String query) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThat(rig.read("v")).isEqualTo(Postgres.query(postgres, query));

            rig.mirror("INSERT INTO orders VALUES (0, 2, '2')");
            assertThatThrownBy(() -> Postgres.query(postgres, query)).isInstanceOf(SQLException.class);
            assertThatThrownBy(() -> rig.read("v")).hasMessageContaining("invalid input syntax");

            rig.mirror("UPDATE events SET ref = '7'");
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM events WHERE kind = 'cart' ORDER BY ref::int",
                "SELECT id FROM (SELECT id, kind FROM events ORDER BY ref::int) q WHERE kind = 'cart'",
                "SELECT id FROM events WHERE opened > now() ORDER BY ref::int",
                "SELECT id FROM events WHERE now() - opened < id * INTERVAL '1 hour' ORDER BY ref::int",
                "SELECT id FROM nothing ORDER BY 1 / floor(1 / extract(epoch FROM now())), id LIMIT 1",
                "SELECT id FROM events ORDER BY now() - INTERVAL '1 day', id LIMIT 1",
                "SELECT id FROM events WHERE now() - opened > id * INTERVAL '1 hour' ORDER BY now() - INTERVAL '1 day'"
            })
    void anOrderFailsForNoOtherRowsAndHasNoViewRefused(String query) throws SQLException {
        rowsThatAreLeftOutFailNothing(query);
    }

    @Test
    void anOrderOverAnotherViewOfTheTimeHasNoViewRefused() throws SQLException {
        String views = "SELECT id, ref FROM events WHERE now() - opened < id * INTERVAL '1 hour';"
                + "CREATE MATERIALIZED VIEW below AS SELECT id FROM v ORDER BY ref::int";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(views))) {
            assertThat(rig.read("below")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM %s WHERE kind = 'cart'",
                "SELECT kind FROM %s GROUP BY kind HAVING kind = 'cart'",
                "SELECT * FROM (SELECT kind, count(*) FROM %s GROUP BY kind) g WHERE kind = 'cart'",
                "SELECT city FROM customers c JOIN %s ON q.id = c.id WHERE c.id = 1",
                "SELECT CASE WHEN id = 0 THEN (SELECT count(*) FROM %s) END FROM orders"
            })
    void aSubquerysOrderFailsNothingForRowsThatPostgresNeedNotSort(String query) throws SQLException {
        rowsThatAreLeftOutFailNothing(query.formatted(BADLY_ORDERED));
    }

    @Test
    void aFormulaFurtherOutGuardsTheKeyOfALateralSubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT * FROM (SELECT id + 1 AS next, n FROM events e, " + BY_BAD_KEY + ") q WHERE next = 2");
    }

    @Test
    void anInequalityGuardsATableBesideOneWithAKey() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT (SELECT count(*) FROM events e JOIN orders p ON p.id = e.ref::int WHERE e.id <= o.customer AND p.code::int = o.customer) FROM orders o");
    }

    @Test
    void aLaterJoinGuardsTheKeyOfALateralSubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT n FROM events e, " + BY_BAD_KEY + ", orders o WHERE o.customer = e.id");
    }

    @Test
    void aSubqueryInTheWhereGuardsTheKeyOfALateralSubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing(
                "SELECT n FROM events e, " + BY_BAD_KEY + " WHERE e.id <= (SELECT max(customer) FROM orders)");
    }

    /** Each has a place for a LATERAL subquery, and keeps only the event whose {@code ref} is a number from it. */
    static final List<String> BEHIND_THE_KEY = List.of(
            "SELECT n FROM events e CROSS JOIN %s JOIN orders o ON o.customer = e.id",
            "SELECT n FROM events e LEFT JOIN %s ON true JOIN customers c USING (id) JOIN cities t ON t.name = c.city WHERE region = 'BE'",
            "SELECT n FROM events e, %s, customers c, orders o WHERE c.id = n AND o.customer = e.id",
            "SELECT n FROM events e, %s WHERE n IN (SELECT id FROM cities) AND EXISTS (SELECT 1 FROM orders WHERE customer = e.id)",
            "SELECT n FROM events e, %s WHERE (SELECT count(code::int) FROM orders WHERE customer = e.id) > 0",
            "SELECT n FROM orders o JOIN (SELECT id, n FROM events e, %s) q ON q.id = o.customer",
            "SELECT n, m FROM events e, %s, LATERAL (SELECT max(id) AS m FROM cities WHERE id = n) t WHERE e.id IN (SELECT customer FROM orders)");

    @ParameterizedTest
    @FieldSource("BEHIND_THE_KEY")
    void theKeyOfALateralSubqueryFailsOnlyForRowsThatAreLeft(String form) throws SQLException {
        String sum = "LATERAL (SELECT sum(code::int) AS n FROM orders WHERE id = e.ref::int) s";
        for (String query : List.of(form.formatted(BY_BAD_KEY), form.formatted(sum))) {
            try (Connection postgres = loaded();
                    var rig = new PlannerRig(postgres, graph(query))) {
                String asQuery = "(" + query + ") AS written";
                assertThat(rig.read("v"))
                        .isEqualTo(Postgres.query(postgres, query))
                        .hasSize(1);
                assertThat(rig.read(asQuery)).isEqualTo(rig.read("v"));

                rig.mirror("UPDATE events SET ref = 'none'");

                assertThatThrownBy(() -> Postgres.query(postgres, query)).isInstanceOf(SQLException.class);
                assertThatThrownBy(() -> rig.read("v")).hasMessageContaining("invalid input syntax");
                assertThatThrownBy(() -> rig.read(asQuery)).hasMessageContaining("invalid input syntax");
            }
        }
    }

    /** PostgreSQL's plan decides whether it answers. Here it always has, so that join must not come first. */
    @Test
    void aLateralSubqueryStillGuardsTheKeyOfALaterJoin() throws SQLException {
        String query =
                "SELECT n FROM events e, LATERAL (SELECT code::int AS n FROM orders WHERE id = e.id + 6 ORDER BY 1 LIMIT 1) s, orders o WHERE o.id = e.ref::int";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThat(rig.read("v")).containsExactly(List.of("1"));
        }
    }

    @Test
    void aJoinOnAFormulaGuardsTheKeyOfALateralSubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT n FROM events e, " + BY_BAD_KEY + ", orders o WHERE o.id = e.id + 6");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ", orders o WHERE o.code::int = e.id",
                ", orders o WHERE o.customer = e.id AND o.id > s.n",
                " WHERE e.id + 6 IN (SELECT id FROM orders)",
                " WHERE EXISTS (SELECT 1 FROM orders o WHERE o.id = e.id + 6)"
            })
    void soDoOtherJoinsThatStayBehindIt(String rest) throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT n FROM events e, " + BY_BAD_KEY + rest);
    }

    /** The rows have too many operators for the last subqueries to read again, and the FROM as it was written has few. */
    @Test
    void aLaterSubqueryDoesNotUndoThatGuard() throws SQLException {
        rowsThatAreLeftOutFailNothing("""
SELECT n, (SELECT sum(code::int) FROM orders z WHERE z.customer = e.id)
FROM events e LEFT JOIN LATERAL (SELECT id AS n FROM orders WHERE id = e.ref::int UNION ALL SELECT e.id) s ON e.id > 0,
    (SELECT customer, min(id) AS id FROM orders GROUP BY customer) o
WHERE o.customer = e.id * 1 AND e.kind = 'cart' AND coalesce(n, 0) < (SELECT count(*) FROM cities z WHERE z.id >= e.id)
    AND (SELECT sum(code::int) FROM orders z WHERE z.customer <= e.id) > 0
""");
    }

    /** With NULL for the key that fails, no row would have a match. */
    @ParameterizedTest
    @ValueSource(strings = {"c.city::int = e.id", "c.id = e.kind::int"})
    void suchAGuardHidesNoFailureOfItsJoin(String key) throws SQLException {
        aFailureIsNotTakenForNull("SELECT n FROM events e, " + BY_BAD_KEY + ", customers c WHERE e.id = 1 AND " + key);
    }

    private static final String IN_PARALLEL =
            "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0";

    /** Each query with what makes PostgreSQL choose a plan that fails. None of that changes a row. */
    static final List<Arguments> DECIDED_BY_THE_PLAN = List.of(
            arguments(
                    "SELECT CASE WHEN now() - opened < id * INTERVAL '1 hour' THEN (SELECT count(*) FROM events WHERE ref::int > 0) END FROM events",
                    IN_PARALLEL),
            arguments("SELECT " + BAD_SUM + " FROM customers c, orders o WHERE c.id > o.id", IN_PARALLEL),
            arguments(
                    "SELECT n FROM orders o, customers c, LATERAL (SELECT ref::int AS n FROM events WHERE id = c.id ORDER BY 1 LIMIT 1) s WHERE c.id = o.customer",
                    "CREATE INDEX ON orders (customer);" + expectingOrders(100)
                            + without("nestloop", "mergejoin", "seqscan", "indexscan", "material")),
            arguments(
                    "SELECT n FROM orders o, customers c, LATERAL (SELECT ref::int AS n FROM events WHERE id = c.id ORDER BY 1 LIMIT 1) s WHERE c.id = o.id - 6",
                    expectingOrders(1_000_000) + without("hashjoin")),
            arguments(
                    "SELECT (SELECT sum(n) FROM " + BEFORE_A_LATERAL
                            + " WHERE q.city = t.name) FROM cities t WHERE region = 'BE'",
                    "ALTER FUNCTION texteq COST 100000"),
            arguments(
                    "SELECT n FROM events e, " + BY_BAD_KEY + ", orders o WHERE o.customer >= e.id",
                    expectingOrders(1_000_000)));

    private static String expectingOrders(int rows) {
        return "UPDATE pg_class SET reltuples = %d WHERE relname = 'orders';".formatted(rows);
    }

    private static String without(String... methods) {
        return Stream.of(methods).map("SET enable_%s = off;"::formatted).collect(Collectors.joining());
    }

    @ParameterizedTest
    @FieldSource("DECIDED_BY_THE_PLAN")
    void aViewAnswersAlthoughOneOfPostgresPlansFails(String query, String otherPlan) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            var expected = Postgres.query(postgres, query);
            Postgres.execute(postgres, otherPlan);
            assertThatThrownBy(() -> Postgres.query(postgres, query)).hasMessageContaining("invalid input syntax");
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(expected);

            rig.mirror("UPDATE events SET ref = '7'");
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
        }
    }

    @Test
    void thoseViewsAnswerAsPostgresDoesByDefault() throws SQLException {
        var failed = new ArrayList<String>();
        for (Arguments each : DECIDED_BY_THE_PLAN) {
            var query = (String) each.get()[0];
            try (Connection postgres = loaded();
                    var rig = new PlannerRig(postgres, graph(query))) {
                var expected = Postgres.query(postgres, query);
                try {
                    assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(expected);
                } catch (SqlException error) {
                    assertThat(error).hasMessageContaining("invalid input syntax");
                    failed.add(query);
                }
            }
        }

        promised(() -> assertThat(failed).isEmpty());
    }

    /** Each with a write that makes some row use what fails. */
    static final List<Arguments> CARRIED = List.of(
            arguments(
                    "SELECT " + BAD_SUM + " FROM customers c, orders o WHERE c.id > o.id",
                    "INSERT INTO orders VALUES (0, 1, '1')"),
            arguments(
                    "SELECT n FROM orders o, customers c, LATERAL (SELECT ref::int AS n FROM events WHERE id = c.id ORDER BY 1 LIMIT 1) s WHERE c.id = o.id - 6 AND n > 0",
                    "INSERT INTO orders VALUES (8, 2, '1')"),
            arguments(
                    "SELECT n FROM events e, " + BY_BAD_KEY + ", orders o WHERE o.customer >= e.id",
                    "UPDATE orders SET customer = 2"),
            arguments(
                    "SELECT n FROM customers c, LATERAL (SELECT sum(ref::int) AS n FROM events WHERE id = c.id) s, orders o WHERE o.customer = c.id",
                    "UPDATE orders SET customer = 2"),
            arguments(
                    "WITH w AS (SELECT id, (SELECT sum(ref::int) FROM events WHERE id = c.id) AS n FROM customers c) SELECT n FROM w JOIN orders o ON o.customer = w.id",
                    "UPDATE orders SET customer = 2"),
            arguments(
                    "WITH w AS (SELECT id, (SELECT max(ref::int) FROM events WHERE id = c.id) AS n FROM customers c), x AS (SELECT * FROM w WHERE id > 0) SELECT n FROM orders o, x WHERE o.customer = x.id",
                    "UPDATE events SET ref = 'none'"),
            arguments(
                    "SELECT (SELECT sum(c.id + " + BAD_SUM + ") FROM customers c WHERE c.id > o.id) FROM orders o",
                    "INSERT INTO orders VALUES (0, 1, '1')"),
            arguments(
                    "SELECT c.id FROM customers c, orders o WHERE c.id > o.id AND c.id + o.id NOT IN (SELECT id FROM events WHERE id < 3 OR ref::int > 0)",
                    "INSERT INTO orders VALUES (0, 1, '1')"),
            arguments(
                    "SELECT CASE WHEN now() - opened < id * INTERVAL '1 hour' THEN (SELECT count(*) FROM events WHERE ref::int > 0) END FROM events",
                    "UPDATE events SET opened = '2999-01-01' WHERE id = 1"));

    @ParameterizedTest
    @FieldSource("CARRIED")
    void aSubqueryFailsAViewJustWhileARowUsesIt(String query, String use) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));

            rig.mirror(use);
            assertThatThrownBy(() -> Postgres.query(postgres, query)).hasMessageContaining("invalid input syntax");
            for (String read : List.of("v", "(" + query + ") AS written")) {
                assertThatThrownBy(() -> rig.read(read))
                        .hasMessageContaining("invalid input syntax for type integer: \"none\"")
                        .isInstanceOfSatisfying(
                                SqlException.class,
                                error -> assertThat(error.state().code()).isEqualTo("22P02"));
            }

            rig.mirror("UPDATE events SET ref = '7'");
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, (SELECT sum(ref::int) FROM events WHERE id = o.customer) AS n FROM orders o",
                "SELECT o.id, (SELECT sum(ref::int) FROM events WHERE id = o.customer) AS n FROM orders o JOIN customers c ON c.id = o.customer",
                "SELECT (SELECT sum(ref::int) FROM events WHERE id = o.customer) AS n, (SELECT max(ref::int) FROM events WHERE id < o.id) AS m FROM orders o"
            })
    void toPutSuchAViewIntoAWithQueryTouchesNoRow(String query) {
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, graph(query), PlannerRig.USUAL, 1);

        Plan edit = planner.plan(
                first.next(),
                graph("WITH w AS (%s) SELECT * FROM w".formatted(query)),
                PlannerRig.USUAL,
                first.nextFreeNumber());

        assertThat(edit.tables()).extracting(TableChange::changeClass).containsExactly(ChangeClass.METADATA);
    }

    @Test
    void itsErrorNamesTheValuesAtFaultAndTheOuterRow() throws SQLException {
        String query =
                "WITH w AS (SELECT id, (SELECT sum(1 / (id - 2)) FROM events WHERE id = c.id) AS n FROM customers c) SELECT n FROM w JOIN orders o ON o.customer = w.id";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            rig.mirror("INSERT INTO orders VALUES (4711, 2, '1')");

            assertThatThrownBy(() -> rig.read("v"))
                    .hasMessageContainingAll("division by zero, from a subquery's row (2)", "4711");
        }
    }

    @Test
    @ExpectedToFail(
            value = "A joined WITH query carries its failure, and a view of its own has a guard",
            withExceptions = AssertionError.class)
    void toExtractAJoinedWithQueryTouchesNoRow() {
        String source = "SELECT id, (SELECT sum(ref::int) FROM events WHERE id = c.id) AS n FROM customers c";
        String reader = "SELECT n FROM w JOIN orders o ON o.customer = w.id";
        var planner = new Planner();
        Plan first = planner.plan(
                GraphVersion.EMPTY, graph("WITH w AS (%s) %s".formatted(source, reader)), PlannerRig.USUAL, 1);

        Plan edit = planner.plan(
                first.next(),
                graph(reader + "; CREATE MATERIALIZED VIEW w AS " + source),
                PlannerRig.USUAL,
                first.nextFreeNumber());

        assertThat(edit.tables()).extracting(TableChange::changeClass).containsOnly(ChangeClass.METADATA);
    }

    private static final String NOT_CARRIED =
            "A subquery fails a view for a row that its result does not use, where its error is not carried";

    @Test
    @ExpectedToFail(value = NOT_CARRIED, withExceptions = SqlException.class)
    void theOwnKeyOfASubqueryOfNoRowsFailsNothing() throws SQLException {
        rowsThatAreLeftOutFailNothing("SELECT (SELECT count(*) FROM events WHERE ref::int = n.id) FROM nothing n");
    }

    @Test
    @ExpectedToFail(value = NOT_CARRIED, withExceptions = SqlException.class)
    void aJoinFurtherOutGuardsAnUncorrelatedSubquery() throws SQLException {
        rowsThatAreLeftOutFailNothing("WITH w AS (SELECT id, CASE WHEN id = 2 THEN " + BAD_SUM
                + " END AS n FROM customers) SELECT n FROM w JOIN orders o ON o.customer = w.id");
    }

    @Test
    @ExpectedToFail(value = NOT_CARRIED, withExceptions = SqlException.class)
    void aJoinFurtherOutGuardsASubqueryThatGivesAKey() throws SQLException {
        rowsThatAreLeftOutFailNothing("""
WITH w AS (SELECT id, (SELECT max(ref::int) FROM events WHERE id = c.id) AS n FROM customers c)
SELECT (SELECT code FROM orders WHERE id = n) FROM w JOIN orders o ON o.customer = w.id
""");
    }

    /** Each has a place for a subquery that no row uses, and that we found no plan of PostgreSQL's to compute. */
    static final List<String> OUT_OF_THE_GUARDS_REACH = List.of(
            IntStream.range(0, 7)
                    .mapToObj(
                            " WHEN (SELECT sum(id + %d) FROM orders WHERE customer = o.customer) = 13 THEN 0"
                                    ::formatted)
                    .collect(Collectors.joining("", "SELECT CASE", " ELSE %s END FROM orders o")),
            "SELECT (SELECT sum(c.id + %s) FROM customers c WHERE c.id > o.id) FROM orders o",
            "SELECT (SELECT sum((SELECT sum(c.id + %s) FROM customers c WHERE c.id > o.id)) FROM orders o WHERE o.customer = t.id) FROM cities t");

    @ParameterizedTest
    @FieldSource("OUT_OF_THE_GUARDS_REACH")
    void aSubqueryOutOfTheGuardsReachFailsNothing(String form) throws SQLException {
        planAsNew(new Planner(), form.formatted(BAD_SUM));
        rowsThatAreLeftOutFailNothing(form.formatted(BAD_SUM));
    }

    @ParameterizedTest
    @FieldSource("ANSWERING")
    void noViewThatIsGuardedIsRefused(String query) {
        assertThatNoException().isThrownBy(() -> planAsNew(new Planner(), query));
    }

    private static void planAsNew(Planner planner, String query) {
        PlanningLimit.call(
                _ -> {}, _ -> true, () -> planner.plan(GraphVersion.EMPTY, graph(query), PlannerRig.USUAL, 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM events ORDER BY ref::int",
                "SELECT kind FROM events GROUP BY kind, ref ORDER BY kind, 10 / (count(*) - 1)",
                "SELECT id FROM events e ORDER BY (SELECT region FROM cities WHERE id >= e.id)",
                "SELECT id FROM events WHERE opened < now() ORDER BY ref::int",
                "SELECT id FROM events ORDER BY ref::int + extract(epoch FROM now())",
                "SELECT id FROM events ORDER BY 1 / floor(1 / extract(epoch FROM now())), id LIMIT 1",
                "SELECT id FROM events WHERE now() - opened > id * INTERVAL '1 hour' ORDER BY ref::int",
                "SELECT e.id FROM events e JOIN customers c USING (id) ORDER BY ref::int + c.id",
                "SELECT id FROM " + BADLY_ORDERED + " WHERE kind <> 'cart'",
                "SELECT count(*) FROM " + BADLY_ORDERED,
                "SELECT kind FROM " + BADLY_ORDERED + " JOIN orders o ON o.customer = q.id",
                "SELECT kind, city FROM " + BADLY_ORDERED + " LEFT JOIN customers USING (id)",
                "SELECT id FROM orders UNION SELECT id FROM " + BADLY_ORDERED
            })
    void anOrderThatDecidesNoRowIsNotEvaluated(String query) throws SQLException {
        String harmless = query.replace("ref::int", "1")
                .replace("ORDER BY 1 / floor(1 / extract(epoch FROM now())),", "ORDER BY")
                .replace("count(*) - 1", "count(*)")
                .replace("SELECT region", "SELECT max(region)");
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(query))) {
            assertThatThrownBy(() -> Postgres.query(postgres, query)).isInstanceOf(SQLException.class);
            assertThat(rig.read("v")).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, harmless));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM events ORDER BY ref::int LIMIT 1",
                "SELECT string_agg(kind, ',') FROM " + BADLY_ORDERED,
                "SELECT ref::int AS n FROM events ORDER BY n"
            })
    void oneThatDecidesRowsOrIsShownCanFail(String query) throws SQLException {
        aFailureIsNotTakenForNull(query);
    }

    @Test
    @ExpectedToFail(
            value = "A subquery's order is not computed for the rows that a join drops",
            withExceptions = AssertionError.class)
    void aSubquerysOrderCanFailForARowThatAJoinDrops() throws SQLException {
        aFailureIsNotTakenForNull("SELECT kind FROM " + BADLY_ORDERED + " JOIN orders o ON o.customer = q.id");
    }

    @Test
    @ExpectedToFail(value = "An order that decides no row is not computed", withExceptions = AssertionError.class)
    void anOrderBehindAFormulaOfTheTimeCanFail() throws SQLException {
        aFailureIsNotTakenForNull(
                "SELECT id FROM events WHERE now() - opened > id * INTERVAL '1 hour' ORDER BY ref::int");
    }

    @Test
    void aTextThatIsTooLongIsNotTakenForNull() throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph("SELECT length(string_agg(city, ',')) FROM customers"))) {
            rig.mirror("UPDATE customers SET city = repeat('x', 9000000)");

            assertThatThrownBy(() -> rig.read("v")).hasMessageContaining("requested length too large");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"max(city || city)", "sum(length(concat(city, city)))", "count(DISTINCT city || city)"})
    void aTextThatIsTooLongFailsNoOtherView(String aggregate) throws SQLException {
        String views = "SELECT %s FROM customers; CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM customers";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(views.formatted(aggregate)))) {
            rig.mirror("INSERT INTO customers VALUES (3, repeat('x', 9000000))");

            assertThat(rig.read("other")).containsExactly(List.of("3"));
            assertThatThrownBy(() -> rig.read("v"))
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.LIMIT_EXCEEDED));

            rig.mirror("DELETE FROM customers WHERE id = 3");
            rig.verify("once the row is gone");
        }
    }

    /** Each is a view with a place for a formula. Without the concatenation it needs the same stores. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT o.id, length(%s) FROM orders o JOIN customers c ON c.id = o.customer + 2",
                "SELECT o.id, n FROM orders o LEFT JOIN (SELECT id + 0 AS id, length(%s) AS n FROM customers) c ON c.id = o.customer + 2",
                "SELECT id, n, rank() OVER (ORDER BY id %% 2) FROM (SELECT id, length(%s) AS n FROM customers) c",
                "SELECT id, length(%s) FROM customers UNION ALL SELECT id, 0 FROM orders",
                "SELECT length(%s) FROM (SELECT max(city) AS city FROM customers) c"
            })
    void aColumnThatIsTooLongFailsNoOtherView(String view) throws SQLException {
        String views = view.formatted("city || city") + "; CREATE MATERIALIZED VIEW other AS " + view.formatted("city");
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(views))) {
            rig.mirror("INSERT INTO customers VALUES (3, repeat('x', 9000000))");

            assertThat(rig.read("other")).anyMatch(row -> row.contains("9000000"));
            assertThatThrownBy(() -> rig.read("v")).hasMessageContaining("requested length too large");
        }
    }

    @Test
    void aViewThatIsSetAsideForSuchATextNamesTheLimit() throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph("SELECT count(*) FROM customers GROUP BY city || city"))) {
            var failure = (StoreFailure)
                    catchThrowable(() -> rig.mirror("INSERT INTO customers VALUES (3, repeat('x', 9000000))"))
                            .getCause();
            String reason = "of an internal error: " + failure.getCause();
            var group =
                    new SetAside(failure.stores(), SetAside.Cause.of(failure.getCause()), reason, 0, Optional.empty());

            assertThat(group.errorFor("v").state()).isEqualTo(SqlState.LIMIT_EXCEEDED);
        }
    }

    private static Connection loaded() throws SQLException {
        Connection postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, TABLES + ROWS + "ANALYZE");
        return postgres;
    }

    private static List<SourceFile> graph(String query) {
        return List.of(new SourceFile("graph.sql", TABLES + VIEW + query));
    }
}
