package dev.shunt.planner;

import dev.shunt.testing.Postgres;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.postgresql.PGConnection;

/** The tables, rows and queries of TPC-DS, at a size that fits in memory. */
final class Tpcds {
    /** The tables whose rows are sold, returned or counted, and the columns of their keys. */
    static final Map<String, String> FACTS = new TreeMap<>(Map.of(
            "store_sales", "ss_ticket_number, ss_item_sk",
            "store_returns", "sr_ticket_number, sr_item_sk",
            "catalog_sales", "cs_order_number, cs_item_sk",
            "catalog_returns", "cr_order_number, cr_item_sk",
            "web_sales", "ws_order_number, ws_item_sk",
            "web_returns", "wr_order_number, wr_item_sk",
            "inventory", "inv_item_sk, inv_date_sk, inv_warehouse_sk"));

    private static final double SCALE = 0.01;

    /** Four of the 99 come in two parts. */
    private static final Set<Integer> IN_TWO_PARTS = Set.of(14, 23, 24, 39);

    /** Some tables are large at any scale. Demographics are folded onto their first rows, in which every attribute that is asked about varies. */
    private static final int DEMOGRAPHICS = 1400;

    private static final String TRIMMING = """
            DELETE FROM date_dim WHERE d_year NOT BETWEEN 1998 AND 2003;
            DELETE FROM time_dim WHERE t_second <> 0;
            DELETE FROM inventory WHERE inv_item_sk > 200;
            DELETE FROM web_sales WHERE ws_ext_sales_price = 0;
            UPDATE web_page SET wp_char_count = 5100;
            ANALYZE""";

    private static final List<Table> TABLES = Table.getBaseTables().stream()
            .filter(table -> table != Table.DBGEN_VERSION)
            .toList();

    private Tpcds() {}

    static List<String> queryNames() {
        return IntStream.rangeClosed(1, 99)
                .boxed()
                .flatMap(number -> IN_TWO_PARTS.contains(number)
                        ? Stream.of(number + "a", number + "b")
                        : Stream.of(number.toString()))
                .map(name -> "q" + name)
                .toList();
    }

    /** The text is Spark's. It is changed only where PostgreSQL would refuse it. */
    static String query(String name) throws IOException {
        try (InputStream file = Tpcds.class.getResourceAsStream("/tpcds/" + name + ".sql")) {
            String sql = new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .strip()
                    .replace('`', '"')
                    .replaceAll("(?i)interval (\\d+) days?", "interval '$1 days'")
                    .replace("c_last_review_date", "c_last_review_date_sk")
                    .replaceAll(
                            "(?s)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\))( AS lochierarchy.*WHEN )lochierarchy",
                            "$1$2$1");
            return withAliases(sql);
        }
    }

    static String definitions() {
        return TABLES.stream()
                .map(table -> "CREATE TABLE %s (%s, PRIMARY KEY (%s));\n"
                        .formatted(
                                table.getName(),
                                Stream.of(table.getColumns())
                                        .map(column -> column.getName() + " " + type(column))
                                        .collect(Collectors.joining(", ")),
                                FACTS.getOrDefault(table.getName(), table.getColumns()[0].getName())))
                .collect(Collectors.joining());
    }

    static void load(Connection postgres) throws SQLException, IOException {
        Postgres.execute(postgres, definitions());
        for (Table table : TABLES) {
            Results rows = Results.constructResults(
                    table, Session.getDefaultSession().withScale(SCALE).withTable(table));
            String text = StreamSupport.stream(rows.spliterator(), false)
                    .filter(family -> !family.isEmpty())
                    .limit(table == Table.CUSTOMER_DEMOGRAPHICS ? DEMOGRAPHICS : Long.MAX_VALUE)
                    .map(family -> line(table, family.getFirst()))
                    .collect(Collectors.joining());
            postgres.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table.getName() + " FROM STDIN", new StringReader(text));
        }
        Postgres.execute(postgres, TRIMMING);
    }

    private static String line(Table table, List<String> values) {
        return IntStream.range(0, values.size())
                .mapToObj(index -> {
                    String column = table.getColumns()[index].getName();
                    String value = values.get(index);
                    if (value != null && column.endsWith("_cdemo_sk")) {
                        return Integer.toString(1 + Integer.parseInt(value) % DEMOGRAPHICS);
                    }
                    return value == null
                            ? "\\N"
                            : column.endsWith("_time_sk") && table != Table.TIME_DIM
                                    ? Integer.toString(Integer.parseInt(value) / 60 * 60)
                                    : value;
                })
                .collect(Collectors.joining("\t", "", "\n"));
    }

    private static String type(Column column) {
        var type = column.getType();
        return switch (type.getBase()) {
            case IDENTIFIER, INTEGER -> "INT";
            case DATE, TIME -> type.getBase().name();
            case DECIMAL ->
                "NUMERIC(%d,%d)"
                        .formatted(
                                type.getPrecision().orElseThrow(),
                                type.getScale().orElseThrow());
            case CHAR, VARCHAR ->
                "%s(%d)".formatted(type.getBase(), type.getPrecision().orElseThrow());
        };
    }

    /** Names each subquery in FROM that has no name. */
    private static String withAliases(String sql) {
        var named = new StringBuilder(sql);
        for (MatchResult start : Pattern.compile("(?i)\\bFROM\\s*\\(")
                .matcher(sql)
                .results()
                .toList()
                .reversed()) {
            int end = start.end();
            for (int open = 1; open > 0; end++) {
                open += named.charAt(end) == '(' ? 1 : named.charAt(end) == ')' ? -1 : 0;
            }
            if (named.substring(end).matches("(?is)\\s*(\\)|(WHERE|GROUP|ORDER|LIMIT)\\b|$).*")) {
                named.insert(end, " unnamed");
            }
        }
        return named.toString();
    }
}
