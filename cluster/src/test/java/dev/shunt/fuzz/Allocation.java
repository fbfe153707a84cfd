package dev.shunt.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Notices memory that a small input was able to claim, even where the heap happened to have it. */
public final class Allocation {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private Allocation() {}

    /** Work that seems to fail is done once more, as the first time may have had to load classes. */
    public static void requireAtMost(long bytes, Runnable work) {
        boolean suspect = allocatedBy(work) > bytes;
        if (suspect && allocatedBy(work) > bytes) {
            throw new AssertionError("allocated more than %,d bytes".formatted(bytes));
        }
    }

    private static long allocatedBy(Runnable work) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        work.run();
        return THREADS.getCurrentThreadAllocatedBytes() - before;
    }
}
