package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A number of rows for each of some tables. That is all that is known of a transaction's cost before it is computed. */
public record WriteSize(SortedMap<StoreId, Long> rows) {
    public static final WriteSize NONE = new WriteSize(noRows());

    /** A load does not say how its rows are divided, so each of its tables counts them all. */
    public static WriteSize of(WritePart part) {
        SortedMap<StoreId, Long> rows = rowsIn(part.changes());
        part.load().ifPresent(load -> load.keys().tables().forEach(table -> rows.put(table, load.rows())));
        return new WriteSize(rows);
    }

    /** Without the rows in files. */
    static WriteSize loggedIn(List<Portion> writes) {
        return writes.stream()
                .map(write -> new WriteSize(rowsIn(write.changes())))
                .reduce(NONE, WriteSize::plus);
    }

    /** For each of the tables that these have written, half the rows of the largest. Files may be of any table. */
    static List<WriteSize> halfOfTheLargest(List<Portion> writes, Collection<StoreId> tables) {
        SortedMap<StoreId, Long> most = noRows();
        for (Portion write : writes) {
            Map<StoreId, Long> rows = rowsIn(write.changes());
            tables.forEach(table -> most.merge(table, rows.getOrDefault(table, write.filedRows()), Math::max));
        }
        return most.entrySet().stream()
                .filter(table -> table.getValue() > 0)
                .map(table -> {
                    SortedMap<StoreId, Long> half = noRows();
                    half.put(table.getKey(), Math.ceilDiv(table.getValue(), 2));
                    return new WriteSize(half);
                })
                .toList();
    }

    long total() {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Whether it has at least as many rows of any one table. */
    boolean reaches(WriteSize threshold) {
        return rows.entrySet().stream()
                .anyMatch(table -> table.getValue() >= threshold.rows.getOrDefault(table.getKey(), Long.MAX_VALUE));
    }

    public WriteSize plus(WriteSize other) {
        var sum = new TreeMap<>(rows);
        other.rows.forEach((table, count) -> sum.merge(table, count, Long::sum));
        return new WriteSize(sum);
    }

    /** The threshold that is reached by whatever reaches one of the two. */
    WriteSize or(WriteSize other) {
        var least = new TreeMap<>(rows);
        other.rows.forEach((table, count) -> least.merge(table, count, Math::min));
        return new WriteSize(least);
    }

    private static SortedMap<StoreId, Long> rowsIn(ChangeBlock changes) {
        SortedMap<StoreId, Long> rows = noRows();
        for (ChangeBlock.Cursor change = changes.cursor(); change.next(); ) {
            rows.merge(new StoreId(change.table()), 1L, Long::sum);
        }
        return rows;
    }

    private static SortedMap<StoreId, Long> noRows() {
        return new TreeMap<>(Comparator.comparingInt(StoreId::number));
    }
}
