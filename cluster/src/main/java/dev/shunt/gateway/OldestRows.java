package dev.shunt.gateway;

import dev.shunt.algebra.Expiry;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.WritePart;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds the oldest row that a transaction writes to each table with a retention, so that the log need not look at rows. */
final class OldestRows {
    private static final int NO_SLOT = -1;

    private static final class Seen {
        final int slot;
        long oldest = Long.MAX_VALUE;

        Seen(int slot) {
            this.slot = slot;
        }
    }

    private final Supplier<Collection<Catalog.Writable>> tables;
    private final Map<StoreId, Seen> byTable = new HashMap<>();

    /** @param tables is asked at each table's first row */
    OldestRows(Supplier<Collection<Catalog.Writable>> tables) {
        this.tables = tables;
    }

    static OldestRows in(Write write) {
        var rows = new OldestRows(write::tables);
        if (write.tables().stream().anyMatch(table -> slotOf(table) != NO_SLOT)) {
            write.changes().forEach(rows::add);
        }
        return rows;
    }

    void add(RowChange change) {
        if (!change.deletes()) {
            Seen seen = byTable.computeIfAbsent(change.table(), this::firstSeen);
            if (seen.slot != NO_SLOT) {
                seen.oldest = Math.min(seen.oldest, Expiry.positionOf(change.valueIn(seen.slot)));
            }
        }
    }

    /** Whether it has looked where these definitions have their time. A load names its definitions only at its end. */
    boolean fits(List<Catalog.Writable> checkedAgainst) {
        return checkedAgainst.stream()
                .filter(table -> slotOf(table) != NO_SLOT
                        && byTable.containsKey(table.store().id()))
                .allMatch(table -> byTable.get(table.store().id()).slot == slotOf(table));
    }

    Optional<List<WritePart.Oldest>> of(List<Catalog.Writable> checkedAgainst) {
        List<WritePart.Oldest> all = checkedAgainst.stream()
                .filter(table -> slotOf(table) != NO_SLOT
                        && byTable.containsKey(table.store().id()))
                .map(table -> new WritePart.Oldest(
                        table.definition().name(),
                        table.store().id().number(),
                        byTable.get(table.store().id()).oldest))
                .toList();
        return Optional.of(all).filter(some -> !some.isEmpty());
    }

    private Seen firstSeen(StoreId store) {
        return new Seen(tables.get().stream()
                .filter(table -> table.store().id().equals(store))
                .findFirst()
                .map(OldestRows::slotOf)
                .orElse(NO_SLOT));
    }

    private static int slotOf(Catalog.Writable table) {
        return table.slotOfExpiry().orElse(NO_SLOT);
    }
}
