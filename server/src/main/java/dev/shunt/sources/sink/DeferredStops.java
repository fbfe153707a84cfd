package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The rows whose records stop a source unless later ones replace them. There may be one for each row of a table. */
final class DeferredStops {
    private final Supplier<ScratchMap> newMap;
    /** By table and key, why the source would stop. */
    private final Map<StoreId, ScratchMap> reasons = new HashMap<>();

    DeferredStops(Supplier<ScratchMap> newMap) {
        this.newMap = newMap;
    }

    void add(RowChange row, String why) {
        reasons.computeIfAbsent(row.table(), _ -> newMap.get()).put(row.key(), why.getBytes(StandardCharsets.UTF_8));
    }

    void stopUnless(Predicate<RowChange> isReplaced) {
        reasons.forEach((table, rows) -> {
            Map.Entry<byte[], byte[]> row = rows.ceiling(new byte[0]);
            while (row != null && isReplaced.test(RowChange.delete(table, row.getKey()))) {
                row = rows.ceiling(Arrays.copyOf(row.getKey(), row.getKey().length + 1));
            }
            if (row != null) {
                throw Halt.stopped(new String(row.getValue(), StandardCharsets.UTF_8));
            }
        });
    }

    void clear() {
        reasons.values().forEach(ScratchMap::close);
        reasons.clear();
    }
}
