package dev.shunt.storage.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * A node's immutable entries, decoded: column blocks and their indexes. A probe reads one row of a block in place, so it
 * must not have the block copied out of RocksDB each time. What this takes, the shards' own caches have less.
 */
public final class BlockCache {
    private static final int OVERHEAD_BYTES = 160;

    private record Key(Scope scope, int space, long number) {}

    private record Decoded(Object value, int bytes) {}

    private final Cache<Key, Decoded> cache;
    private final ShardMemory.Pool lender;

    BlockCache(long mostBytes, ShardMemory.Pool lender) {
        this.lender = lender;
        cache = Caffeine.newBuilder()
                .maximumWeight(mostBytes)
                .<Key, Decoded>weigher((_, decoded) -> decoded.bytes)
                .removalListener((_, decoded, _) -> lender.lend(-decoded.bytes))
                .executor(Runnable::run)
                .build();
    }

    /** For one opening of one shard. The next may give other contents to the same numbers. */
    public Scope openScope() {
        return new Scope();
    }

    public final class Scope {
        private Scope() {}

        @SuppressWarnings("unchecked") // An entry always has the same decoder.
        public <T> T get(int space, long number, Supplier<byte[]> read, Function<byte[], T> decoder) {
            var key = new Key(this, space, number);
            Decoded decoded = cache.getIfPresent(key);
            if (decoded == null) {
                byte[] bytes = read.get();
                decoded = new Decoded(decoder.apply(bytes), OVERHEAD_BYTES + bytes.length);
                if (cache.asMap().putIfAbsent(key, decoded) == null) {
                    lender.lend(decoded.bytes);
                }
            }
            return (T) decoded.value;
        }

        public void forget(int space, long number) {
            cache.invalidate(new Key(this, space, number));
        }

        /** Goes through the whole cache. */
        public void forgetAll(IntPredicate spaces) {
            cache.asMap().keySet().removeIf(key -> key.scope == this && spaces.test(key.space));
        }
    }
}
