package dev.shunt.batch;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The rows of some {@link Keys}, in the order of those. One key's rows may fill many batches. */
public interface KeyedCursor extends BatchCursor {
    /** For each row of the last batch, the index of its key. The array is the caller's, and may be longer than the batch. */
    int[] keyIndexes();

    /** How many of the first keys have no more rows to come. It is all of them at the end, and may be sooner. */
    int finishedKeys();

    /** Reads each key's range by itself, which is far slower than a trace's lookup. */
    static KeyedCursor keyByKey(Keys keys, Function<PositionRange, BatchCursor> reader) {
        List<PositionRange> ranges = keys.ranges();
        return new KeyedCursor() {
            private BatchCursor rows;
            private int[] indexes;
            private int key;

            @Override
            public WeightedBatch next() {
                if (key == ranges.size()) {
                    return null;
                }
                rows = rows == null ? reader.apply(ranges.get(key)) : rows;
                WeightedBatch batch = rows.next();
                indexes = new int[batch == null ? 0 : batch.size()];
                Arrays.fill(indexes, key);
                if (batch != null) {
                    return batch;
                }
                rows = null;
                key++;
                return WeightedBatch.EMPTY;
            }

            @Override
            public int[] keyIndexes() {
                return indexes;
            }

            @Override
            public int finishedKeys() {
                return key;
            }
        };
    }
}
