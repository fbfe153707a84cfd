package dev.shunt.dataflow;

import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import java.util.Objects;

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

    /** Not for a deletion. */
    public Object valueIn(int slot) {
        var values = new ByteReader(row);
        Objects.checkIndex(slot, values.readVarInt());
        for (int skipped = 0; skipped < slot; skipped++) {
            RowCodec.skip(values);
        }
        return RowCodec.read(values);
    }

    public int shard(int shardCount) {
        return Partitioner.shardOf(key, key.length, shardCount);
    }
}
