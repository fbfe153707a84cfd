package dev.shunt.pgwire;

import dev.shunt.pgwire.message.FatalException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One connection's share of the heap that a node has for statements: for those that it is parsing and running, and for what
 * it keeps from one message to the next. A little of each is free, so that small statements always run.
 */
final class StatementMemory implements AutoCloseable {
    private static final long FREE_BYTES = 64 << 10;

    private static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final AtomicLong DRAWN_BY_ALL = new AtomicLong();

    private long keptBytes;
    private long messageBytes;
    private long drawnBytes;

    /** Until the message has been handled. */
    void reserve(long bytes) {
        messageBytes += bytes;
        if (!draw()) {
            throw new SqlException(SqlState.OUT_OF_MEMORY, refusal("so large a statement"));
        }
    }

    /** What is kept cannot be refused any more, so a connection that has no room for it must end. */
    void messageEnded(long nowKept) {
        keptBytes = nowKept;
        messageBytes = 0;
        if (!draw()) {
            throw new FatalException(
                    SqlState.OUT_OF_MEMORY,
                    refusal("this connection's prepared statements, portals, cursors and savepoints"));
        }
    }

    @Override
    public void close() {
        messageEnded(0);
    }

    private boolean draw() {
        long more = Math.max(0, keptBytes - FREE_BYTES) + Math.max(0, messageBytes - FREE_BYTES) - drawnBytes;
        if (more != 0 && DRAWN_BY_ALL.addAndGet(more) > LIMIT_BYTES && more > 0) {
            DRAWN_BY_ALL.addAndGet(-more);
            return false;
        }
        drawnBytes += more;
        return true;
    }

    private static String refusal(String purpose) {
        return "out of memory for %s: the statements on this node may hold %d MB between them"
                .formatted(purpose, LIMIT_BYTES >> 20);
    }
}
