package dev.shunt.query.operator;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.PaddedText;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.StoredValues;
import dev.shunt.value.Supervision;
import dev.shunt.value.Zone;
import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all running queries may fill between them. Sizes are estimates, on the high side. */
public final class MemoryAllowance {
    /** The heap is the whole process's, so gateways and shards draw on one allowance. */
    public static final MemoryAllowance OF_PROCESS =
            new MemoryAllowance(Runtime.getRuntime().maxMemory() / 5);

    /** Operators draw this much at a time, so that they seldom touch the shared counter. */
    private static final long STEP_BYTES = 32 * 1024;

    /** An array's header, and the entry or list slot that holds it. */
    private static final long ROW_OVERHEAD_BYTES = 104;

    private static final int COPIES_TO_SEND = 3;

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

    /** Safe from any thread. Throws if there is not that much left. */
    public void take(long bytes, String purpose) {
        if (usedBytes.addAndGet(bytes) > limitBytes) {
            usedBytes.addAndGet(-bytes);
            throw new SqlException(SqlState.OUT_OF_MEMORY, """
                out of memory for %s: the queries on this node may hold %d MB between them. \
                Filter more, add a LIMIT, or make the query a materialized view, which the whole cluster keeps.\
                """.formatted(purpose, limitBytes >> 20));
        }
    }

    public void giveBack(long bytes) {
        usedBytes.addAndGet(-bytes);
    }

    /** Call it before a row is encoded, which takes several times the room of its values. */
    public static void reserveToSend(Object[] row) {
        reserveToSend(sizeOf(row));
    }

    /** The same, for a row whose {@link #sizeOf size} is known. */
    public static void reserveToSend(long bytes) {
        if (bytes >= 2 * STEP_BYTES) {
            Supervision.reserve(COPIES_TO_SEND * bytes);
        }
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
            take(more, purpose);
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

    public static long sizeOf(Object[] row) {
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
            case ArrayValue array ->
                56
                        + array.elements().stream()
                                .mapToLong(MemoryAllowance::sizeOfValue)
                                .sum();
            case PaddedText text -> 16 + sizeOfValue(text.padded());
            // Its nodes take several times what their text does.
            case Jsonb json -> 4 * sizeOfValue(StoredValues.format(json, Zone.UTC));
            default -> 32;
        };
    }
}
