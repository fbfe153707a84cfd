package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import java.util.LinkedHashMap;
import java.util.Map;

/** A running total of rows by table. */
final class PendingRows {
    private final Map<StoreId, Long> byTable = new LinkedHashMap<>();
    private long total;

    void add(WriteSize size) {
        size.rows().forEach(this::change);
    }

    void remove(WriteSize size) {
        size.rows().forEach((table, rows) -> change(table, -rows));
    }

    Map<StoreId, Long> byTable() {
        return byTable;
    }

    long total() {
        return total;
    }

    private void change(StoreId table, long rows) {
        total += rows;
        if (byTable.merge(table, rows, Long::sum) == 0) {
            byTable.remove(table);
        }
    }
}
