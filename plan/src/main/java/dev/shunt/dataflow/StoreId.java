package dev.shunt.dataflow;

/** Stores, accumulators and fills draw their numbers from one sequence, and a number is never used twice. */
public record StoreId(int number) {
    /** The twins of a large load have a sequence of their own, from here on, so that a load voids nobody's plan. */
    public static final int FIRST_TWIN = 1 << 29;

    /** Whether it is a fork that takes every write but a large load. */
    public static boolean isTwin(StoreId store) {
        return store.number >= FIRST_TWIN;
    }
}
