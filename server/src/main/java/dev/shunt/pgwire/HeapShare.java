package dev.shunt.pgwire;

import java.util.concurrent.atomic.AtomicLong;

/** A part of the heap on which all connections of a node draw. */
final class HeapShare {
    /** For each connection, so that small statements always run. */
    private static final long FREE_BYTES = 64 << 10;

    private final long limitBytes;
    private final AtomicLong drawnByAll = new AtomicLong();

    HeapShare(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    static long beyondFree(long bytes) {
        return Math.max(0, bytes - FREE_BYTES);
    }

    long limitBytes() {
        return limitBytes;
    }

    Account open() {
        return new Account();
    }

    /** What one connection has drawn. */
    final class Account {
        private long drawnBytes;

        /** False, and nothing changes, if it would grow past the limit of all together. */
        boolean resize(long bytes) {
            long more = bytes - drawnBytes;
            if (more != 0 && drawnByAll.addAndGet(more) > limitBytes && more > 0) {
                drawnByAll.addAndGet(-more);
                return false;
            }
            drawnBytes = bytes;
            return true;
        }
    }
}
