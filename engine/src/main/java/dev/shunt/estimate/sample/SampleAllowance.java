package dev.shunt.estimate.sample;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the long entries that a node's shards read for one estimate. A sample's size is otherwise only a number of entries. */
public final class SampleAllowance {
    private static final int FEWEST_BYTES_COUNTED = 64 << 10;
    private static final ScopedValue<SampleAllowance> CURRENT = ScopedValue.newInstance();

    private final AtomicLong left;

    public SampleAllowance(long bytes) {
        left = new AtomicLong(bytes);
    }

    /** Throws a {@link SqlException} once the allowance is used up. */
    public <T> T call(Supplier<T> sampling) {
        return ScopedValue.where(CURRENT, this).call(sampling::get);
    }

    static byte[] counted(byte[] part) {
        if (part != null
                && part.length >= FEWEST_BYTES_COUNTED
                && CURRENT.isBound()
                && CURRENT.get().left.addAndGet(-part.length) < 0) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "the rows are too long to be sampled");
        }
        return part;
    }
}
