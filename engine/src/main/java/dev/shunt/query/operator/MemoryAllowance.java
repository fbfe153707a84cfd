package dev.shunt.query.operator;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all running queries may fill between them. Sizes are estimates, on the high side. */
public final class MemoryAllowance {
    /** Operators draw this much at a time, so that they seldom touch the shared counter. */
    private static final long STEP_BYTES = 32 * 1024;

    /** An array's header, and the entry or list slot that holds it. */
    private static final long ROW_OVERHEAD_BYTES = 104;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryAllowance(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** {@code purpose} completes the words "out of memory for". */
    Account open(String purpose) {
        return new Account(purpose);
    }

    /** What one operator holds. */
    final class Account {
        private final String purpose;
        private long heldBytes;
        private long drawnBytes;

        private Account(String purpose) {
            this.purpose = purpose;
        }

        void hold(Object[] row) {
            holdBytes(sizeOf(row));
        }

        void holdBytes(long bytes) {
            heldBytes += bytes;
            if (heldBytes <= drawnBytes) {
                return;
            }
            long more = Math.max(STEP_BYTES, heldBytes - drawnBytes);
            if (usedBytes.addAndGet(more) > limitBytes) {
                usedBytes.addAndGet(-more);
                throw new SqlException(SqlState.OUT_OF_MEMORY, """
                        out of memory for %s: the queries on this node may hold %d MB between them. \
                        Filter more, add a LIMIT, or make the query a materialized view, which the whole cluster keeps.\
                        """.formatted(purpose, limitBytes >> 20));
            }
            drawnBytes += more;
        }

        void release(Object[] row) {
            heldBytes -= sizeOf(row);
        }

        void releaseAll() {
            usedBytes.addAndGet(-drawnBytes);
            drawnBytes = 0;
            heldBytes = 0;
        }
    }

    private static long sizeOf(Object[] row) {
        long bytes = ROW_OVERHEAD_BYTES;
        for (Object value : row) {
            bytes += sizeOfValue(value);
        }
        return bytes;
    }

    static long sizeOfValue(Object value) {
        return switch (value) {
            case null -> 8;
            case String text -> 56 + 2L * text.length();
            case BigDecimal number -> number.precision() <= 18 ? 48 : 112 + number.precision();
            default -> 32;
        };
    }
}
