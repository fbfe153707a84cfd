package dev.shunt.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/** Reads a table's {@link Coverage} from the server's catalog, as one connection sees it. {@link HeartbeatQuery} has the same queries. */
record OriginCatalog(Connection connection, String publication) {
    /** A partition may be published through its ancestors. Schemas can be since PostgreSQL 15. */
    private static final String MEMBERSHIP = """
            WITH RECURSIVE line AS (SELECT ?::oid AS oid UNION SELECT inhparent FROM pg_inherits JOIN line ON inhrelid = oid)
            SELECT concat_ws(' ', p.oid, p.xmin,
                (SELECT string_agg(r.oid::text, ',' ORDER BY r.oid) FROM pg_publication_rel r
                 WHERE prpubid = p.oid AND prrelid IN (TABLE line)), %s),
                %s AND (?::boolean OR NOT %s), concat((%s)),
                (SELECT string_agg(DISTINCT attrelid || '/' || a.xmin, ',') FROM line JOIN pg_class l USING (oid)
                 JOIN pg_attribute a ON attrelid = l.oid AND attnum > 0 AND NOT attisdropped
                 WHERE l.oid = c.oid OR l.relkind = 'p'), %s
            FROM pg_publication p, pg_class c WHERE pubname = ? AND c.oid = ?::oid AND relpersistence = 'p' AND %s""";

    /** Moving a table to another schema writes its row in pg_depend anew. */
    private static final String SCHEMAS = """
            (SELECT string_agg(n.oid || '/' || d.xmin, ',' ORDER BY n.oid, objid) FROM pg_publication_namespace n
             JOIN pg_depend d ON refobjid = pnnspid AND refclassid = 'pg_namespace'::regclass
             WHERE pnpubid = p.oid AND classid = 'pg_class'::regclass AND objid IN (TABLE line))""";

    /** Publishing a table's schema lifts its row filter. */
    private static final String HAS_FILTER =
            "EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid AND prqual IS NOT NULL)";

    /** A partition can get one by being named, or from an ancestor that is. */
    private static final String MAY_GET_FILTER = """
            relispartition AND NOT puballtables
            AND (pubviaroot OR NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid))""";

    /**
     * If either is taken back, the statistics count the rows deleted from any publication, though late or never. A visit to a
     * published schema leaves a trace in pg_depend. After that count come the schemas and the tables whose {@link DeadRows} tell at once.
     */
    private static final String WITHDRAWALS = """
            CASE WHEN %1$s THEN pg_stat_get_tuples_deleted('pg_publication_namespace'::regclass)
                    + (SELECT coalesce(sum(d.xmin::text::bigint), 0) FROM pg_depend d
                       WHERE classid = 'pg_class'::regclass AND objid = c.oid AND refclassid = 'pg_namespace'::regclass) ELSE 0 END
            + CASE WHEN %2$s THEN pg_stat_get_tuples_deleted('pg_publication_rel'::regclass) ELSE 0 END,
            CASE WHEN %1$s THEN ARRAY(SELECT l.relnamespace FROM line JOIN pg_class l USING (oid)) END,
            CASE WHEN %2$s THEN ARRAY(TABLE line) END""".formatted(HAS_FILTER, MAY_GET_FILTER);

    /** A constraint outlasts REINDEX CONCURRENTLY, which its index does not. */
    private static final String KEY = """
            SELECT min(coalesce(k.oid, indexrelid)::bigint) FROM pg_index
            LEFT JOIN pg_constraint k ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
            WHERE indrelid = c.oid AND\s""" + Origin.IS_IDENTITY;

    /**
     * Whether the partition of {@code i} was created as one. A table that was attached may have brought rows along. Attaching
     * writes the rows of all its live columns anew, whereas one that was created has some from an earlier command of the same
     * transaction. An attempt to change a row, even one that is rolled back, overwrites the number of its command.
     */
    static final String WAS_CREATED = """
            i.xmax = 0 AND EXISTS (SELECT FROM pg_attribute a WHERE attrelid = inhrelid AND attnum < 0 AND a.xmin = i.xmin)
            AND EXISTS (SELECT FROM pg_attribute a WHERE attrelid = inhrelid AND attnum > 0 AND NOT attisdropped
                AND a.xmax = 0 AND a.xmin = i.xmin AND a.cmin::text::bigint < i.cmin::text::bigint)""";

    /**
     * Whether TRUNCATE made the file of {@code c}. It gives the next numbers to the files of the table's large values and
     * indexes. A rewrite, as by SET LOGGED, first spends two on the types of a transient table. Other connections take
     * numbers too, which can only make a truncation seem a rewrite. A move to another tablespace spends none, but keeps the
     * count of pages that a rewrite has left.
     */
    private static final String WAS_TRUNCATED = """
            relfilenode <> oid AND (relpages = 0 OR NOT EXISTS (SELECT FROM pg_tablespace s WHERE s.oid >= 16384))
            AND (SELECT min(part.relfilenode::bigint) - c.relfilenode::bigint FROM pg_class part
                WHERE part.oid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid) || c.reltoastrelid))
                BETWEEN 1 AND 2
            AND NOT EXISTS (SELECT FROM pg_attribute a WHERE attrelid = oid AND attnum > 0
                AND age(a.xmin) BETWEEN 0 AND age(c.xmin))""";

    static final String PARTITIONS = """
            WITH RECURSIVE tree AS (SELECT ?::oid AS oid, false AS attached, NULL::text AS attachment
                UNION ALL SELECT inhrelid, attached OR NOT (%s), i.xmin::text
                FROM tree JOIN pg_inherits i ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid AND relispartition)
            SELECT oid, attachment, CASE WHEN relkind = 'r' THEN relfilenode END, CASE WHEN %s THEN c.xmin END,
                CASE WHEN relkind = 'p' THEN NULL WHEN relkind <> 'r' OR relpersistence <> 'p' THEN 'unlogged'
                    WHEN attached AND oid <> ALL (?::oid[]) THEN CASE WHEN pg_relation_size(oid) > 0 THEN 'filled' END END
            FROM tree JOIN pg_class c USING (oid)""".formatted(WAS_CREATED, WAS_TRUNCATED);

    /**
     * Arrays, domains, composites and ranges may all hold an enum. The server's own types have numbers below 16384. Some
     * changes of type keep the file and yet print its values otherwise, but not one between VARCHAR and TEXT.
     */
    static final String COLUMNS = """
            SELECT attname, attnum,
                concat_ws(':', nullif(nullif(atttypid, 'text'::regtype), 'varchar'::regtype), CASE WHEN atttypid >= 16384 THEN (
                    WITH RECURSIVE used AS (SELECT a.atttypid AS oid UNION SELECT held FROM used JOIN pg_type t USING (oid),
                        LATERAL (VALUES (typelem), (typbasetype)
                            UNION ALL SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = typrelid AND f.attnum > 0
                            UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid) parts (held))
                    SELECT string_agg(mark, ',' ORDER BY mark) FROM (
                        SELECT e.oid || '/' || e.xmin FROM used JOIN pg_enum e ON enumtypid = used.oid
                        UNION ALL SELECT f.attrelid || '.' || f.attnum FROM used JOIN pg_type USING (oid)
                        JOIN pg_attribute f ON f.attrelid = typrelid AND f.attnum > 0 AND NOT f.attisdropped) marks (mark)) END)
            FROM pg_attribute a WHERE attrelid = ?::oid AND attnum > 0""";

    /** For a type as {@link #COLUMNS} gives it. One of the server's own is just its number. */
    static String digestOf(String type) {
        return UUID.nameUUIDFromBytes(type.getBytes(UTF_8)).toString();
    }

    /** {@code name} is the table's in the declaration. Partitions that {@code earlier} lacks are new. */
    Coverage.Reading read(long oid, String name, Coverage earlier) throws SQLException {
        String table = Long.toString(oid);
        String membership = membership(
                connection.getMetaData().getDatabaseMajorVersion() >= 15,
                "c.oid = to_regclass(?)",
                "c.oid IN (SELECT relid FROM pg_get_publication_tables(pubname::text))");
        List<String[]> published = Server.query(
                connection,
                membership,
                table,
                Origin.tableIn(name),
                Boolean.toString(Origin.isOnly(name)),
                publication,
                table);
        Coverage.Reading reading = readingOf(
                published,
                Server.query(
                        connection,
                        PARTITIONS,
                        table,
                        array(earlier.attachments().keySet())),
                Server.query(connection, COLUMNS, table),
                published.isEmpty()
                        ? Optional.empty()
                        : lastWithdrawn(published.getFirst()[5], published.getFirst()[6], earlier),
                earlier);
        return new Coverage.Reading(
                reading.coverage().withUniqueKeys(UniqueKey.allOf(connection, oid)),
                reading.hasItsName(),
                reading.unsent(),
                reading.writers());
    }

    /** The last two are conditions on the table {@code c}. */
    static String membership(boolean hasSchemas, String hasItsName, String isPublished) {
        return MEMBERSHIP.formatted(
                hasSchemas ? SCHEMAS : "NULL",
                hasItsName,
                Origin.HAS_HEIRS,
                KEY,
                hasSchemas ? WITHDRAWALS : "0, NULL, NULL",
                isPublished);
    }

    /** From the rows of the three queries. */
    static Coverage.Reading readingOf(
            List<String[]> published,
            List<String[]> partitions,
            List<String[]> columns,
            Optional<Long> lastWithdrawn,
            Coverage earlier) {
        String[] root = published.isEmpty() ? new String[] {"", "f", "", "", "0", null, null} : published.getFirst();

        var attachments = new TreeMap<Long, Long>();
        var files = new TreeMap<Long, Long>();
        var writers = new TreeMap<Long, Long>();
        var unsent = new TreeSet<Long>();
        for (String[] row : partitions) {
            long partition = Long.parseLong(row[0]);
            number(row[1]).ifPresent(transaction -> attachments.put(partition, transaction));
            number(row[2]).ifPresent(file -> files.put(partition, file));
            number(row[3]).ifPresent(transaction -> writers.put(partition, transaction));
            if ("unlogged".equals(row[4])
                    || ("filled".equals(row[4]) && !earlier.attachments().containsKey(partition))) {
                unsent.add(partition);
            }
        }

        var numbers = new TreeMap<String, Integer>();
        var types = new TreeMap<String, String>();
        for (String[] column : columns) {
            numbers.put(column[0], Integer.parseInt(column[1]));
            if (!column[2].isEmpty()) {
                types.put(column[0], digestOf(column[2]));
            }
        }
        var structure = new Coverage.Structure(
                root[2],
                attachments,
                types,
                Optional.of(lineage(root[3])),
                number(root[4]),
                lastWithdrawn,
                Optional.empty());
        return new Coverage.Reading(
                new Coverage(root[0], files, numbers, Optional.of(structure)), "t".equals(root[1]), unsent, writers);
    }

    /** Each of the arrays is null if none of its kind can change the table's row filter. */
    private Optional<Long> lastWithdrawn(String schemas, String tables, Coverage earlier) throws SQLException {
        var ofSchemas = new DeadRows(connection, "pg_publication_namespace");
        var ofTables = new DeadRows(connection, "pg_publication_rel");
        long last = 0;
        if (schemas != null && ofSchemas.existWith("pnnspid", schemas)) {
            last = ofSchemas.highestOid(earlier.lastWithdrawn());
        }
        if (tables != null && ofTables.existWith("prrelid", tables)) {
            last = Math.max(last, ofTables.highestOid(earlier.lastWithdrawn()));
        }
        return Optional.of(last).filter(oid -> oid > 0);
    }

    private static Map<Long, List<Long>> lineage(String pairs) {
        var lineage = new TreeMap<Long, List<Long>>();
        for (String pair : pairs.isEmpty() ? new String[0] : pairs.split(",", -1)) {
            String[] numbers = pair.split("/", -1);
            lineage.computeIfAbsent(Long.valueOf(numbers[0]), _ -> new ArrayList<>())
                    .add(Long.valueOf(numbers[1]));
        }
        return lineage;
    }

    private static Optional<Long> number(String text) {
        return Optional.ofNullable(text).map(Long::valueOf);
    }

    private static String array(Set<Long> oids) {
        return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    }
}
