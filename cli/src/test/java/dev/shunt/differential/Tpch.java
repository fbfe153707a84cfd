package dev.shunt.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** TPC-H's tables, rows and 22 queries, from the generator's library. */
final class Tpch {
    /** About 60,000 line items. */
    private static final double SCALE_FACTOR = 0.01;

    private static final Map<String, String> KEYS = Map.of(
            "region", "r_regionkey",
            "nation", "n_nationkey",
            "supplier", "s_suppkey",
            "customer", "c_custkey",
            "part", "p_partkey",
            "partsupp", "ps_partkey, ps_suppkey",
            "orders", "o_orderkey",
            "lineitem", "l_orderkey, l_linenumber");

    private Tpch() {}

    static List<String> tableNames() {
        return TpchTable.getTables().stream().map(TpchTable::getTableName).toList();
    }

    static String createTable(String name) {
        String columns = TpchTable.getTable(name).getColumns().stream()
                .map(column -> column.getColumnName() + " " + typeOf(column) + " NOT NULL")
                .collect(joining(", "));
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(name, columns, KEYS.get(name));
    }

    static String firstKeyColumn(String table) {
        return KEYS.get(table).replaceFirst(",.*", "");
    }

    /** Each row as a line for COPY, with '|' between the values. The first value is the first key column. */
    static List<String> rows(String table) {
        var lines = new ArrayList<String>();
        for (TpchEntity row : TpchTable.getTable(table).createGenerator(SCALE_FACTOR, 1, 1)) {
            lines.add(row.toLine().replaceFirst("\\|$", ""));
        }
        return lines;
    }

    /** The queries by name, after the view that query 15 reads. */
    static Map<String, String> views() throws IOException {
        var views = new LinkedHashMap<String, String>();
        for (int number = 1; number <= 22; number++) {
            for (String statement : text(number).split(";", -1)) {
                if (statement.contains("CREATE OR REPLACE VIEW")) {
                    views.put("revenue", statement.substring(statement.indexOf("SELECT")));
                } else if (!statement.isBlank()) {
                    views.put("q" + number, statement);
                }
            }
        }
        return views;
    }

    /** Four parameters are loosened, because at this scale they would leave next to no rows. */
    private static String text(int number) throws IOException {
        try (InputStream file = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            return new String(file.readAllBytes(), UTF_8)
                    .replaceFirst("^--.*", "")
                    .replace("p_container = 'MED BOX'", "p_container = 'MED BAG'")
                    .replace("p_type = 'ECONOMY ANODIZED STEEL'", "p_type LIKE 'ECONOMY%'")
                    .replace("l_shipinstruct = ", "l_shipinstruct <> ")
                    .replace("> 300", "> 250");
        }
    }

    private static String typeOf(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case INTEGER -> "INT";
            case DATE -> "DATE";
            case DOUBLE -> "NUMERIC(15,2)";
            case VARCHAR ->
                "VARCHAR(%d)".formatted(column.getType().getPrecision().orElseThrow());
        };
    }
}
