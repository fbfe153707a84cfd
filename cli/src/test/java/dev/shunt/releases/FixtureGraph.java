package dev.shunt.releases;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** The tables and views of a fixture, which the maker edits from one migration to the next, and their first rows. */
final class FixtureGraph {
    static final String ORDERS = "id INT PRIMARY KEY, item TEXT, price NUMERIC(7, 2)";
    static final String SCANS = "id INT PRIMARY KEY, depot TEXT";
    static final String FIRST_SALES =
            "id BIGINT PRIMARY KEY, shop INT, obsolete TEXT, amount NUMERIC(9, 2), units INT, note TEXT";
    static final String SALES_WITH_DEFAULT =
            "id BIGINT PRIMARY KEY, shop INT, amount NUMERIC(9, 2), units BIGINT, note TEXT, channel TEXT DEFAULT '%s'";
    static final String BY_REGION = """
            SELECT region, count(*) AS sales, sum(amount) AS revenue %s
            FROM sales JOIN shops ON shops.id = sales.shop GROUP BY region""";
    static final String RANKED = """
            SELECT id, row_number() OVER (PARTITION BY depot::char(%d) ORDER BY id) AS place
            FROM labels WHERE zip ~ '^[0-9]{5}$'""";

    /** The columns of each table. */
    final Map<String, String> tables = new LinkedHashMap<>();

    /** For PostgreSQL, a query that gives a table's first rows. */
    final Map<String, String> rows = new LinkedHashMap<>();

    /** The query of each view. */
    final Map<String, String> views = new LinkedHashMap<>();

    /** What all three releases accept. */
    FixtureGraph() {
        table("shops", "id INT PRIMARY KEY, region TEXT NOT NULL", "SELECT n, 'region ' || n % 7 " + series(50));
        table(
                "sales",
                FIRST_SALES,
                "SELECT n, n % 53, 'old ' || n, n * 37 % 10007 / 100.0, n % 9, nullif('sale ' || n % 100, 'sale 0') "
                        + series(20_000));
        table("plain_types", """
                id INT PRIMARY KEY, b BOOLEAN, i2 SMALLINT, i8 BIGINT, n NUMERIC, n2 NUMERIC(12, 3), f8 DOUBLE PRECISION,
                t TEXT, v VARCHAR(12), d DATE, ts TIMESTAMP, iv INTERVAL""", """
                SELECT n, n % 3 = 0, n - 1500, n * 3000000007, n * 1.25 - 700, n / 8.0, n / 7::float8, md5(n::text),
                  'v' || n % 10, DATE '1999-12-01' + n, TIMESTAMP '1969-12-01' + n * INTERVAL '1 day 1.000007 s',
                  n * INTERVAL '1 mon -1 day 3 s' FROM generate_series(1, 3000) n
                UNION ALL VALUES
                  (-1, NULL::bool, NULL::int, NULL::bigint, NULL::numeric, NULL::numeric, NULL::float8, NULL::text,
                    NULL::text, NULL::date, NULL::timestamp, NULL::interval),
                  (-2147483648, false, -32768, -9223372036854775808, -123456789012345678901234567890.0000000001000,
                    -999999999.999, '-Infinity', '', '', '0001-01-01', '0001-01-01', '-3 years'),
                  (2147483647, true, 32767, 9223372036854775807, 0.000, 0, 'NaN', E'tab\\t\\\\N\\nCafé 日本 🚂', 'twelve chars',
                    '9999-12-31', '9999-12-31 23:59:59.999999', '0'),
                  (0, true, 0, 0, 1e40, 1, '-0', repeat('long ', 20000), ' ', '2020-02-29', '2000-01-01', '25:00:00.5')""");
        table(
                "wide_keys",
                "name TEXT, day DATE, n NUMERIC(6, 2), flag BOOLEAN, at TIMESTAMP, v INT, PRIMARY KEY (name, day, n, flag, at)",
                "SELECT 'é' || n % 40, DATE '2024-01-01' + n % 11, n / 4.0 - 99, n % 2 = 0, TIMESTAMP '2024-01-01' + n * INTERVAL '1 ms', n "
                        + series(2000));
        table("dropped", "id INT PRIMARY KEY, filler TEXT", "SELECT n, 'dropped' " + series(100));
        tables.put("loaded", "id INT PRIMARY KEY, body TEXT");
        tables.put("traffic", "id INT PRIMARY KEY");
        tables.put("orders", ORDERS);
        tables.put("scans", SCANS);
        views.put("by_region", BY_REGION.formatted(""));
        views.put("top_sales", """
                SELECT shop, id, amount FROM (
                  SELECT shop, id, amount, row_number() OVER (PARTITION BY shop ORDER BY amount DESC, id) AS place FROM sales
                ) ranked WHERE place <= 3""");
        views.put("idle_shops", """
                SELECT id FROM shops WHERE NOT EXISTS (SELECT 1 FROM sales WHERE shop = shops.id AND amount > 100)""");
        views.put("busiest", "SELECT max(n) AS n FROM (SELECT count(*) AS n FROM sales GROUP BY shop) counts");
        views.put("best_sale", "SELECT max(amount) AS amount FROM top_sales");
        views.put("load_size", "SELECT count(*) AS n, sum(length(body)) AS characters FROM loaded");
        views.put("fed", "SELECT depot, sum(price) AS total FROM scans JOIN orders USING (id) GROUP BY depot");
    }

    /** What 0.1 lacked. Release 0.2 computed spaced and staged wrongly. */
    void addLaterFeatures() {
        table("later_types", """
                id UUID PRIMARY KEY, f4 REAL, c CHAR(4), tz TIMESTAMPTZ, t TIME, ts TIMESTAMP(2), j JSON, jb JSONB, tags TEXT[],
                bs BOOLEAN[], i2s SMALLINT[], i4s INT[], i8s BIGINT[], ns NUMERIC[], f4s REAL[], f8s DOUBLE PRECISION[],
                vs VARCHAR(5)[], cs CHAR(2)[], ds DATE[], tss TIMESTAMP[], tzs TIMESTAMPTZ[], times TIME[], ivs INTERVAL[],
                us UUID[], js JSON[], jbs JSONB[]""", """
                SELECT md5(n::text), n / 3::real, 'c' || n % 99, TIMESTAMPTZ '2025-06-01 18:30+00' + n * INTERVAL '7 min',
                  TIME '00:00' + n * INTERVAL '61.5 s', TIMESTAMP '2025-01-01' + n * INTERVAL '0.25 s',
                  '{"b":  ' || n || ', "a": [null]}', '{"kind": "k' || n % 3 || '", "n": 1.50}', ARRAY['a' || n % 5, 'b c', NULL, ''],
                  '{t,NULL}', '{-1}', ARRAY[n, NULL], '{}', '{1.10}', '{0.1}', '{1e100}', '{v}', '{c}', '{2020-02-29}',
                  '{"2020-01-01 01:02:03"}', '{"2020-01-01 01:02:03+00"}', '{24:00:00}', '{"1 mon"}', ARRAY[md5('u')],
                  '{"[1,  2]"}', '{"[1,2]"}' FROM generate_series(1, 600) n
                UNION ALL SELECT md5('nulls')""" + ", NULL".repeat(25));
        table("keyless", "a INT, b TEXT", "SELECT n % 10, 'twice' " + series(20));
        table("labels", "id INT PRIMARY KEY, note TEXT, depot TEXT, zip TEXT", """
                VALUES (1, E'a\\013b', 'abcd', '12345'), (2, 'a b', 'abce', '12345'), (3, E'c\\013', 'cd', '54321'),
                  (4, 'plain', 'cd', '54321'), (5, 'last', 'ef', 'x')""");
        table("staging.orders", "id INT PRIMARY KEY", "VALUES (1), (9)");
        table("marts.orders", "id INT PRIMARY KEY", "VALUES (1), (2), (3)");
        views.put("daily", """
                SELECT (tz AT TIME ZONE 'Asia/Tokyo')::date AS day, jb ->> 'kind' AS kind, count(*) AS n
                FROM later_types GROUP BY 1, 2""");
        views.put("past", "SELECT count(*) AS n FROM later_types WHERE tz < now()");
        views.put("spaced", "SELECT note ~ '\\s' AS has_space, count(*) AS n FROM labels GROUP BY 1");
        views.put("ranked", RANKED.formatted(3));
        views.put("staged", """
                SELECT count(*) AS n FROM marts.orders
                WHERE EXISTS (SELECT 1 FROM staging.orders WHERE staging.orders.id = marts.orders.id)""");
    }

    /** Only 0.2 accepts it. {@link #asMeant} says how it read it. */
    void addMisreadView() {
        views.put("misread", "SELECT tags[2:][1] AS second, count(*) AS n FROM later_types GROUP BY 1");
    }

    static String asMeant(String query) {
        return query.replace("tags[2:][1]", "(tags[2:])[1]");
    }

    String text() {
        return statements("CREATE TABLE %s (%s);\n", tables)
                + statements("CREATE MATERIALIZED VIEW %s AS %s;\n", views);
    }

    private static String statements(String pattern, Map<String, String> definitions) {
        return definitions.entrySet().stream()
                .map(entry -> pattern.formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining());
    }

    private void table(String name, String columns, String query) {
        tables.put(name, columns);
        rows.put(name, query);
    }

    private static String series(int rows) {
        return "FROM generate_series(1, " + rows + ") n";
    }
}
