package dev.shunt.engine.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** What the calling thread has used so far. Neither figure grows while it waits, is paused, or shares its processor. */
public interface ThreadMeter {
    /** Nothing is ever used, so a run is repeatable. */
    ThreadMeter NONE = of(() -> 0, () -> 0);

    long processorNanos();

    long allocatedBytes();

    static ThreadMeter ofThisProcess() {
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        return of(threads::getCurrentThreadCpuTime, threads::getCurrentThreadAllocatedBytes);
    }

    static ThreadMeter of(LongSupplier processorNanos, LongSupplier allocatedBytes) {
        return new ThreadMeter() {
            @Override
            public long processorNanos() {
                return processorNanos.getAsLong();
            }

            @Override
            public long allocatedBytes() {
                return allocatedBytes.getAsLong();
            }
        };
    }
}
