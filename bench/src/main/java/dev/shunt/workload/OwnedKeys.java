package dev.shunt.workload;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The keys of one table that one writer alone writes, and those of them that its next transaction will. */
final class OwnedKeys {
    private static final double SKEW_TOWARD_NEW_KEYS = 0.9;

    private final TableData table;
    private final int writer;
    private final int writers;
    private final Upsert upsert;
    private final String deleteFrom;
    private final LongSet deleted = new LongOpenHashSet();
    private final LongSet toWrite = new LongLinkedOpenHashSet();
    private final LongSet toDelete = new LongLinkedOpenHashSet();
    private final long firstOwned;
    private long owned;

    OwnedKeys(TableData table, int writer, int writers) {
        this.table = table;
        this.writer = writer;
        this.writers = writers;
        upsert = Upsert.into(table.name(), table.columnNames());
        deleteFrom =
                "DELETE FROM " + table.name() + " WHERE " + table.columnNames().getFirst() + " IN (";
        firstOwned = (table.rows() + writers - 1 - writer) / writers;
        owned = firstOwned;
    }

    long rows() {
        return owned - deleted.size();
    }

    /** Adds the rows that have been inserted, and takes off those that are gone. Only lasting measures stay right. */
    void adjust(Map<TableData, ColumnTotals> totals) {
        totals.get(table)
                .addAll(totalsOf(LongStream.range(0, owned - firstOwned).map(index -> key(firstOwned + index))));
        totals.get(table).subtractAll(totalsOf(deleted.longStream()));
    }

    boolean insert() {
        return toWrite.add(key(owned++));
    }

    /** False if there is no key, or the transaction has the drawn one already. A deleted row comes back. */
    boolean update(double uniform) {
        if (owned == 0) {
            return false;
        }
        long key = recentKey(uniform);
        if (toDelete.contains(key) || !toWrite.add(key)) {
            return false;
        }
        deleted.remove(key);
        return true;
    }

    /** False if there is no key, or the drawn one has no row or is in the transaction already. */
    boolean delete(double uniform) {
        if (owned == 0) {
            return false;
        }
        long key = recentKey(uniform);
        return !toWrite.contains(key) && deleted.add(key) && toDelete.add(key);
    }

    /** Appends one statement for all rows written and one for all deleted, and starts the next transaction. */
    void appendStatements(StringBuilder sql, long version) {
        if (!toWrite.isEmpty()) {
            sql.append(upsert.before());
            toWrite.forEach((long key) -> {
                table.appendTuple(sql, key, version);
                sql.append(',');
            });
            sql.setLength(sql.length() - 1);
            sql.append(upsert.after());
        }
        if (!toDelete.isEmpty()) {
            sql.append(
                    toDelete.longStream().mapToObj(Long::toString).collect(Collectors.joining(",", deleteFrom, ");")));
        }
        toWrite.clear();
        toDelete.clear();
    }

    private ColumnTotals totalsOf(LongStream keys) {
        var totals = new ColumnTotals(table);
        var line = new StringBuilder();
        keys.forEach(key -> {
            line.setLength(0);
            table.appendLine(line, key, totals);
        });
        return totals;
    }

    private long recentKey(double uniform) {
        return key(owned - 1 - new PowerLaw(owned, SKEW_TOWARD_NEW_KEYS).at(uniform));
    }

    private long key(long index) {
        return 1 + writer + index * writers;
    }
}
