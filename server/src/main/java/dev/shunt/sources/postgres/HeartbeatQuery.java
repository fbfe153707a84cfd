package dev.shunt.sources.postgres;

/**
 * What Debezium's connector must run at each heartbeat. It writes what {@link OriginCatalog} would read into the server's log: messages
 * with the published tables that have changed since the session's last reading, and then one that closes the reading.
 *
 * <p>Users paste it into their connectors, so a change of it, or of the queries that it is made of, costs each a new snapshot.
 */
public final class HeartbeatQuery {
    /**
     * Whether the catalog has changed for table {@code e} since the oldest open snapshot of a connector began. A partition that was
     * created since has had all its rows sent.
     */
    private static final String IS_NEWER = """
            EXISTS (SELECT FROM (SELECT e.xmin UNION ALL SELECT b.xmin
                UNION ALL SELECT xmin FROM pg_publication_rel WHERE prpubid = b.oid
                UNION ALL SELECT xmin FROM pg_publication_namespace WHERE pnpubid = b.oid
                UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = e.oid
                UNION ALL SELECT n.xmin FROM pg_enum n, pg_attribute WHERE attrelid = e.oid AND atttypid >= 16384
                UNION ALL SELECT unnest(ARRAY[c.xmin, i.xmin]) FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid
                WHERE e.relkind = 'p' AND e.oid IN (SELECT pg_partition_ancestors(c.oid))
                    AND (relfilenode NOT IN (0, c.oid) OR NOT (%s))) versions (writer)
                WHERE age(writer) BETWEEN 0 AND (SELECT max(horizon) FROM readers))""".formatted(OriginCatalog.WAS_CREATED);

    /**
     * The connector's first heartbeat comes while its snapshot still holds its locks. The statistics are read first, so that they count
     * nothing which the reading cannot see.
     */
    private static final String QUERY = """
            SELECT set_config('jit', 'off', false),
                set_config('shunt.detached', pg_stat_get_tuples_deleted('pg_inherits'::regclass)::text, false);
            WITH given AS MATERIALIZED (SELECT %%s::text AS publication, txid_current_snapshot() AS visible,
                coalesce(nullif(current_setting('shunt.catalog', true), '')::jsonb, jsonb_build_object()) AS earlier),
            readers AS (SELECT pid, age(coalesce(backend_xmin, backend_xid)) AS horizon FROM pg_stat_activity
                WHERE datname = current_database() AND application_name = current_setting('application_name')
                AND pid <> pg_backend_pid() AND coalesce(backend_xmin, backend_xid) IS NOT NULL),
            facts AS MATERIALIZED (SELECT nspname || '.' || e.relname AS name, jsonb_build_object('oid', e.oid,
                'root', (SELECT jsonb_agg(q) FROM (%s) q (a, b, c, d, e, f, g)),
                'partitions', (SELECT jsonb_agg(q ORDER BY a) FROM (%s) q (a, b, c, d, e)),
                'columns', (SELECT jsonb_agg(q ORDER BY b) FROM (%s) q (a, b, c)),
                'labels', (SELECT jsonb_object_agg(attname, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = atttypid ORDER BY 1))
                    FROM pg_attribute WHERE attrelid = e.oid AND atttypid >= 16384),
                'defaulted', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = e.oid AND atthasmissing ORDER BY 1),
                'newerThanSnapshot', CASE WHEN e.oid IN (SELECT relation FROM readers JOIN pg_locks USING (pid))
                    AND NOT row_security_active(e.oid) THEN %s END) AS fact
                FROM given JOIN pg_publication b ON pubname = publication AND pubinsert AND pubupdate AND pubdelete AND pubtruncate,
                pg_get_publication_tables(b.pubname::text) g JOIN pg_class e ON e.oid = g.relid AND g.qual IS NULL
                JOIN pg_namespace s ON s.oid = e.relnamespace),
            reading AS MATERIALIZED (SELECT txid_snapshot_xmax(visible) - (SELECT count(*) FROM txid_snapshot_xip(visible)) AS rank,
                ARRAY(SELECT inhrelid::text FROM pg_inherits) AS heirs,
                (SELECT coalesce(jsonb_object_agg(name, md5(fact::text)), jsonb_build_object()) FROM facts) AS digests FROM given),
            changed AS (SELECT name, fact, sum(octet_length(concat(name, fact))) OVER (ORDER BY name) / 100000 AS message
                FROM facts FULL JOIN jsonb_each_text((SELECT earlier -> 'digests' FROM given)) known (name, digest) USING (name)
                WHERE digest IS DISTINCT FROM md5(fact::text))
            SELECT set_config('shunt.catalog', to_jsonb(reading)::text, false) IS NULL,
                pg_logical_emit_message(true, 'shunt.' || publication, convert_to(jsonb_build_object(
                'rank', rank, 'previous', earlier -> 'rank', 'visible', visible::text,
                'detached', current_setting('shunt.detached'),
                'seenDetached', (SELECT count(*) FROM (SELECT jsonb_array_elements_text(earlier -> 'heirs') EXCEPT SELECT unnest(heirs)) q),
                'tables', (SELECT count(*) FROM changed), 'messages', (SELECT count(lsn) FROM (
                    SELECT pg_logical_emit_message(true, 'shunt.' || publication, convert_to(
                        jsonb_build_object('rank', rank, 'facts', jsonb_object_agg(name, fact))::text, 'UTF8')) AS lsn
                    FROM changed GROUP BY message) q))::text, 'UTF8'))
            FROM given, reading""".formatted(
                    bind(OriginCatalog.membership(true, "true", "true"), "e.oid", "false", "publication", "e.oid"),
                    bind(OriginCatalog.PARTITIONS, "e.oid", "ARRAY[]"),
                    bind(OriginCatalog.COLUMNS, "e.oid"),
                    IS_NEWER);

    private HeartbeatQuery() {}

    /** On one line, and with nothing that JSON or a file of properties would escape. */
    public static String of(String publication) {
        return QUERY.replaceAll("\\s+", " ").formatted("'" + publication.replace("'", "''") + "'");
    }

    /** That of its messages. */
    public static String prefixOf(String publication) {
        return "shunt." + publication;
    }

    private static String bind(String sql, Object... expressions) {
        return sql.replace("?", "%s").formatted(expressions);
    }
}
