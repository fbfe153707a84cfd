package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The rows whose last change was rejected. A later change that leaves out a large value cannot take it from such a row.
 *
 * @param keys by {@link Target#id}, hashes of the rows' keys. Once there are {@link #MOST_KEYS}, any row may be stale
 */
public record StaleRows(Map<Integer, Set<Long>> keys) {
    static final StaleRows NONE = new StaleRows(Map.of());

    /** They are written with every commit. */
    private static final int MOST_KEYS = 500;

    boolean isFull(int table) {
        return of(table).size() >= MOST_KEYS;
    }

    boolean mayHold(RowChange row) {
        int table = row.table().number();
        return keys.containsKey(table) && (isFull(table) || of(table).contains(hash(row)));
    }

    StaleRows with(RowChange row) {
        if (mayHold(row)) {
            return this;
        }
        var next = new HashSet<>(of(row.table().number()));
        next.add(hash(row));
        return replace(row.table().number(), next);
    }

    StaleRows without(RowChange row) {
        if (!mayHold(row) || isFull(row.table().number())) {
            return this;
        }
        var next = new HashSet<>(of(row.table().number()));
        next.remove(hash(row));
        return replace(row.table().number(), next);
    }

    StaleRows withoutTable(int table) {
        return replace(table, Set.of());
    }

    private Set<Long> of(int table) {
        return keys.getOrDefault(table, Set.of());
    }

    private StaleRows replace(int table, Set<Long> hashes) {
        var next = new HashMap<>(keys);
        next.compute(table, (_, _) -> hashes.isEmpty() ? null : hashes);
        return new StaleRows(next);
    }

    private static long hash(RowChange row) {
        return UUID.nameUUIDFromBytes(row.key()).getMostSignificantBits();
    }
}
