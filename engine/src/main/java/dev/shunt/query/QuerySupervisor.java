package dev.shunt.query;

import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.Optional;

/** Supervises one query's work on one node, one thread at a time. Only {@link #cancel} may come from another. */
public final class QuerySupervisor implements Supervision.Supervisor {
    /** Connections run on virtual threads, which nothing preempts. A few long queries would keep all others waiting. */
    private static final int CHECKS_BETWEEN_YIELDS = 1 << 14;

    private final MemoryAllowance memory;
    private volatile String cancelledBy;
    private long reservedBytes;
    private int checks;

    public QuerySupervisor(MemoryAllowance memory) {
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
            letOthersRun();
        }
        if (cancelledBy != null) {
            cancellation().ifPresent(error -> {
                throw new Supervision.Abort(error);
            });
        }
    }

    @Override
    public void reserve(long bytes) {
        try {
            memory.take(bytes, "large values");
        } catch (SqlException refusal) {
            throw new Supervision.Abort(refusal);
        }
        reservedBytes += bytes;
        letOthersRun();
    }

    @Override
    public void release() {
        if (reservedBytes > 0) {
            memory.giveBack(reservedBytes);
            reservedBytes = 0;
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private static void letOthersRun() {
        if (Thread.currentThread().isVirtual()) {
            Thread.yield();
        }
    }
}
