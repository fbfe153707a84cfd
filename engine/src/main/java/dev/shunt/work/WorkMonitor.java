package dev.shunt.work;

/** Holds the work of a {@link WorkContext} to limits other than memory. Its methods stop that work by throwing. */
public interface WorkMonitor {
    WorkMonitor NONE = new WorkMonitor() {};

    /** Called often, also from within functions. */
    default void check() {}

    default void countSteps(long steps) {}

    default void foreseeSteps(long steps) {}

    /** All that the calling thread has allocated so far, or -1 if that is not known. */
    default long allocatedBytes() {
        return -1;
    }
}
