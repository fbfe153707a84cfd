package dev.shunt.query.operator;

import dev.shunt.memory.ClientShare;
import dev.shunt.memory.HeapSizes;
import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.Quota;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.PaddedText;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.StoredValues;
import dev.shunt.value.Supervision;
import dev.shunt.value.Zone;
import java.math.BigDecimal;

/** The heap that all running queries may fill between them. Sizes are estimates, on the high side. */
public final class MemoryAllowance {
    /** The heap is the whole process's, so gateways and shards draw on one allowance. */
    public static final MemoryAllowance OF_PROCESS =
            new MemoryAllowance(MemoryPool.OF_PROCESS.quota(ClientShare.QUERIES));

    /** Operators draw this much at a time, so that they seldom touch the shared counter. */
    private static final long STEP_BYTES = 32 * 1024;

    /** An array's header, and the entry or list slot that holds it. */
    private static final long ROW_OVERHEAD_BYTES = 104;

    private static final int COPIES_TO_SEND = 3;
    /** A smaller row fits in the buffer that its connection has anyway. */
    private static final long BUFFERED_ROW_BYTES = 16 << 10;

    private final Quota quota;

    /** One that is apart from the node's pool. */
    public MemoryAllowance(long limitBytes) {
        this(Quota.apart(limitBytes));
    }

    private MemoryAllowance(Quota quota) {
        this.quota = quota;
    }

    public long limitBytes() {
        return quota.limitBytes();
    }

    public long usedBytes() {
        return quota.usedBytes();
    }

    /** Less than the limit while other work fills the node's pool. */
    public long attainableBytes() {
        return quota.attainableBytes();
    }

    /** {@code purpose} completes the words "out of memory for". */
    Account open(String purpose) {
        return new Account(purpose);
    }

    /** Safe from any thread. Throws if there is not that much left. */
    public void take(long bytes, String purpose) {
        if (!quota.tryTake(bytes)) {
            throw new SqlException(SqlState.OUT_OF_MEMORY, """
                out of memory for %s: the queries on this node may hold %d MB between them. \
                Filter more, add a LIMIT, or make the query a materialized view, which the whole cluster keeps.\
                """.formatted(purpose, attainableBytes() >> 20));
        }
    }

    public void giveBack(long bytes) {
        quota.giveBack(bytes);
    }

    /** Call it before a row is encoded, which takes several times the room of its values. */
    public static void reserveToSend(Object[] row) {
        reserveToSend(sizeOf(row));
    }

    /** The same, for a row whose {@link #sizeOf size} is known. */
    public static void reserveToSend(long bytes) {
        long room = roomToSend(bytes);
        if (room > 0) {
            Supervision.reserve(room);
        }
    }

    /** What encoding a row of this {@link #sizeOf size} takes. It is nothing for a short row. */
    public static long roomToSend(long bytes) {
        return bytes >= BUFFERED_ROW_BYTES ? COPIES_TO_SEND * bytes : 0;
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
            giveBack(drawnBytes);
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
            case String text -> 56 + HeapSizes.boundOfText(text);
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
