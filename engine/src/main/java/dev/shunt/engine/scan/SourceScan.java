package dev.shunt.engine.scan;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Batch;
import java.util.function.Consumer;

/** One shard's rows of a source, in no order. Each batch has its rows' weights in the column {@link WeightedBatch#WEIGHT}. */
public interface SourceScan extends AutoCloseable {
    /** Does a bounded piece of the scan, and returns false once there is none left. */
    boolean advance(Consumer<Batch> output);

    /** Asks that the next piece read no more rows than this. A scan need not heed it. */
    default void limit(long rows) {}

    /**
     * Where a scan of the same state can be {@linkplain SourceReader#open opened}, to give exactly the rows that this one
     * has yet to give. Null if there is no such place just now.
     */
    byte[] resumesAt();

    /** How many stored rows it has read so far. */
    long rowsRead();

    @Override
    void close();
}
