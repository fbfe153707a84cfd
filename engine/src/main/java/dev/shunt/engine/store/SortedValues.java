package dev.shunt.engine.store;

/** Goes through the values of one group's MINIMUM or MAXIMUM, the most extreme first. */
interface SortedValues {
    boolean hasValue();

    Object value();

    /** Moves on, and returns how many copies of the value there were. */
    long take();
}
