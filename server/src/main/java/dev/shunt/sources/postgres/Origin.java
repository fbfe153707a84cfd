package dev.shunt.sources.postgres;

import dev.shunt.sources.sink.ColumnMatcher;
import dev.shunt.sources.sink.ColumnMatcher.Match;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Target;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A table on the server, checked to be one whose stream can keep its target equal to it.
 *
 * @param name as the declaration has it
 * @param match which of its columns each of the target's comes from
 * @param columns those columns. Here and in the position they go by their names on the server
 * @param money the columns of that type there, each with the decimals that the server's locale gives it
 * @param select gives those columns of the rows that the publication covers
 * @param coverage as it was before any snapshot of this run
 */
record Origin(
        Target target,
        long oid,
        String name,
        Match match,
        List<String> columns,

        Map<String, Integer> money,
        String select,
        Coverage coverage) {
    /** Of a table's index. A deferrable key will not do: changes come row by row, and for a moment two rows could share it. */
    static final String IS_IDENTITY =
            "indimmediate AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END";

    /** A name that begins so leaves out the tables that inherit from it, as in a query. */
    private static final Pattern ONLY = Pattern.compile("(?i)^ONLY\\s+");

    /** Of a table {@code c}. Their changes come under their own names, and may have the same keys. */
    static final String HAS_HEIRS = "(c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid))";

    /** Row filters and column lists came with PostgreSQL 15, hence the detour through JSON. */
    private static final String TABLE = """
            SELECT c.oid, format('%s%I.%I', CASE c.relkind WHEN 'p' THEN '' ELSE 'ONLY ' END, schemaname, tablename),
                   coalesce(to_jsonb(t) ->> 'rowfilter', 'true'), coalesce(to_jsonb(t) -> 'attnames', 'null'),
                   p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate, HAS_HEIRS
            FROM pg_publication p JOIN pg_publication_tables t USING (pubname)
            JOIN pg_namespace n ON nspname = schemaname JOIN pg_class c ON relnamespace = n.oid AND relname = tablename
            WHERE pubname = ? AND c.oid = to_regclass(?)""".replace("HAS_HEIRS", HAS_HEIRS);

    /** PostgreSQL 18 lists a generated column only if it sends it. Earlier versions may list one, and never do. */
    private static final String COLUMNS = """
            SELECT attname, (attgenerated = '' OR attgenerated = 's' AND current_setting('server_version_num')::int >= 180000)
                AND (listed = 'null' OR listed @> to_jsonb(attname))
            FROM pg_attribute, CAST(? AS jsonb) listed WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped
            ORDER BY attnum""";

    private static final String MONEY_COLUMNS = """
            SELECT attname, scale(0::money::numeric) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            WHERE attrelid = ?::oid AND typoutput = 'cash_out'::regproc""";

    private static final String IDENTITY = """
            SELECT attname FROM pg_class c JOIN pg_index i ON indrelid = c.oid
            JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])
            WHERE c.oid = ?::oid AND\s""" + IS_IDENTITY + " ORDER BY array_position(indkey::int2[], attnum)";

    /** Those that have no log, or whose changes name a row by another key than the table's. */
    private static final String UNFIT_PARTITIONS = """
            WITH RECURSIVE tree AS (SELECT ?::oid AS oid UNION ALL SELECT inhrelid FROM tree
                JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid AND relispartition),
            keys AS (SELECT c.oid, array_agg(attname ORDER BY attname) AS key FROM tree JOIN pg_class c USING (oid)
                JOIN pg_index ON indrelid = c.oid JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])
                WHERE %s GROUP BY c.oid)
            SELECT oid::regclass, relkind = 'r' AND relpersistence = 'p' FROM tree JOIN pg_class USING (oid) LEFT JOIN keys USING (oid)
            WHERE relkind <> 'p' AND (relkind <> 'r' OR relpersistence <> 'p'
                OR relreplident <> 'f' AND key <> (SELECT key FROM keys WHERE oid = ?::oid))""".formatted(IS_IDENTITY);

    /** Its row of {@link #TABLE}, which begins with its OID. */
    static String[] published(Server server, String name) throws SQLException {
        List<String[]> found = server.query(TABLE, server.publication(), tableIn(name));
        if (found.isEmpty()) {
            throw Halt.stopped(
                    "the server has no publication %s with a table %s".formatted(server.publication(), name));
        }
        return found.getFirst();
    }

    /** The rows here may be all that is left of it, so a table that takes its name later must not replace them unasked. */
    static void requireNotDropped(Server server, String name, long oid) throws SQLException {
        if (server.query(
                        "SELECT 1 FROM pg_class WHERE oid IN (?::oid, to_regclass(?))",
                        Long.toString(oid),
                        tableIn(name))
                .isEmpty()) {
            throw Halt.untilReset(
                    List.of(name),
                    "%s was dropped; once it is there again, shunt reset-source copies the tables again"
                            .formatted(onServer(name)));
        }
    }

    static List<String> sentColumns(Server server, String[] published) throws SQLException {
        return server.query(COLUMNS, published[3], published[0]).stream()
                .filter(column -> column[1].equals("t"))
                .map(column -> column[0])
                .toList();
    }

    static Origin find(Server server, String name, Target target) throws SQLException {
        String[] table = published(server, name);
        if (!table[4].equals("t")) {
            throw Halt.stopped(
                    "publication %s must publish insert, update, delete and truncate".formatted(server.publication()));
        }
        if (table[5].equals("t") && !isOnly(name)) {
            throw Halt.stopped(
                    ("other tables inherit from %1$s, and their changes are not sent as its own; declare it as"
                                    + " \"ONLY %1$s\", follow each of them too, and unite them in a view")
                            .formatted(name));
        }
        if (target.hasRowId()) {
            throw lacksKey(target.name(), name);
        }
        List<String[]> onServer = server.query(COLUMNS, table[3], table[0]);
        Match match = match(onServer, name, target.matcher());
        List<String> key = match.fields(target.keyColumns());
        long oid = Long.parseLong(table[0]);
        Coverage coverage = server.catalog().read(oid, name, Coverage.NONE).coverage();
        if (coverage.uniqueKeysOn(key).isEmpty() || !namesRowsBy(server, table[0], key)) {
            requireSameKey(server, table[0], name, target, key);
        }
        requireFitPartitions(server, table[0], name);
        List<String> columns = sharedColumns(onServer, name, match);
        String select = "SELECT %s FROM %s WHERE (%s)"
                .formatted(
                        columns.stream().map(Connections::quote).collect(Collectors.joining(", ")), table[1], table[2]);
        target.learn(CatalogFacts.read(server, oid));
        return new Origin(
                target,
                oid,
                name,
                match,
                columns,
                server.query(MONEY_COLUMNS, table[0]).stream()
                        .collect(Collectors.toMap(column -> column[0], column -> Integer.valueOf(column[1]))),
                select,
                coverage);
    }

    /** Stops as {@link #find} would for want of a column. A table that the server does not publish yet passes. */
    static void requireColumns(Server server, String name, ColumnMatcher matcher) throws SQLException {
        for (String[] table : server.query(TABLE, server.publication(), tableIn(name))) {
            var _ = match(server.query(COLUMNS, table[3], table[0]), name, matcher);
        }
    }

    static Halt lacksKey(String table, String name) {
        return Halt.stopped(
                "%s needs a primary key to follow %s, which must have the same as its key or replica identity, and not deferrable"
                        .formatted(table, onServer(name)));
    }

    private static Match match(List<String[]> onServer, String name, ColumnMatcher matcher) {
        return matcher.require(onServer.stream().map(column -> column[0]).toList(), onServer(name));
    }

    private static String onServer(String name) {
        return tableIn(name) + " on the server";
    }

    static boolean isOnly(String name) {
        return ONLY.matcher(name).find();
    }

    static String tableIn(String name) {
        return ONLY.matcher(name).replaceFirst("");
    }

    Set<String> key() {
        return Set.copyOf(match.fields(target.keyColumns()));
    }

    /** Stops the source if a followed column is not among those that the server now has or sends. */
    void requireColumnsAmong(Collection<String> names) {
        for (int column = 0; column < target.columns().size(); column++) {
            if (match.field(column) != null && !names.contains(match.field(column))) {
                throw target.matcher().lacks(column, onServer(name));
            }
        }
    }

    Coverage.Reading read(OriginCatalog catalog, Coverage earlier) throws SQLException {
        return catalog.read(oid, name, earlier);
    }

    /** Only a value of varying length can be stored apart from its row, and so be left out of an update. */
    Set<String> largeColumns(Connection connection) throws SQLException {
        String sql = "SELECT attname FROM pg_attribute WHERE attrelid = ?::oid AND attlen < 0";
        return Server.query(connection, sql, Long.toString(oid)).stream()
                .map(column -> column[0])
                .collect(Collectors.toSet());
    }

    private static void requireFitPartitions(Server server, String oid, String name) throws SQLException {
        List<String[]> unfit = server.query(UNFIT_PARTITIONS, oid, oid);
        if (!unfit.isEmpty()) {
            throw Halt.stopped("partition %s of %s %s"
                    .formatted(
                            unfit.getFirst()[0],
                            name,
                            unfit.getFirst()[1].equals("t")
                                    ? "needs the table's key as its replica identity"
                                    : "is unlogged or foreign, so its changes are not sent"));
        }
    }

    /** The columns of the table's primary key or replica identity, in their order. */
    static List<String> identity(Server server, String oid) throws SQLException {
        return server.query(IDENTITY, oid).stream().map(row -> row[0]).toList();
    }

    /** Whether a deletion is sent with all these columns. */
    private static boolean namesRowsBy(Server server, String oid, List<String> key) throws SQLException {
        return identity(server, oid).containsAll(key)
                || !server.query("SELECT 1 FROM pg_class WHERE oid = ?::oid AND relreplident = 'f'", oid)
                        .isEmpty();
    }

    private static void requireSameKey(Server server, String oid, String name, Target target, List<String> key)
            throws SQLException {
        if (!Set.copyOf(identity(server, oid)).equals(Set.copyOf(key))) {
            throw Halt.stopped(("%s has the key %s, so %s on the server needs that as its primary key or its"
                            + " replica identity, and not deferrable. Another unique index will do if its columns are NOT NULL, and in the replica identity")
                    .formatted(target.name(), key, name));
        }
    }

    private static List<String> sharedColumns(List<String[]> onServer, String name, Match match) {
        List<String[]> shared =
                onServer.stream().filter(column -> match.uses(column[0])).toList();
        for (String[] column : shared) {
            if (!column[1].equals("t")) {
                throw Halt.stopped(("column %s of %s is generated or not published, so its changes are not sent;"
                                + " make it local, or publish it, which for a generated column takes PostgreSQL 18")
                        .formatted(column[0], name));
            }
        }
        return shared.stream().map(column -> column[0]).toList();
    }
}
