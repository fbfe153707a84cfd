package dev.shunt.sources.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * An index that keeps some columns of a table unique at every change, all of which are NOT NULL. Any such may be the key here, if changes name their rows by it too.
 * So a table can go from one key to another while both hold.
 *
 * @param columns their numbers, in the index's order
 * @param since a place in the log after which it is known to have held
 */
record UniqueKey(List<Integer> columns, Optional<Long> since) {
    /** An index outlasts becoming a constraint, and a constraint outlasts REINDEX CONCURRENTLY, so each counts under both numbers. */
    private static final String ALL = """
            SELECT unnest(array_remove(ARRAY[indexrelid, k.oid], NULL)), array_to_string(indkey[0:indnkeyatts - 1], ',')
            FROM pg_index JOIN pg_class c ON c.oid = indrelid
            LEFT JOIN pg_constraint k ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
            WHERE c.oid = ?::oid AND relkind = 'r'
              AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL
              AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])
                AND (NOT attnotnull OR EXISTS (SELECT FROM pg_constraint n
                  WHERE n.conrelid = attrelid AND n.contype = 'n' AND NOT n.convalidated AND n.conkey[1] = attnum)))""";

    /** By their numbers. A partitioned table has none, as each of its partitions may name rows in its own way. */
    static Map<Long, UniqueKey> allOf(Connection connection, long table) throws SQLException {
        var keys = new TreeMap<Long, UniqueKey>();
        for (String[] row : Server.query(connection, ALL, Long.toString(table))) {
            List<Integer> columns =
                    Stream.of(row[1].split(",", -1)).map(Integer::valueOf).toList();
            keys.put(Long.valueOf(row[0]), new UniqueKey(columns, Optional.empty()));
        }
        return keys;
    }

    boolean isOn(Set<Integer> numbers) {
        return Set.copyOf(columns).equals(numbers);
    }
}
