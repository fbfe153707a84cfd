package dev.shunt.sources.sink;

import dev.shunt.dataflow.RowChange;
import dev.shunt.value.Since;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The rows whose last change was rejected or lost. A later change that leaves out a large value cannot take it from such a row.
 *
 * @param keys by {@link Target#id}, hashes of the rows' keys. Once there are {@link #MOST_KEYS}, any row may be stale
 * @param afterLoss the tables whose stale rows may have missed records that are gone, which no reset brings back
 * @param keyless for the tables without a key, in which a key is that of a record and tells no row
 */
public record StaleRows(
        Map<Integer, Set<Long>> keys,
        Optional<Set<Integer>> afterLoss,
        @Since(5) Optional<Map<Integer, Excuses>> keyless) {
    static final StaleRows NONE = new StaleRows(Map.of(), Optional.empty(), Optional.empty());

    /** How many rows a table without a key may have that its origin has not, and may lack, as changes were rejected. */
    public record Excuses(long extra, long lacking) {
        public static final Excuses OF_AN_INSERTION = new Excuses(0, 1);
        public static final Excuses OF_A_DELETION = new Excuses(1, 0);
        public static final Excuses OF_ANY_CHANGE = new Excuses(1, 1);
    }

    /** They are written with every commit. */
    private static final int MOST_KEYS = 500;

    public StaleRows {
        afterLoss = Objects.requireNonNullElse(afterLoss, Optional.<Set<Integer>>empty())
                .map(tables -> tables.stream().filter(keys::containsKey).collect(Collectors.toSet()))
                .filter(tables -> !tables.isEmpty());
        keyless = Objects.requireNonNullElse(keyless, Optional.<Map<Integer, Excuses>>empty())
                .map(tables -> tables.entrySet().stream()
                        .filter(table -> keys.containsKey(table.getKey()))
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .filter(tables -> !tables.isEmpty());
    }

    /** For a table without a key. Empty if an earlier release, which did not count them, has rejected too many of its changes. */
    public Optional<Excuses> excusesOf(int table) {
        return keyless.map(tables -> tables.get(table))
                .or(() -> Optional.of(new Excuses(of(table).size(), of(table).size()))
                        .filter(_ -> !isFull(table)));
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
        return keyless.orElse(Map.of()).containsKey(row.table().number())
                ? withKeyless(row, Excuses.OF_ANY_CHANGE)
                : withKeyOf(row);
    }

    StaleRows withKeyless(RowChange row, Excuses more) {
        int table = row.table().number();
        var next = new HashMap<>(keyless.orElse(Map.of()));
        excusesOf(table)
                .ifPresent(
                        known -> next.put(table, new Excuses(known.extra + more.extra, known.lacking + more.lacking)));
        return new StaleRows(withKeyOf(row).keys, afterLoss, Optional.of(next));
    }

    private StaleRows withKeyOf(RowChange row) {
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
        return new StaleRows(keys, Optional.of(next), keyless);
    }

    /** The hashes say nothing under that key, so if any row was stale, all may be. */
    StaleRows underAnotherKey(int table, int newId) {
        if (!keys.containsKey(table)) {
            return this;
        }
        StaleRows full = replace(newId, LongStream.range(0, MOST_KEYS).boxed().collect(Collectors.toSet()));
        return (hasLossIn(table) ? full.withLossIn(newId) : full).withoutTable(table);
    }

    StaleRows renumber(Map<Integer, Integer> ids) {
        return new StaleRows(
                Target.renumber(keys, ids),
                afterLoss.map(tables ->
                        tables.stream().filter(ids::containsKey).map(ids::get).collect(Collectors.toSet())),
                keyless.map(tables -> Target.renumber(tables, ids)));
    }

    private Set<Long> of(int table) {
        return keys.getOrDefault(table, Set.of());
    }

    private StaleRows replace(int table, Set<Long> hashes) {
        var next = new HashMap<>(keys);
        next.compute(table, (_, _) -> hashes.isEmpty() ? null : hashes);
        return new StaleRows(next, afterLoss, keyless);
    }

    private static long hash(RowChange row) {
        return UUID.nameUUIDFromBytes(row.key()).getMostSignificantBits();
    }
}
