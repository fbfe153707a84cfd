package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** One shard's rows of a store or a source at one moment, or the changes of those. They never change, and any threads may read them. */
public interface StoreRows {
    /** An empty store. */
    StoreRows NONE = new StoreRows() {
        @Override
        public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
            return () -> null;
        }

        @Override
        public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
            return new KeyedCursor() {
                @Override
                public WeightedBatch next() {
                    return null;
                }

                @Override
                public int[] keyIndexes() {
                    return new int[0];
                }

                @Override
                public int finishedKeys() {
                    return keys.size();
                }
            };
        }
    };

    /**
     * The rows in the order of their keys.
     *
     * @param ranges whose prefixes are whole key columns. They ascend, and do not overlap
     * @param columns the batches have at least these, and the key
     */
    BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work);

    /**
     * The rows of some keys. Rows that are looked up often should do better than this default, which reads a key at a time.
     *
     * @param columns the batches have these. Any others may be null, those of the key too
     */
    default KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
        return KeyedCursor.keyByKey(keys, range -> read(List.of(range), columns, work));
    }

    /** Like {@link #lookup}, but of each key it gives either all rows, or exactly the first {@code limit}. */
    default KeyedCursor lookupFirst(Keys keys, int limit, BitSet columns, WorkContext work) {
        return lookup(keys, columns, work);
    }

    /** The same rows, but {@link #read} may leave out any that are outside some bounds. It does if they lie together, as those of one day do. */
    default StoreRows within(ValueBounds bounds) {
        return this;
    }

    /** As {@link Trace#split}. With a {@code keyWidth} beyond that of the store's key, it may cut among the rows of one key. */
    default List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return List.of(range);
    }

    /** As {@link Trace#keyOfLast}. */
    default Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
        return Optional.empty();
    }

    /** About how many rows a scan of all would read. */
    default long storedRows() {
        return 0;
    }

    /** For an index, as {@link Trace#anyPosition}. All rows of a copy start with their shard's home, so it tells that. */
    default byte[] anyPosition() {
        return null;
    }

    /** The rows of a trace, as they are. */
    static StoreRows of(Trace trace) {
        return new StoreRows() {
            @Override
            public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
                return trace.read(ranges, columns, work);
            }

            @Override
            public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
                return trace.lookup(keys, columns, work);
            }
        };
    }
}
