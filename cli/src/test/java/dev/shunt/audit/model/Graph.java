package dev.shunt.audit.model;

import java.util.EnumSet;
import java.util.Set;

/**
 * One version of the definitions. The view {@code point} shows the edition, so that a read names its own version.
 * {@code witness} shows the same from below all views that a rebuild can stop, so it stops with them and says where.
 */
public record Graph(int edition, Set<Edit> edits) {
    public static final Graph FIRST = new Graph(1, Set.of());

    /** The only order on which {@link #failingSql} fails. */
    public static final Change.PutOrder AWKWARD_ORDER = new Change.PutOrder(4242, 16, 1, "open", 77, 5L);

    /** No view reads it; it is there to fill the log. */
    private static final String BALLAST = "CREATE TABLE ballast (id INT PRIMARY KEY, filler TEXT);\n";

    private static final String TABLES = """
            CREATE TABLE heads (lane INT PRIMARY KEY, seq INT NOT NULL);
            CREATE TABLE receipts (lane INT, seq INT, PRIMARY KEY (lane, seq));
            CREATE TABLE counters (id INT PRIMARY KEY, total BIGINT NOT NULL);
            CREATE TABLE tickets (id INT PRIMARY KEY, drawn BIGINT NOT NULL);
            CREATE TABLE accounts (id BIGINT PRIMARY KEY, region TEXT NOT NULL, tier INT NOT NULL);
            CREATE TABLE orders (id BIGINT PRIMARY KEY, account BIGINT NOT NULL, day INT NOT NULL,
                status TEXT NOT NULL, quantity INT NOT NULL, amount BIGINT, note TEXT);
            """;

    private static final String VIEWS = """
            CREATE MATERIALIZED VIEW point AS SELECT lane, seq, {edition} AS edition FROM heads;
            CREATE MATERIALIZED VIEW progress AS
                SELECT lane, COUNT(*) AS commits, SUM(seq) AS total FROM receipts GROUP BY lane;
            CREATE MATERIALIZED VIEW kept AS
                SELECT id, account, day, quantity, amount{column} FROM orders WHERE status <> 'void'{filter};
            CREATE MATERIALIZED VIEW by_account AS
                SELECT account, COUNT(*) AS orders, MIN(amount) AS smallest FROM kept GROUP BY account;
            CREATE MATERIALIZED VIEW placed AS
                SELECT k.id, a.region, a.tier, k.day, k.amount FROM kept k {join} accounts a ON a.id = k.account{shift};
            CREATE MATERIALIZED VIEW daily AS
                SELECT region, day{tier}, COUNT(*) AS orders, SUM(amount) AS amount{aggregate}
                FROM placed GROUP BY region, day{tier};
            CREATE MATERIALIZED VIEW regional AS
                SELECT region, SUM(orders) AS orders, COUNT(*) AS cells FROM daily GROUP BY region;
            CREATE MATERIALIZED VIEW leaders AS SELECT region, orders FROM regional ORDER BY orders DESC, region LIMIT 3;
            CREATE MATERIALIZED VIEW marks AS SELECT lane, MAX(seq) AS seq FROM receipts GROUP BY lane;
            CREATE MATERIALIZED VIEW witness AS SELECT lane, seq, {edition} AS edition FROM marks
                UNION ALL SELECT -1, 0, 0 FROM leaders UNION ALL SELECT -1, 0, 0 FROM by_account;
            """;

    public boolean has(Edit edit) {
        return edits.contains(edit);
    }

    public Graph toggled(Edit edit, int nextEdition) {
        var next = EnumSet.noneOf(Edit.class);
        next.addAll(edits);
        if (!next.remove(edit)) {
            next.add(edit);
        }
        return new Graph(nextEdition, next);
    }

    public String sql() {
        return BALLAST + sqlWithoutATable();
    }

    public String sqlWithoutATable() {
        return TABLES
                + VIEWS.replace("{edition}", Integer.toString(edition))
                        .replace("{column}", has(Edit.COMPUTED_COLUMN) ? ", quantity > 4 AS bulky" : "")
                        .replace("{filter}", has(Edit.NARROWER_FILTER) ? " AND quantity > 2" : "")
                        .replace("{join}", has(Edit.OUTER_JOIN) ? "LEFT JOIN" : "JOIN")
                        .replace("{shift}", has(Edit.OTHER_JOIN_KEY) ? " + 1" : "")
                        .replace("{tier}", has(Edit.COARSER_GROUPING) ? "" : ", tier")
                        .replace("{aggregate}", has(Edit.NEW_AGGREGATE) ? ", MAX(amount) AS largest" : "");
    }

    public String failingSql() {
        return sql().replace(
                        " FROM orders", ", 100 / (quantity - " + AWKWARD_ORDER.quantity() + ") AS odd FROM orders");
    }

    public String invalidSql() {
        return sql().replace("FROM receipts", "FROM nowhere");
    }
}
