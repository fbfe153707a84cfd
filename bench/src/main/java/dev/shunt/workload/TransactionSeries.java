package dev.shunt.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * One writer's endless, repeatable series of transactions, with a workload's mix of inserts, updates and deletes. No two
 * writers share a key, so the outcome does not depend on how their commits interleave.
 */
final class TransactionSeries {
    /** Numbers start at 0, with a transaction that only sets the writer's mark. */
    record Transaction(long number, int changes, String sql) {}

    /** A workload with few keys and no inserts could never fill a large transaction. */
    private static final int MOST_DRAWS_PER_CHANGE = 20;

    private final WeightedChoice<BooleanSupplier> kinds = new WeightedChoice<>();
    private final List<OwnedKeys> tables = new ArrayList<>();
    private final StringBuilder sql = new StringBuilder();
    private final SplittableRandom random;
    private final Upsert mark;
    private final int writer;
    private long issued;

    TransactionSeries(Workload workload, long seed, int writer, int writers) {
        this.writer = writer;
        random = new SplittableRandom(seed + writer);
        mark = Upsert.into(Marks.TABLE, Marks.columnNames(workload));
        for (TableData table : workload.tables()) {
            var keys = new OwnedKeys(table, writer, writers);
            tables.add(keys);
            kinds.add(keys::insert, table.trafficWeight("insert"));
            kinds.add(() -> keys.update(random.nextDouble()), table.trafficWeight("update"));
            kinds.add(() -> keys.delete(random.nextDouble()), table.trafficWeight("delete"));
        }
    }

    long issued() {
        return issued;
    }

    void adjust(Map<TableData, ColumnTotals> totals) {
        tables.forEach(keys -> keys.adjust(totals));
    }

    Transaction next(int wanted) {
        long number = issued++;
        int changes = 0;
        for (int draws = 0; number > 0 && changes < wanted && draws < MOST_DRAWS_PER_CHANGE * wanted; draws++) {
            changes += kinds.at(random.nextDouble()).getAsBoolean() ? 1 : 0;
        }
        sql.setLength(0);
        sql.append("BEGIN;");
        tables.forEach(keys -> keys.appendStatements(sql, number));
        sql.append(mark.before()).append('(').append(writer).append(',').append(number);
        tables.forEach(keys -> sql.append(',').append(keys.rows()));
        sql.append(')').append(mark.after()).append("COMMIT");
        return new Transaction(number, changes, sql.toString());
    }
}
