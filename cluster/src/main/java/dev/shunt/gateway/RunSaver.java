package dev.shunt.gateway;

import dev.shunt.admin.FileBackup;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Has the leaders of a backup's part copy their runs, one shard after another. */
record RunSaver(Transport transport, Predicate<NodeId> isRelieved) {
    FileBackup.Saved save(BackupPoints.Part part, Catalog catalog, FileBackup.Target target) {
        var tables = new TreeMap<>(catalog.tables());
        tables.remove(ClockTables.TICKS);
        List<StoreId> stores =
                tables.values().stream().map(table -> table.store().id()).toList();
        var saved = new ArrayList<FileBackup.TableRuns>();
        for (int shard : part.shards()) {
            NodeId leader = part.frontier().leaders().get(shard);
            var request =
                    new ToWorker.CopyRuns(part.frontier().publication().epoch(), new ShardId(shard), stores, target);
            ToWorker.CopiedRuns copied =
                    RemoteScan.await(leader, transport.call(leader, ToWorker.COPY_RUNS, request), isRelieved);
            tables.forEach((name, table) -> {
                ToWorker.CopiedTrace trace = copied.tables().get(table.store().id());
                if (trace != null) {
                    saved.add(new FileBackup.TableRuns(name, columnsOf(table), trace.width(), trace.runs()));
                }
            });
        }
        return new FileBackup.Saved(saved);
    }

    private static List<FileBackup.Column> columnsOf(Catalog.Writable table) {
        var columns = new ArrayList<FileBackup.Column>();
        for (ColumnDefinition column : table.definition().columns()) {
            columns.add(columnIn(table.slots().get(columns.size()), column.name(), table));
        }
        return columns;
    }

    private static FileBackup.Column columnIn(int slot, String name, Catalog.Writable table) {
        byte[] missing = RowCodec.encode(
                new Object[] {table.store().missingValues().get(slot).value()});
        Optional<FileBackup.Former> former = table.conversions().stream()
                .filter(conversion -> conversion.toSlot() == slot)
                .findFirst()
                .map(conversion ->
                        new FileBackup.Former(columnIn(conversion.fromSlot(), name, table), conversion.toType()));
        return new FileBackup.Column(name, slot, Base64.getEncoder().encodeToString(missing), former);
    }
}
