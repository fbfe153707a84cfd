package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The rows whose last change was rejected or lost. A later change that leaves out a large value cannot take it from such a row.
 *
 * @param keys by {@link Target#id}, hashes of the rows' keys. Once there are {@link #MOST_KEYS}, any row may be stale
 * @param afterLoss the tables whose stale rows may have missed records that are gone, which no reset brings back
 */
public record StaleRows(Map<Integer, Set<Long>> keys, Optional<Set<Integer>> afterLoss) {
    static final StaleRows NONE = new StaleRows(Map.of(), Optional.empty());

    /** They are written with every commit. */
    private static final int MOST_KEYS = 500;

    public StaleRows {
        afterLoss = Objects.requireNonNullElse(afterLoss, Optional.<Set<Integer>>empty())
                .map(tables -> tables.stream().filter(keys::containsKey).collect(Collectors.toSet()))
                .filter(tables -> !tables.isEmpty());
    }

    boolean hasLossIn(int table) {
        return afterLoss.orElse(Set.of()).contains(table);
    }

    public boolean isFull(int table) {
        return of(table).size() >= MOST_KEYS;
    }

    public boolean mayHold(RowChange row) {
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

    StaleRows withLossIn(int table) {
        var next = new HashSet<>(afterLoss.orElse(Set.of()));
        next.add(table);
        return new StaleRows(keys, Optional.of(next));
    }

    StaleRows renumber(Map<Integer, Integer> ids) {
        return new StaleRows(
                Target.renumber(keys, ids),
                afterLoss.map(tables ->
                        tables.stream().filter(ids::containsKey).map(ids::get).collect(Collectors.toSet())));
    }

    private Set<Long> of(int table) {
        return keys.getOrDefault(table, Set.of());
    }

    private StaleRows replace(int table, Set<Long> hashes) {
        var next = new HashMap<>(keys);
        next.compute(table, (_, _) -> hashes.isEmpty() ? null : hashes);
        return new StaleRows(next, afterLoss);
    }

    private static long hash(RowChange row) {
        return UUID.nameUUIDFromBytes(row.key()).getMostSignificantBits();
    }
}
