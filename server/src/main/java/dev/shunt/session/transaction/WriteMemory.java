package dev.shunt.session.transaction;

import dev.shunt.memory.ClientShare;
import dev.shunt.memory.MemoryAccount;
import dev.shunt.memory.MemoryPool;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Lends a node's pool to its uncommitted writes.
 *
 * <p>If writers simply waited for each other, several half-finished loads could hold their whole share and wait for ever. So when
 * that is spent, one transaction at a time may overdraw and finish. The pool sets aside as much for it as the rows of any may take.
 */
public final class WriteMemory {
    /** A transaction of up to so much does not wait behind bulk loads. It is also the step in which a larger one grows. */
    static final long ALLOWANCE_BYTES = MemoryAccount.SMALL_BYTES;

    private static final long POLL_MILLIS = 50;

    private final MemoryPool pool;
    private final Duration patience;
    private volatile Account overdrawn;

    public WriteMemory(MemoryPool pool, Duration patience) {
        this.pool = pool;
        this.patience = patience;
    }

    Account open(Cancellation cancellation) {
        return new Account(cancellation);
    }

    private synchronized void awaitRoom(Account account, long bytes) {
        long deadline = deadlineOf(account);
        while (!account.tryResize(bytes)) {
            if (overdrawn == null) {
                overdrawn = account;
                deadline = deadlineOf(account);
            } else if (System.nanoTime() - deadline > 0) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "other open transactions hold all of this node's memory for uncommitted writes; try again later");
            } else {
                account.cancellation.check();
                awaitRelease();
            }
        }
    }

    /** What an overdrawn transaction lacks may be held by those that wait for it, so it gives up well before them. */
    private long deadlineOf(Account account) {
        return System.nanoTime()
                + patience.dividedBy(account.isOverdrawn() ? 10 : 1).toNanos();
    }

    private synchronized void awaitRelease() {
        try {
            TimeUnit.MILLISECONDS.timedWait(this, POLL_MILLIS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.QUERY_CANCELED, "the node is shutting down");
        }
    }

    private synchronized void released(Account account) {
        if (account.isOverdrawn()) {
            overdrawn = null;
        }
        notifyAll();
    }

    /** One transaction's share. */
    final class Account {
        private final MemoryAccount shared = pool.open(ClientShare.UNCOMMITTED_WRITES);
        private final MemoryAccount overdraft = pool.open(ClientShare.OVERDRAWN_WRITES);
        private final Cancellation cancellation;
        private long usedBytes;
        private long heldBytes;

        private Account(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        /** May wait for other transactions to end. A negative number gives bytes back, for later charges to use. */
        void charge(long bytes) {
            usedBytes += bytes;
            if (bytes > 0) {
                hold(usedBytes, shared.limitBytes());
            }
        }

        /** Sets room aside that later charges may use again. */
        void borrow(long bytes) {
            if (bytes > 0) {
                hold(usedBytes + bytes, shared.limitBytes());
            }
        }

        /** The same, but it may pass the limit of a transaction while the pool has room. */
        void borrowToBind(long bytes) {
            hold(usedBytes + bytes, overdraft.limitBytes());
        }

        boolean isOverdrawn() {
            return equals(overdrawn);
        }

        void releaseAll() {
            shared.release();
            overdraft.release();
            if (heldBytes > ALLOWANCE_BYTES || isOverdrawn()) {
                released(this);
            }
            heldBytes = 0;
            usedBytes = 0;
        }

        private void hold(long bytes, long most) {
            if (bytes <= heldBytes) {
                return;
            }

            if (bytes > most) {
                throw new SqlException(
                        SqlState.LIMIT_EXCEEDED,
                        "the transaction needs over %d bytes of memory, which is this node's limit; commit in smaller parts"
                                .formatted(most));
            }
            long step = bytes <= ALLOWANCE_BYTES ? MemoryAccount.FREE_BYTES : ALLOWANCE_BYTES;
            long wanted = Math.min(most, Math.ceilDiv(bytes, step) * step);
            if (!tryResize(wanted)) {
                awaitRoom(this, wanted);
            }
            heldBytes = wanted;
        }

        /** One that has overdrawn leaves its part of the share to those that wait. */
        private boolean tryResize(long bytes) {
            return isOverdrawn() ? overdraft.tryResize(bytes) && shared.tryResize(0) : shared.tryResize(bytes);
        }
    }
}
