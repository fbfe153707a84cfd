package dev.shunt.operator.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** What one epoch writes to the tables of one shard. */
public final class ShardWrites {
    private final Int2ObjectMap<TableWrites> tables = new Int2ObjectLinkedOpenHashMap<>();

    public static Map<ShardId, ShardWrites> byShard(List<RowChange> changes, int shardCount) {
        var shards = new HashMap<ShardId, ShardWrites>();
        for (RowChange change : changes) {
            shards.computeIfAbsent(new ShardId(change.shard(shardCount)), _ -> new ShardWrites())
                    .to(change.table().number())
                    .add(change);
        }
        return shards;
    }

    /** {@code table} is the number of a {@link StoreId}. */
    public TableWrites to(int table) {
        return tables.computeIfAbsent(table, _ -> new TableWrites());
    }

    public void forEach(BiConsumer<StoreId, TableWrites> action) {
        tables.forEach((table, writes) -> action.accept(new StoreId(table), writes));
    }
}
