package dev.shunt.protocol;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Write;
import dev.shunt.dataflow.StoreId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The keys that a transaction depends on. It does not commit if one has been written since it was read.
 *
 * @param hashes a {@link WritePart#keyHash} of each key that is listed
 * @param readAt for each hash, the commit point at which its key was read
 */
public record KeysRead(List<OfTable> tables, long[] hashes, long[] readAt) {
    public static final KeysRead NONE = new KeysRead(List.of(), new long[0], new long[0]);

    public KeysRead plus(KeysRead more) {
        return new KeysRead(
                Stream.concat(tables.stream(), more.tables.stream()).toList(),
                LongStream.concat(LongStream.of(hashes), LongStream.of(more.hashes))
                        .toArray(),
                LongStream.concat(LongStream.of(readAt), LongStream.of(more.readAt))
                        .toArray());
    }

    /** Without the tables of which only the bounds are given. */
    public KeysRead listed() {
        return new KeysRead(tables.stream().filter(OfTable::listed).toList(), hashes, readAt);
    }

    /** Unless they are {@code listed} among the hashes, every key within the bounds counts as read. */
    public record OfTable(KeyBounds bounds, CommitPoint earliest, boolean listed) {}

    /** Lists every key. */
    public static final class Builder {
        private final KeyBounds.Builder bounds = new KeyBounds.Builder();
        private final Map<StoreId, CommitPoint> earliest = new HashMap<>();
        private final LongArrayList hashes = new LongArrayList();
        private final LongArrayList readAt = new LongArrayList();

        public void add(Write.KeyRead read) {
            bounds.add(read.table(), read.key());
            earliest.merge(read.table(), read.readAt(), (one, other) -> one.covers(other) ? other : one);
            hashes.add(WritePart.keyHash(read.table(), read.key()));
            readAt.add(read.readAt().position());
        }

        public int size() {
            return hashes.size();
        }

        public KeysRead build() {
            return new KeysRead(
                    bounds.build().stream()
                            .map(keys -> new OfTable(keys, earliest.get(keys.table()), true))
                            .toList(),
                    hashes.toLongArray(),
                    readAt.toLongArray());
        }
    }
}
