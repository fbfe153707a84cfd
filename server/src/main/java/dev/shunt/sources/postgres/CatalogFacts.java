package dev.shunt.sources.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.TableFacts;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The {@link TableFacts} in PostgreSQL's catalog.  */
public final class CatalogFacts {
    /** Of a table {@code e}: itself and all its partitions. Unlike pg_partition_tree, it waits for no lock. */
    public static final String TREE = """
            ANY (CASE WHEN e.relkind <> 'p' THEN ARRAY[e.oid] ELSE ARRAY(WITH RECURSIVE tree (part) AS (SELECT e.oid
                UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = part) TABLE tree) END)""";

    /**
     * Of a table {@code e}, as JSON. The arrays that it lists are those for which Debezium has a placeholder.
     * A string of up to 64 bits is smaller than a TOAST pointer, so no update leaves it out.
     */
    public static final String QUERY = """
            jsonb_build_object(
                'identities', (SELECT jsonb_agg(DISTINCT ARRAY(SELECT attname FROM pg_attribute
                        WHERE attrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1]) ORDER BY 1))
                    FROM pg_class c JOIN pg_index ON indrelid = c.oid WHERE c.oid = %1$s AND relreplident <> 'f' AND %2$s),
                'traits', (SELECT jsonb_object_agg(attname, CASE WHEN t.typoutput = 'bpcharout'::regproc
                            AND greatest(atttypmod, t.typtypmod) > 0 THEN 'PADDED_TEXT'
                        WHEN t.typcategory = 'S' THEN 'TEXT' WHEN t.typname = '_numeric' THEN 'DECIMALS' ELSE 'NULL_IF_UNCHANGED' END)
                    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = e.oid AND t.typcategory IN ('S', 'A', 'V')
                        AND NOT (t.typcategory = 'V' AND atttypmod BETWEEN 1 AND 64)
                        AND t.typname NOT IN ('_text', '_varchar', '_bpchar', '_json', '_jsonb', '_bytea', '_int4', '_int8', '_uuid')))""".formatted(TREE, Origin.IS_IDENTITY);

    private CatalogFacts() {}

    static TableFacts read(Server server, long table) throws SQLException {
        List<String[]> found =
                server.query("SELECT " + QUERY + " FROM pg_class e WHERE e.oid = ?::oid", Long.toString(table));
        if (found.isEmpty()) {
            throw Halt.restarting("a table was dropped on the server");
        }
        return parse(found.getFirst()[0]);
    }

    /** From what {@link #QUERY} gives. */
    public static TableFacts parse(String text) {
        JsonNode json = Json.read(text, JsonNode.class);
        return new TableFacts(identitiesIn(json), traitsIn(json));
    }

    private static List<List<String>> identitiesIn(JsonNode json) {
        return json.path("identities")
                .valueStream()
                .map(columns -> columns.valueStream().map(JsonNode::asText).toList())
                .toList();
    }

    private static Map<String, Set<TableFacts.Trait>> traitsIn(JsonNode json) {
        var traits = new TreeMap<String, Set<TableFacts.Trait>>();
        json.path("traits")
                .forEachEntry((column, trait) -> traits.put(column, Set.of(TableFacts.Trait.valueOf(trait.asText()))));
        return traits;
    }
}
