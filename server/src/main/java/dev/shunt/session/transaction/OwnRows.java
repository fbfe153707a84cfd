package dev.shunt.session.transaction;

import dev.shunt.dataflow.RowChange;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A transaction's changes to one table, by key. Every version is kept, numbered by its place among the transaction's
 * changes, so that a cursor left open does not see what later statements write.
 */
final class OwnRows {
    private record Version(int place, RowChange change, Version earlier) {
        RowChange before(int horizon) {
            Version version = this;
            while (version != null && version.place >= horizon) {
                version = version.earlier;
            }
            return version == null ? null : version.change;
        }
    }

    private final NavigableMap<byte[], Version> newest = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    void put(int place, RowChange change) {
        newest.put(change.key(), new Version(place, change, newest.get(change.key())));
    }

    boolean changed(byte[] key, int horizon) {
        Version version = newest.get(key);
        return version != null && version.before(horizon) != null;
    }

    /** The rows that were written and not deleted again. */
    Iterator<byte[]> rows(byte[] keyPrefix, int horizon) {
        return newest.tailMap(keyPrefix).entrySet().stream()
                .takeWhile(entry -> startsWith(entry.getKey(), keyPrefix))
                .map(entry -> entry.getValue().before(horizon))
                .filter(change -> change != null && !change.deletes())
                .map(RowChange::row)
                .iterator();
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
