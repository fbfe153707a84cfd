package dev.shunt.sources.compare;

import dev.shunt.sources.postgres.CatalogFacts;
import dev.shunt.sources.sink.TableFacts;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads what the catalog of a connector's PostgreSQL says now of a source's tables. */
public final class PostgresCatalog implements AutoCloseable {
    private static final String QUERY = """
            SELECT %s, (SELECT t.xmin FROM pg_type t WHERE t.oid = e.reltype), e.relowner, s.xmin,
                (SELECT coalesce(md5(string_agg(i.xmin::text, ' ' ORDER BY indexrelid)), '') FROM pg_index i
                    JOIN pg_class c ON c.oid = indexrelid
                    WHERE indrelid = %s AND indisunique AND NOT indisprimary AND NOT i.xmin = c.xmin)
            FROM pg_class e JOIN pg_namespace s ON s.oid = e.relnamespace WHERE nspname = ? AND e.relname = ?""".formatted(CatalogFacts.QUERY, CatalogFacts.TREE);

    /**
     * The transactions that last wrote some rows of the catalog. They differ after a change, also one that has been undone.
     *
     * @param rowType a renaming of the table writes it, but so does a new {@code owner}
     * @param schema a renaming of that writes it, but so does any grant on it
     * @param identities of its unique indexes, unless that created them. One writes an index that makes it the replica identity
     */
    public record Stamps(String rowType, String owner, String schema, String identities) {}

    public record Reading(TableFacts facts, Stamps stamps) {}

    private final OriginTables.Connector connector;
    private final OriginServer server;
    /** By topic, the schema and the table. */
    private final Map<String, List<String>> names = new HashMap<>();

    public PostgresCatalog(OriginTables.Connector connector) {
        this.connector = connector;
        server = new PostgresOrigin(connector.login());
    }

    /** Empty if no table has this topic. */
    public Optional<Reading> read(String topic) {
        var found = new ArrayList<Reading>();
        try {
            if (!names.containsKey(topic)) {
                OriginTables.columnsOf(connector, topic, server)
                        .forEach(column -> names.put(topic, List.of(column.schema(), column.table())));
            }
            if (names.containsKey(topic)) {
                server.query(
                        QUERY,
                        names.get(topic),
                        row -> found.add(
                                new Reading(CatalogFacts.parse(row[0]), new Stamps(row[1], row[2], row[3], row[4]))));
            }
        } catch (SQLException e) {
            throw OriginServer.haltFor(connector.login(), e);
        }
        return found.stream().findFirst();
    }

    @Override
    public void close() {
        server.close();
    }
}
