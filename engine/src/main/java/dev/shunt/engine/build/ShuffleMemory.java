package dev.shunt.engine.build;

import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds all of a node's shuffled rows to its share of the heap, however they are skewed. The largest piles are sorted once a quarter of
 * that waits. If sorts fall behind by another quarter, the node's own scans stop, and those of its peers get no more acknowledgements. Safe from any thread.
 */
final class ShuffleMemory {
    private static final long MOST_UNACKNOWLEDGED_BYTES = 24 << 20;

    /** A sort holds its rows as chunks, as one batch, and in order. */
    private static final int COPIES_IN_A_SORT = 3;

    private final long heapBytes;
    private final WorkContext.Reservation inPool;
    private final List<Runnable> withheld = new ArrayList<>();
    private boolean poolIsFull;
    private long heapRunBytes;
    private volatile boolean isCrowded;
    private long piledBytes;
    private long queuedBytes;
    private long sortingBytes;
    private long unacknowledgedBytes;
    private volatile boolean allowsScans = true;

    ShuffleMemory(BuildResources resources) {
        heapBytes = resources.heapBytes();
        inPool = resources
                .pool()
                .child("the shuffle", resources.limit().bytes() / 2)
                .newReservation();
    }

    boolean allowsScans() {
        return allowsScans;
    }

    /** Larger sorts only miss the processor's cache more, and keep others from running beside them. */
    long mostBytesOfASort() {
        return Math.min(64 << 20, heapBytes / 20);
    }

    /** Whether piles would be sorted before they are large, unless their chunks are packed. */
    boolean isCrowded() {
        return isCrowded;
    }

    /** Small runs stay on the heap while there is room, which spares each a file. */
    synchronized boolean hasRoomForRuns() {
        return heapRunBytes < heapBytes / 2;
    }

    /** Negative once they have been saved. */
    synchronized void keptOnHeap(long bytes) {
        heapRunBytes += bytes;
    }

    synchronized void piled(long bytes) {
        piledBytes += bytes;
        review();
    }

    synchronized boolean wantsSort() {
        return piledBytes > quarter();
    }

    synchronized void queued(ChunkPile pile) {
        piledBytes -= pile.bytes;
        queuedBytes += pile.bytes;
    }

    synchronized boolean tryBeginSort(ChunkPile pile) {
        long bytes = COPIES_IN_A_SORT * pile.unpackedBytes;
        if (sortingBytes > 0 && (poolIsFull || sortingBytes + bytes > heapBytes / 2)) {
            return false;
        }
        sortingBytes += bytes;
        review();
        return true;
    }

    synchronized void endSort(ChunkPile pile) {
        sortingBytes -= COPIES_IN_A_SORT * pile.unpackedBytes;
    }

    /** A queued pile has been sorted, or given up. */
    void free(ChunkPile pile) {
        List<Runnable> due = List.of();
        synchronized (this) {
            queuedBytes -= pile.bytes;
            review();
            if (!isFull()) {
                due = List.copyOf(withheld);
                withheld.clear();
            }
        }
        due.forEach(Runnable::run);
    }

    void whenThereIsRoom(Runnable acknowledgement) {
        synchronized (this) {
            if (isFull()) {
                withheld.add(acknowledgement);
                return;
            }
        }
        acknowledgement.run();
    }

    /** Negative once they are acknowledged. */
    synchronized void sent(long bytes) {
        unacknowledgedBytes += bytes;
        review();
    }

    /** If other work has taken the pool, it makes do with less. */
    private long quarter() {
        return heapBytes / (poolIsFull ? 32 : 4);
    }

    /** Only sorts that are queued can make it so, and their end is what lets the scans go on. */
    private boolean isFull() {
        return queuedBytes > quarter();
    }

    private void review() {
        poolIsFull = !inPool.tryResize(piledBytes + queuedBytes + sortingBytes + unacknowledgedBytes);
        isCrowded = piledBytes > quarter() / 2;
        allowsScans = !isFull() && unacknowledgedBytes < Math.min(MOST_UNACKNOWLEDGED_BYTES, heapBytes / 8);
    }
}
