package dev.shunt.sources.connector;

import java.util.Map;

/** A connector's {@code column.include.list} and {@code column.exclude.list}. */
public final class ColumnLists {
    private ColumnLists() {}

    /** @param table with its schema or database */
    public static boolean letThrough(Map<String, String> connector, String table, String column) {
        return Demands.listAgainst(table + "." + column, "column", new ConnectorSettings(connector))
                .isEmpty();
    }
}
