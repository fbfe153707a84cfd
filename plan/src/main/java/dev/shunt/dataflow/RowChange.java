package dev.shunt.dataflow;

/**
 * A write to a base table.
 *
 * @param key the primary key, from {@code KeyCodec}
 * @param row every slot, from {@code RowCodec}, or empty to delete the row
 */
public record RowChange(StoreId table, byte[] key, byte[] row) {
    public static RowChange delete(StoreId table, byte[] key) {
        return new RowChange(table, key, new byte[0]);
    }

    public boolean deletes() {
        return row.length == 0;
    }

    public int shard(int shardCount) {
        return Partitioner.shardOf(key, key.length, shardCount);
    }
}
