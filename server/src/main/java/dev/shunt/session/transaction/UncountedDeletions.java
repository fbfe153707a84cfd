package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The DELETEs by key whose counts nobody has needed yet. All their keys are locked and looked up with one request. */
final class UncountedDeletions {
    /** Of a key that the transaction has not written. */
    record Deletion(Store.Table table, RowChange change, RowCount count) {}

    private record OfTable(Store.Table table, Map<ByteBuffer, Deletion> toFind, List<byte[]> toLock) {}

    private final Map<StoreId, OfTable> tables = new LinkedHashMap<>();
    private final List<RowCount> counts = new ArrayList<>();
    private long bytes;

    boolean isEmpty() {
        return counts.isEmpty();
    }

    /** Of the keys. */
    long bytes() {
        return bytes;
    }

    boolean hasKeyOf(RowChange change) {
        OfTable some = tables.get(change.table());
        return some != null && some.toFind.containsKey(ByteBuffer.wrap(change.key()));
    }

    /** The key of a row that the transaction has written itself is only locked. */
    void add(Deletion deletion, boolean ofOwnRow) {
        OfTable some = tables.computeIfAbsent(
                deletion.table.id(), _ -> new OfTable(deletion.table, new LinkedHashMap<>(), new ArrayList<>()));
        byte[] key = deletion.change.key();
        some.toLock.add(key);
        if (!ofOwnRow) {
            some.toFind.put(ByteBuffer.wrap(key), deletion);
        }
        bytes += key.length;
        deletion.count.setKnown(false);
        counts.add(deletion.count);
    }

    interface Writer {
        void write(Deletion deletion, boolean hasRow, CommitPoint foundAt);
    }

    void count(CountedRows counted, Writer writer) {
        var toLock = new ArrayList<TableKeys>();
        var toFind = new ArrayList<TableKeys>();
        var deletions = new ArrayList<Deletion>();
        for (OfTable some : tables.values()) {
            toLock.add(new TableKeys(some.table, some.toLock));
            var keys = new ArrayList<byte[]>();
            for (Deletion deletion : some.toFind.values()) {
                deletions.add(deletion);
                keys.add(deletion.change.key());
            }
            if (!keys.isEmpty()) {
                toFind.add(new TableKeys(some.table, keys));
            }
        }
        Database.FoundKeys found = counted.lockAndFind(toLock, toFind);
        for (int i = 0; i < deletions.size(); i++) {
            writer.write(deletions.get(i), found.present()[i], found.point());
            if (found.present()[i]) {
                deletions.get(i).count.add();
            }
        }
        counts.forEach(count -> count.setKnown(true));
    }
}
