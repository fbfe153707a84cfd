package dev.shunt.worker;

import dev.shunt.engine.ScannedRows;
import dev.shunt.query.QuerySupervisor;
import dev.shunt.query.ShardQuery;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.Supervision;
import dev.shunt.work.Credits;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** One scan of this node's shards for a gateway. Its buffers and its large values count against the queries' memory. */
final class ShardScan implements AutoCloseable {
    private static final int PAGE_BYTES = 128 << 10;

    /** Some milliseconds. A full page of a wide join's narrow rows takes hundreds, and its reader may want only a few. Later pages double. */
    private static final int PROBES_OF_A_FIRST_PAGE = 8 << 10;

    /** A page that is being written, and the blocks that the scan has open. */
    private static final int SCAN_BYTES = 3 * PAGE_BYTES;

    private static final MemoryAllowance MEMORY = MemoryAllowance.OF_PROCESS;

    /** Long scans take turns on half the cores, and leave the rest to the epochs. A lookup ends before it needs a turn. */
    private static final Semaphore TURNS =
            new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), true);

    record Rows(byte[] bytes, int count, boolean last) {}

    private final long ticket;
    private final ScannedRows scanned = new ScannedRows(this::letOthersRun);
    private final RowCursor rows;
    private final QuerySupervisor supervisor = new QuerySupervisor(MEMORY, this::letOthersRun, this::beforeLongRead);
    private long pageRows;
    private boolean hasTurn;
    private long heldBytes;
    private long longReadBytes;

    /**
     * @param stores how many each row is made from
     * @param opener must read no row yet
     */
    ShardScan(long ticket, long stores, Function<ScannedRows, RowCursor> opener) {
        pageRows = stores > 1 ? Math.ceilDiv(PROBES_OF_A_FIRST_PAGE, stores) : PAGE_BYTES;
        this.ticket = ticket;
        this.rows = opener.apply(scanned);
    }

    long ticket() {
        return ticket;
    }

    ScannedRows scanned() {
        return scanned;
    }

    /** From any thread. */
    void cancel() {
        supervisor.cancel("the end of its query");
    }

    Rows nextPage() {
        hold(Math.max(heldBytes, SCAN_BYTES));
        try {
            return Supervision.call(supervisor, this::readPage);
        } finally {
            endTurn();
        }
    }

    private Rows readPage() {
        var page = new ByteWriter();
        int count = 0;
        for (Object[] row = rows.next(); row != null; row = rows.next()) {
            write(row, page);
            count++;
            if (page.size() >= PAGE_BYTES || count == pageRows) {
                pageRows = Math.min(PAGE_BYTES, 2 * pageRows);
                return new Rows(page.toByteArray(), count, false);
            }
        }
        return new Rows(page.toByteArray(), count, true);
    }

    /**
     * The row is on the heap already, so it is counted at once. The supervisor would first wait for a turn, and any number of scans
     * can wait. Afterwards the cursor keeps the row's batch, also while the scan is paused.
     */
    private void write(Object[] row, ByteWriter page) {
        long rowBytes = MemoryAllowance.sizeOf(row);
        long room = MemoryAllowance.roomToSend(rowBytes);
        hold(SCAN_BYTES + room);
        RowCodec.writeRow(page, row);
        hold(SCAN_BYTES + Math.min(room, rowBytes));
    }

    private void hold(long bytes) {
        if (bytes != heldBytes) {
            ShardQuery.meter(bytes - heldBytes);
            heldBytes = bytes;
        }
    }

    /** So only a few scans at a time decode long rows, and the others wait with none. */
    private void beforeLongRead(long bytes) {
        if (!hasTurn) {
            awaitTurn();
        }
        longReadBytes = bytes;
    }

    /** A scan that gives way keeps its long row, in a batch and decoded. */
    private void holdLongRead() {
        try {
            hold(Math.max(heldBytes, 2 * longReadBytes));
        } catch (SqlException noRoom) {
            throw Supervision.refusal(noRoom);
        }
    }

    /** A scan that has got this far is a long one, and so elastic work. */
    private void letOthersRun() {
        Credits.OF_NODE.giveWay();
        awaitTurn();
    }

    private void awaitTurn() {
        if (!hasTurn || TURNS.hasQueuedThreads()) {
            holdLongRead();
            endTurn();
            TURNS.acquireUninterruptibly();
            hasTurn = true;
        }
    }

    private void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            TURNS.release();
        }
    }

    @Override
    public void close() {
        hold(0);
        rows.close();
    }
}
