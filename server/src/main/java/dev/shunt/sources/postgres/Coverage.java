package dev.shunt.sources.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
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
 * @param files for each partition, the file that holds it, which TRUNCATE replaces
 */
record Coverage(String membership, Map<Long, Long> files) {
    static final Coverage NONE = new Coverage("", Map.of());

    /** A partition may be published through its ancestors. Schemas can be since PostgreSQL 15. */
    private static final String MEMBERSHIP = """
            WITH RECURSIVE line AS (SELECT ?::oid AS oid UNION SELECT inhparent FROM pg_inherits JOIN line ON inhrelid = oid)
            SELECT concat_ws(' ', p.oid, p.xmin,
                (SELECT string_agg(r.oid::text, ',' ORDER BY r.oid) FROM pg_publication_rel r
                 WHERE prpubid = p.oid AND prrelid IN (TABLE line)), %s)
            FROM pg_publication p, pg_class c WHERE pubname = ? AND c.oid = ?::oid AND relpersistence = 'p'
              AND c.oid IN (SELECT relid FROM pg_get_publication_tables(pubname::text))""";

    private static final String SCHEMAS = """
            (SELECT string_agg(n.oid::text, ',' ORDER BY n.oid) FROM pg_publication_namespace n
             WHERE pnpubid = p.oid AND pnnspid IN (SELECT relnamespace FROM pg_class JOIN line USING (oid)))""";

    /** A table that was attached by a later transaction than made its row type may have brought rows along. */
    private static final String PARTITIONS = """
            WITH RECURSIVE tree AS (SELECT ?::oid AS oid, false AS attached
                UNION ALL SELECT inhrelid, attached OR NOT i.xmin = t.xmin FROM tree JOIN pg_inherits i ON inhparent = tree.oid
                JOIN pg_class c ON c.oid = inhrelid AND relispartition JOIN pg_type t ON t.oid = reltype)
            SELECT oid, relfilenode, c.xmin, CASE WHEN attached AND oid <> ALL (?::oid[]) THEN pg_relation_size(oid) > 0 END
            FROM tree JOIN pg_class c USING (oid) WHERE relkind = 'r' AND oid <> ?::oid""";

    /** How the catalog stood at one time. {@code filled} has the partitions that are new and came with rows. */
    record Reading(Coverage coverage, Set<Long> filled) {}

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
        return new Reading(new Coverage(published.isEmpty() ? "" : published.getFirst()[0], found), filled);
    }

    /** Takes in the new files of a TRUNCATE of the whole table, which the stream does tell of. */
    Coverage afterTruncation(Server server, long oid, long transaction) throws SQLException {
        var next = new TreeMap<>(files);
        for (String[] partition : partitions(server, oid)) {
            if (Long.parseLong(partition[2]) == transaction) {
                next.put(Long.parseLong(partition[0]), Long.parseLong(partition[1]));
            }
        }
        return new Coverage(membership, next);
    }

    /** What has happened since, if it may have changed rows without a word. */
    Optional<String> gapBefore(Reading later) {
        if (later.coverage.membership.isEmpty()) {
            return Optional.of("it was dropped, or taken out of the publication");
        } else if (!later.coverage.membership.equals(membership)) {
            return Optional.of("the publication was edited");
        } else if (!later.coverage.files.keySet().containsAll(files.keySet())) {
            return Optional.of("a partition was detached or dropped");
        } else if (!later.coverage.files.entrySet().containsAll(files.entrySet())) {
            return Optional.of("a partition was truncated or rewritten");
        } else if (!later.filled.isEmpty()) {
            return Optional.of("a partition with rows was attached");
        }
        return Optional.empty();
    }

    private List<String[]> partitions(Server server, long oid) throws SQLException {
        String known = files.keySet().stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
        return server.query(PARTITIONS, Long.toString(oid), known, Long.toString(oid));
    }
}
