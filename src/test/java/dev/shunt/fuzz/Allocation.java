package dev.shunt.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Notices memory that a small input was able to claim, even where the heap happened to have it. */
public final class Allocation {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private Allocation() {}

    public static void requireAtMost(long bytes, Runnable work) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        work.run();
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        if (allocated > bytes) {
            throw new AssertionError("allocated %,d bytes, and not at most %,d".formatted(allocated, bytes));
        }
    }
}
