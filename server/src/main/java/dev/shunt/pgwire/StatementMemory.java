package dev.shunt.pgwire;

import dev.shunt.pgwire.message.FatalException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/**
 * One connection's share of the heap that a node has for statements: for those that it is parsing and running, and for what
 * it keeps from one message to the next. A little of each is free, so that small statements always run.
 */
final class StatementMemory implements AutoCloseable {
    private static final HeapShare SHARE = new HeapShare(Runtime.getRuntime().maxMemory() / 8);

    /** Apart from the above, so that readers cannot crowd ingest out. */
    private static final HeapShare OF_WRITES =
            new HeapShare(Runtime.getRuntime().maxMemory() / 8);

    private static final HeapShare SPARE = new HeapShare(Runtime.getRuntime().maxMemory() / 16);

    private final HeapShare.Account account = SHARE.open();
    private final KeptWrites writes = new KeptWrites(OF_WRITES);
    private final KeptWrites spare = new KeptWrites(SPARE);
    private long keptBytes;
    private long messageBytes;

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

    private boolean draw() {
        return account.resize(HeapShare.beyondFree(keptBytes) + HeapShare.beyondFree(messageBytes));
    }

    private static String refusal(String purpose) {
        return "out of memory for %s: the statements on this node may hold %d MB between them"
                .formatted(purpose, SHARE.limitBytes() >> 20);
    }
}
