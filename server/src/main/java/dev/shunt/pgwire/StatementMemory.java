package dev.shunt.pgwire;

import dev.shunt.memory.ClientShare;
import dev.shunt.memory.MemoryAccount;
import dev.shunt.memory.MemoryPool;
import dev.shunt.pgwire.message.FatalException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/**
 * One connection's share of the heap that a node has for statements: for those that it is parsing and running, and for what
 * it keeps from one message to the next. A little of each is free, so that small statements always run.
 */
final class StatementMemory implements AutoCloseable {
    private final MemoryAccount account;
    /** Apart from the above, so that readers cannot crowd ingest out. */
    private final KeptWrites writes;

    private final KeptWrites spare;
    private long keptBytes;
    private long messageBytes;

    StatementMemory(MemoryPool pool) {
        account = pool.open(ClientShare.STATEMENTS);
        writes = new KeptWrites(pool.open(ClientShare.PREPARED_WRITES));
        spare = new KeptWrites(pool.open(ClientShare.CACHED_WRITES));
    }

    KeptWrites writes() {
        return writes;
    }

    /** For what writes can do without: their bound forms, and an unnamed one after its batch. */
    KeptWrites spare() {
        return spare;
    }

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
        writes.releaseAll();
        spare.releaseAll();
        messageEnded(0);
    }

    /** A connection that has filled the share can still run DEALLOCATE. */
    private boolean draw() {
        return account.tryResize(keptBytes + Math.max(0, messageBytes - MemoryAccount.FREE_BYTES));
    }

    private String refusal(String purpose) {
        return "out of memory for %s: the statements on this node may hold %d MB between them, and less while other work fills its memory"
                .formatted(purpose, account.limitBytes() >> 20);
    }
}
