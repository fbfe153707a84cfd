package dev.shunt.query;

import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Supervises one query's work on one node, one thread at a time. Only {@link #cancel} may come from another. */
public final class QuerySupervisor implements Supervision.Supervisor {
    /** A millisecond or two. */
    private static final int CHECKS_BETWEEN_YIELDS = 1 << 14;

    /** A second or two. */
    private static final int MOST_YIELDS_LEFT_OUT = 1 << 10;

    private final MemoryAllowance memory;
    private final Runnable letOthersRun;
    private final LongConsumer beforeLongRead;
    private volatile String cancelledBy;
    private long reservedBytes;
    private int checks;

    /** Of the last two values that this row has unpacked, as few functions work on more. */
    private long lastUnpackedBytes;

    private long earlierUnpackedBytes;
    private int yieldsLeftOut;

    /** Now and then a long query calls {@code letOthersRun}, which may block. */
    public QuerySupervisor(MemoryAllowance memory, Runnable letOthersRun) {
        this(memory, letOthersRun, _ -> {});
    }

    public QuerySupervisor(MemoryAllowance memory, Runnable letOthersRun, LongConsumer beforeLongRead) {
        this.beforeLongRead = beforeLongRead;
        this.letOthersRun = letOthersRun;
        this.memory = memory;
    }

    /** {@code cause} completes the words "canceling statement due to". */
    public void cancel(String cause) {
        cancelledBy = cause;
    }

    /** For the next statement of a connection. */
    public void forgetCancel() {
        cancelledBy = null;
    }

    public Optional<SqlException> cancellation() {
        return Optional.ofNullable(cancelledBy)
                .map(cause -> new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause));
    }

    @Override
    public void check() {
        if (++checks % CHECKS_BETWEEN_YIELDS == 0) {
            giveWay();
        }
        if (cancelledBy != null) {
            cancellation().ifPresent(error -> {
                throw new Supervision.Abort(error);
            });
        }
    }

    @Override
    public void reserve(long bytes) {
        if (reservedBytes == 0) {
            giveWay();
        }
        take(bytes);
        reservedBytes += bytes;
    }

    /**
     * Few queries run at once, but any number may wait. So unpacked values count while their query waits. If memory is short, it
     * rather goes on to the end of its row, unless that takes long.
     */
    private void giveWay() {
        long bytes = lastUnpackedBytes + earlierUnpackedBytes;
        if (bytes == 0) {
            letOthersRun.run();
        } else if (memory.usedBytes() + bytes <= memory.attainableBytes() / 2
                || ++yieldsLeftOut > MOST_YIELDS_LEFT_OUT) {
            take(bytes);
            try {
                letOthersRun.run();
            } finally {
                memory.giveBack(bytes);
            }
        }
    }

    private void take(long bytes) {
        try {
            memory.take(bytes, "large values");
        } catch (SqlException refusal) {
            throw new Supervision.Abort(refusal);
        }
    }

    @Override
    public void unpacked(long bytes) {
        earlierUnpackedBytes = lastUnpackedBytes;
        lastUnpackedBytes = bytes;
    }

    @Override
    public void beforeLongRead(long bytes) {
        beforeLongRead.accept(bytes);
    }

    @Override
    public void release() {
        lastUnpackedBytes = 0;
        earlierUnpackedBytes = 0;
        yieldsLeftOut = 0;
        if (reservedBytes > 0) {
            memory.giveBack(reservedBytes);
            reservedBytes = 0;
        }
    }
}
