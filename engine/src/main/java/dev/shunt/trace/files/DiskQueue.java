package dev.shunt.trace.files;

import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bulk work that a disk has before it. A disk serves requests in their order, so a flush of the log, which does not pass through here, waits for
 * no more than that. See journal/bytes-written.md.
 */
public final class DiskQueue {
    /** That of this node's folder, which has both the log and the shards. */
    public static final DiskQueue OF_NODE = new DiskQueue();

    /** A large file is flushed in steps of this. */
    static final int STEP_BYTES = 2 << 20;

    /** Two steps keep a disk busy. */
    private static final int MOST_BYTES_IN_FLIGHT = 2 * STEP_BYTES;

    /** A manifest or a light checkpoint does not wait behind a backfill. */
    private static final int LEAST_QUEUED_BYTES = 64 << 10;

    private final Semaphore flushes = new Semaphore(MOST_BYTES_IN_FLIGHT, true);
    private final Semaphore deletions = new Semaphore(1, true);

    /** @param bytes about how many are not yet on the disk */
    void flush(long bytes, CheckedFiles.Action flush) throws IOException {
        inTurn(flushes, bytes < LEAST_QUEUED_BYTES ? 0 : (int) Math.min(bytes, STEP_BYTES), flush);
    }

    /** A file system may discard a deleted file's blocks at once, which holds the disk up as writing does. */
    void delete(long bytes, CheckedFiles.Action deletion) throws IOException {
        inTurn(deletions, bytes < STEP_BYTES ? 0 : 1, deletion);
    }

    private static void inTurn(Semaphore turns, int permits, CheckedFiles.Action action) throws IOException {
        if (permits > 0) {
            turns.acquireUninterruptibly(permits);
        }
        try {
            action.run();
        } finally {
            turns.release(permits);
        }
    }
}
