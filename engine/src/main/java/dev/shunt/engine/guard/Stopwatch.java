package dev.shunt.engine.guard;

/**
 * Samples a thread's processor time. Reading that is a system call, so it is done only once the wall clock has moved on, and
 * all the time since the last sample goes to whatever is running then, as in a profiler.
 */
final class Stopwatch {
    static final long NANOS_BETWEEN_SAMPLES = 2_000_000;
    private static final int TICKS_BETWEEN_LOOKS = 8;

    private final ThreadMeter meter;
    private Thread thread;
    private long sampledAt;
    private long used;
    private int ticks;

    Stopwatch(ThreadMeter meter) {
        this.meter = meter;
    }

    /** Call it when a thread takes the work up. What it did before does not count. */
    void resume() {
        if (!Thread.currentThread().equals(thread) || System.nanoTime() - sampledAt >= NANOS_BETWEEN_SAMPLES) {
            thread = Thread.currentThread();
            used = meter.processorNanos();
            sampledAt = System.nanoTime();
        }
    }

    /** Whether it is time for a {@link #lap}. It is cheap enough for any loop. */
    boolean tick() {
        return ++ticks % TICKS_BETWEEN_LOOKS == 0;
    }

    /** The nanoseconds since the last sample, or 0 if it is too early for another. */
    long lap() {
        return System.nanoTime() - sampledAt < NANOS_BETWEEN_SAMPLES ? 0 : exactLap();
    }

    /** The nanoseconds since the last sample, however recent that is. */
    long exactLap() {
        long before = used;
        used = meter.processorNanos();
        sampledAt = System.nanoTime();
        return used - before;
    }
}
