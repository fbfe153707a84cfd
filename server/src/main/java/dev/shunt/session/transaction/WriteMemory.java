package dev.shunt.session.transaction;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that all uncommitted writes on a node take together.
 *
 * <p>If writers simply waited for each other, several half-finished loads could hold it all and wait for ever. So when
 * the budget is spent, one transaction at a time may overdraw and finish. As none may hold more than the budget by
 * itself, the total stays within twice the budget, plus an allowance for each connection.
 */
public final class WriteMemory {
    /** What a transaction gets without asking, so that small ones never wait behind bulk loads; also the step after. */
    static final long ALLOWANCE_BYTES = 128 << 10;

    private static final long CANCEL_POLL_MILLIS = 50;

    private final long budgetBytes;
    private final Duration patience;
    private long reservedBytes;
    private Account overdrawn;

    public WriteMemory(long budgetBytes, Duration patience) {
        this.budgetBytes = budgetBytes;
        this.patience = patience;
    }

    Account open(Cancellation cancellation) {
        return new Account(cancellation);
    }

    private synchronized void reserve(Account account, long bytes) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (reservedBytes + bytes > budgetBytes && overdrawn != account) {
            if (overdrawn == null) {
                overdrawn = account;
            } else if (System.nanoTime() - deadline > 0) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "other open transactions hold all of this node's memory for uncommitted writes; try again later");
            } else {
                account.cancellation.check();
                awaitRelease();
            }
        }
        reservedBytes += bytes;
    }

    private synchronized void awaitRelease() {
        try {
            TimeUnit.MILLISECONDS.timedWait(this, CANCEL_POLL_MILLIS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.QUERY_CANCELED, "the node is shutting down");
        }
    }

    private synchronized void release(Account account, long bytes) {
        reservedBytes -= bytes;
        if (overdrawn == account) {
            overdrawn = null;
        }
        notifyAll();
    }

    /** One transaction's share. */
    final class Account {
        private final Cancellation cancellation;
        private long usedBytes;
        private long heldBytes;

        private Account(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        /** May wait for other transactions to end. A negative number gives bytes back, for later charges to use. */
        void charge(long bytes) {
            usedBytes += bytes;
            long missing = usedBytes - ALLOWANCE_BYTES - heldBytes;
            if (missing <= 0 || bytes <= 0) {
                return;
            }
            if (usedBytes > budgetBytes) {
                throw new SqlException(
                        SqlState.LIMIT_EXCEEDED,
                        "the transaction needs over %d bytes of memory, which is this node's limit; commit in smaller parts"
                                .formatted(budgetBytes));
            }
            long step = Math.max(missing, ALLOWANCE_BYTES);
            reserve(this, step);
            heldBytes += step;
        }

        /** Sets room aside that later charges may use again. */
        void borrow(long bytes) {
            charge(bytes);
            usedBytes -= bytes;
        }

        void releaseAll() {
            if (heldBytes > 0) {
                release(this, heldBytes);
            }
            heldBytes = 0;
            usedBytes = 0;
        }
    }
}
