package dev.shunt.algebra;

import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.KeyHash;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the store of a CREATE INDEX is sorted and spread.
 *
 * @param directions one for each key column
 * @param spread the rows that share a first key column lie on this many shards: that of the value's hash, and those after it. A hash
 *     of the whole key chooses among them
 */
public record IndexOrder(List<Direction> directions, int spread) {
    /** As a spread. */
    public static final int ALL_SHARDS = 1 << 16;

    public record Direction(boolean descending, boolean nullsFirst) {
        public static final Direction ASCENDING = new Direction(false, false);

        public static Direction of(SortKey key) {
            return new Direction(key.descending(), key.nullsFirst());
        }

        /** The bytes of a key column that has this value. */
        public byte[] encode(Object value) {
            var out = new ByteWriter();
            KeyCodec.write(out, value, descending, nullsFirst);
            return out.toByteArray();
        }
    }

    /** The shards that may have rows with this value in the first key column. */
    public IntStream shardsOf(Object value, int shardCount) {
        byte[] key = directions.getFirst().encode(value);
        int first = KeyHash.shardOf(KeyHash.of(key, key.length), shardCount);
        return IntStream.range(0, Math.min(spread, shardCount)).map(step -> (first + step) % shardCount);
    }
}
