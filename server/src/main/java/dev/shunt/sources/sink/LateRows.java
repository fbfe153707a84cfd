package dev.shunt.sources.sink;

import dev.shunt.algebra.Expiry;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expiry.FrontierHolds;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Tells a source which rows are behind their table's frontier of expiry, and keeps the frontier from passing the others until they are committed. */
final class LateRows {
    private final Map<StoreId, Catalog.Writable> expiring = new HashMap<>();
    private final FrontierHolds.Hold hold;

    LateRows(FrontierHolds holds) {
        hold = holds.newHold();
    }

    /** Must come before a table's rows. */
    void watch(Catalog.Writable table) {
        if (table.definition().expiry().isPresent()) {
            expiring.put(table.store().id(), table);
        }
    }

    /** Whether the row has expired, or is about to. */
    boolean isLate(RowChange row) {
        return frontierAhead(row).isPresent();
    }

    /**
     * What to write for a record. A late row that no totals would count is as good as written and expired at once, so it deletes its key.
     *
     * @throws Unreadable if totals may have counted it already
     */
    RowChange admitted(RowChange change) {
        OptionalLong frontier = frontierAhead(change);
        if (frontier.isEmpty()) {
            return change;
        }
        Catalog.Writable table = expiring.get(change.table());
        if (table.definition().expiry().orElseThrow().rollups().isEmpty()) {
            return RowChange.delete(change.table(), change.key());
        }
        throw new Unreadable(Expiry.lateRowIn(table.definition(), positionOf(change, table), frontier.getAsLong()));
    }

    void release() {
        hold.release();
    }

    private OptionalLong frontierAhead(RowChange change) {
        Catalog.Writable table = expiring.isEmpty() || change.deletes() ? null : expiring.get(change.table());
        return table == null ? OptionalLong.empty() : hold.admit(table, positionOf(change, table));
    }

    private static long positionOf(RowChange row, Catalog.Writable table) {
        return Expiry.positionOf(row.valueIn(table.slotOfExpiry().orElseThrow()));
    }
}
