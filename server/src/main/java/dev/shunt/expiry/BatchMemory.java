package dev.shunt.expiry;

import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.NodeShare;
import java.util.concurrent.atomic.AtomicLong;

/** What one transaction of expiry holds of the heap until it has been committed, which the pool then does not lend to clients. For one thread. */
final class BatchMemory implements AutoCloseable {
    private static final AtomicLong HELD_BY_ALL = new AtomicLong();

    /** The pool is told in steps of this much. */
    private static final long STEP_BYTES = 64 << 10;

    static {
        MemoryPool.OF_PROCESS.count(HELD_BY_ALL::get);
    }

    private final long mostBytes;
    private long heldBytes;
    private long countedBytes;

    BatchMemory(long maxWriteBytes) {
        mostBytes = Math.min(maxWriteBytes, NodeShare.EXPIRY.allowedBytes());
    }

    void hold(long bytes) {
        heldBytes += bytes;
        if (heldBytes > countedBytes) {
            HELD_BY_ALL.addAndGet(heldBytes + STEP_BYTES - countedBytes);
            countedBytes = heldBytes + STEP_BYTES;
        }
    }

    /** The expiring rows get no more, which leaves the rest for the stored totals. */
    boolean isHalfFull() {
        return heldBytes >= mostBytes / 2;
    }

    boolean isFull() {
        return heldBytes >= mostBytes;
    }

    @Override
    public void close() {
        HELD_BY_ALL.addAndGet(-countedBytes);
        countedBytes = 0;
    }
}
