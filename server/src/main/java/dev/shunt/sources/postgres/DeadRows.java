package dev.shunt.sources.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * The rows of one of the server's catalogs that no query sees, as they were deleted or are not committed. The server keeps deleted
 * ones until every slot has been confirmed beyond them, and the plan of a bitmap scan counts their entries in the index.
 */
record DeadRows(Connection connection, String catalog) {
    private static final long HIGHEST_OID = 0xFFFF_FFFFL;

    private static final String EXPLAIN = """
            SET enable_seqscan = off; SET enable_indexscan = off; SET enable_bitmapscan = on;
            EXPLAIN (ANALYZE, TIMING OFF, FORMAT JSON) SELECT xmin FROM pg_catalog.%s WHERE %s;
            RESET enable_seqscan; RESET enable_indexscan; RESET enable_bitmapscan""";

    /** The column must be the first of an index. {@code oids} is an array as text. */
    boolean existWith(String column, String oids) throws SQLException {
        return exist("%s = ANY ('%s'::oid[])".formatted(column, oids));
    }

    /** The highest OID among them, or {@code known} if none has a higher one. */
    long highestOid(long known) throws SQLException {
        if (!existAbove(known)) {
            return known;
        }
        long low = known;
        long high = HIGHEST_OID;
        while (high - low > 1) {
            long middle = (low + high) / 2;
            if (existAbove(middle)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }

    private boolean existAbove(long oid) throws SQLException {
        return exist("oid > '%d'::oid".formatted(oid));
    }

    private boolean exist(String condition) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            boolean hasRows = statement.execute(EXPLAIN.formatted(catalog, condition));
            while (!hasRows && statement.getUpdateCount() >= 0) {
                hasRows = statement.getMoreResults();
            }
            try (ResultSet result = statement.getResultSet()) {
                if (result == null || !result.next()) {
                    throw new SQLException("EXPLAIN gave no plan");
                }
                JsonNode heapScan =
                        Json.read(result.getString(1), JsonNode.class).path(0).path("Plan");
                return rowsOf(heapScan.path("Plans").path(0)) > rowsOf(heapScan);
            }
        }
    }

    private static long rowsOf(JsonNode scan) {
        return scan.path("Actual Rows").asLong();
    }
}
