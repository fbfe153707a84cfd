package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.TableText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Defines a PostgreSQL source's tables after their origins. */
public final class TableImport {
    /** A domain counts as its base type. */
    private static final String TYPES = """
            WITH RECURSIVE typed AS (SELECT attname, attnotnull, atttypid AS type, atttypmod AS modifier FROM pg_attribute
                WHERE attrelid = ?::oid AND attnum > 0
                UNION ALL SELECT attname, attnotnull, typbasetype, typtypmod FROM typed JOIN pg_type ON oid = type AND typtype = 'd')
            SELECT attname, attnotnull, CASE WHEN type >= 16384 THEN CASE typcategory WHEN 'A' THEN 'text[]' ELSE 'text' END
                WHEN type = 'money'::regtype THEN 'numeric' WHEN type = '"char"'::regtype THEN 'text' ELSE format_type(type, modifier) END
            FROM typed JOIN pg_type ON oid = type AND typtype <> 'd'""";

    private final Server server;
    private final SourceSpec source;

    private TableImport(Server server, SourceSpec source) {
        this.server = server;
        this.source = source;
    }

    /** A CREATE TABLE for each of these. */
    public static SortedMap<String, String> define(SourceSpec source, Collection<String> tables) throws SQLException {
        var definitions = new TreeMap<String, String>();
        try (var server = new Server(source.postgres().orElseThrow())) {
            for (String table : tables) {
                definitions.put(table, new TableImport(server, source).define(table));
            }
        }
        return definitions;
    }

    private String define(String table) throws SQLException {
        String[] origin = Origin.published(server, source.tables().get(table));
        var types = new HashMap<String, String>();
        for (String[] column : server.query(TYPES, origin[0])) {
            types.put(
                    column[0],
                    (TableText.isType(column[2]) ? column[2] : "text") + (column[1].equals("t") ? " NOT NULL" : ""));
        }
        var lines = new ArrayList<String>();
        for (String column : Origin.sentColumns(server, origin)) {
            lines.add(nameOf(table, column) + " " + types.get(column));
        }
        var key = new ArrayList<String>();
        for (String column : Origin.identity(server, origin[0])) {
            key.add(nameOf(table, column));
        }
        if (key.isEmpty()) {
            throw Origin.lacksKey(table, source.tables().get(table));
        }
        var name = new ArrayList<String>();
        for (String part : TableText.partsOf(table)) {
            name.add(quote(part));
        }
        return TableText.of(name, lines, key);
    }

    private String nameOf(String table, String onServer) throws SQLException {
        return quote(source.columnFor(table, onServer));
    }

    /** Only if it needs that. */
    private String quote(String name) throws SQLException {
        return server.query("SELECT quote_ident(?)", name).getFirst()[0];
    }
}
