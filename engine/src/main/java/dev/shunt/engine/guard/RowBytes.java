package dev.shunt.engine.guard;

/**
 * The memory that one thread's current row has reserved. A function reserves for each long argument, though it may only read
 * it. So what was reserved earlier counts only as far as the thread has since allocated anything.
 */
final class RowBytes {
    private final ThreadMeter meter;
    private long bytes;
    private long allocatedAtFirst;

    RowBytes(ThreadMeter meter) {
        this.meter = meter;
    }

    /** Returns by how much the total has grown, which may be less than nothing. */
    long reserve(long more) {
        long allocated = meter.allocatedBytes();
        long before = bytes;
        allocatedAtFirst = before == 0 ? allocated : allocatedAtFirst;
        bytes = Math.min(before, allocated - allocatedAtFirst) + more;
        return bytes - before;
    }

    long total() {
        return bytes;
    }

    /** Returns what the total was. */
    long release() {
        long before = bytes;
        bytes = 0;
        return before;
    }
}
