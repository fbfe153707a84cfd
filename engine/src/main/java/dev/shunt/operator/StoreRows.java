package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;

/** One shard's rows of a store or a source at one moment, or the changes of those. They never change, and any threads may read them. */
public interface StoreRows {
    /**
     * The rows in the order of their keys.
     *
     * @param ranges whose prefixes are whole key columns. They ascend, and do not overlap
     * @param columns the batches have at least these, and the key
     */
    BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work);
}
