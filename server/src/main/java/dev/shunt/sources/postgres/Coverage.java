package dev.shunt.sources.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What in the server's catalog makes a table's stream complete. The stream says nothing when this changes, so it is
 * noted at the copy and compared from then on. It goes by identities that no edit brings back, so an edit that was undone
 * while nobody looked is found too.
 *
 * @param membership the version of the publication's row, and the rows that put the table in it; empty if none does
 * @param files for the table or each partition, the file that holds it, which TRUNCATE and any rewriting replace
 * @param columns the number of each, which one that is dropped and added again does not keep
 */
record Coverage(String membership, Map<Long, Long> files, Map<String, Integer> columns) {
    static final Coverage NONE = new Coverage("", Map.of(), Map.of());

    /** A partition may be published through its ancestors. Schemas can be since PostgreSQL 15. */
    private static final String MEMBERSHIP = """
            WITH RECURSIVE line AS (SELECT ?::oid AS oid UNION SELECT inhparent FROM pg_inherits JOIN line ON inhrelid = oid)
            SELECT concat_ws(' ', p.oid, p.xmin,
                (SELECT string_agg(r.oid::text, ',' ORDER BY r.oid) FROM pg_publication_rel r
                 WHERE prpubid = p.oid AND prrelid IN (TABLE line)), %s)
            FROM pg_publication p, pg_class c WHERE pubname = ? AND c.oid = ?::oid AND relpersistence = 'p'
              AND c.oid IN (SELECT relid FROM pg_get_publication_tables(pubname::text))""";

    /** Moving a table to another schema writes its row in pg_depend anew. */
    private static final String SCHEMAS = """
            (SELECT string_agg(n.oid || '/' || d.xmin, ',' ORDER BY n.oid, objid) FROM pg_publication_namespace n
             JOIN pg_depend d ON refobjid = pnnspid AND refclassid = 'pg_namespace'::regclass
             WHERE pnpubid = p.oid AND classid = 'pg_class'::regclass AND objid IN (TABLE line))""";

    /**
     * A table that was attached may have brought rows along. Attaching writes the rows of all its columns anew, whereas
     * one that was created as a partition has some from an earlier command of the same transaction.
     */
    private static final String PARTITIONS = """
            WITH RECURSIVE tree AS (SELECT ?::oid AS oid, false AS attached
                UNION ALL SELECT inhrelid, attached OR NOT EXISTS (SELECT FROM pg_attribute a WHERE attrelid = inhrelid
                    AND attnum > 0 AND a.xmin = i.xmin AND a.cmin::text::bigint < i.cmin::text::bigint)
                FROM tree JOIN pg_inherits i ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid AND relispartition)
            SELECT oid, relfilenode, c.xmin, CASE WHEN attached AND oid <> ALL (?::oid[]) THEN pg_relation_size(oid) > 0 END
            FROM tree JOIN pg_class c USING (oid) WHERE relkind = 'r'""";

    private static final String COLUMNS = """
            SELECT attname, attnum, EXISTS (SELECT FROM pg_attribute part
                WHERE part.attrelid = ANY (?::oid[]) AND part.attname = a.attname AND part.atthasmissing)
            FROM pg_attribute a WHERE attrelid = ?::oid AND attnum > 0""";

    /**
     * How the catalog stood at one time.
     *
     * @param filled the partitions that are new and came with rows
     * @param defaulted the columns that were added with a value for the rows that were there
     */
    record Reading(Coverage coverage, Set<Long> filled, Set<String> defaulted) {}

    /** One from a backup of format 2 has no columns, so its table is copied again. */
    Coverage {
        columns = Objects.requireNonNullElse(columns, Map.of());
    }

    /** Reads the catalog, to be compared with this. */
    Reading read(Server server, long oid) throws SQLException {
        String table = Long.toString(oid);
        List<String[]> published = server.query(
                MEMBERSHIP.formatted(server.publishesSchemas() ? SCHEMAS : "NULL"), table, server.publication(), table);
        var found = new TreeMap<Long, Long>();
        var filled = new TreeSet<Long>();
        for (String[] partition : partitions(server, oid)) {
            found.put(Long.parseLong(partition[0]), Long.parseLong(partition[1]));
            if ("t".equals(partition[3])) {
                filled.add(Long.parseLong(partition[0]));
            }
        }
        var numbers = new TreeMap<String, Integer>();
        var defaulted = new TreeSet<String>();
        for (String[] column : server.query(COLUMNS, array(found.keySet()), table)) {
            numbers.put(column[0], Integer.parseInt(column[1]));
            if (column[2].equals("t")) {
                defaulted.add(column[0]);
            }
        }
        return new Reading(
                new Coverage(published.isEmpty() ? "" : published.getFirst()[0], found, numbers), filled, defaulted);
    }

    /** Takes in the new files of a TRUNCATE of the whole table, which the stream does tell of. */
    Coverage afterTruncation(Server server, long oid, long transaction) throws SQLException {
        var next = new TreeMap<>(files);
        for (String[] partition : partitions(server, oid)) {
            if (Long.parseLong(partition[2]) == transaction) {
                next.put(Long.parseLong(partition[0]), Long.parseLong(partition[1]));
            }
        }
        return new Coverage(membership, next, columns);
    }

    /** What has happened since to what the server publishes, if anything. Only a person can say whether that was meant. */
    Optional<String> gapBefore(Reading later) {
        if (later.coverage.membership.isEmpty()) {
            return Optional.of("it was dropped, or taken out of the publication");
        } else if (!later.coverage.membership.equals(membership)) {
            return Optional.of("the publication was edited, or the table left its schema");
        }
        return Optional.empty();
    }

    /** False if a partition has gone or has come with rows, or a file was truncated or rewritten. */
    boolean hasSameRowsAs(Reading later) {
        return later.coverage.files.entrySet().containsAll(files.entrySet()) && later.filled.isEmpty();
    }

    private List<String[]> partitions(Server server, long oid) throws SQLException {
        return server.query(PARTITIONS, Long.toString(oid), array(files.keySet()));
    }

    private static String array(Set<Long> oids) {
        return oids.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    }
}
