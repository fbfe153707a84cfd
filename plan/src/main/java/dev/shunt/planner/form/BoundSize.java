package dev.shunt.planner.form;

import dev.shunt.sql.BindingMeter;
import dev.shunt.value.Supervision;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Adds up what a graph's definitions take once they are bound. A star or a constant can be far larger than its text. */
final class BoundSize implements Supervision.Supervisor, BindingMeter {
    private static final long BYTES_PER_COLUMN = 200;

    /** All parts of a node share one copy of a long constant. The rest is for encoding it, and for what is made from it. */
    private static final double COPIES_OF_A_CONSTANT = 1.5;

    /** So whatever edits add up to is less than a restore takes.  */
    private static final double COPIES_OF_A_NEW_CONSTANT = 4;

    private final LongConsumer limit;
    private final Predicate<String> isNew;
    private long ofEarlierDefinitions;
    private long reservedByLast;
    private long constantsOfLast;
    private long reserved;

    /** {@code limit} is given the total so far, and stops the binding by throwing. */
    BoundSize(LongConsumer limit, Predicate<String> isNew) {
        this.limit = limit;
        this.isNew = isNew;
    }

    @Override
    public long bound(int columns, long reservedEarlier) {
        ofEarlierDefinitions += ofLast() + BYTES_PER_COLUMN * columns;
        reservedByLast = reserved + reservedEarlier;
        constantsOfLast = 0;
        reserved = 0;
        judge();
        return reservedByLast;
    }

    @Override
    public void constants(String definition, long bytes) {
        constantsOfLast = (long) (bytes * (isNew.test(definition) ? COPIES_OF_A_NEW_CONSTANT : COPIES_OF_A_CONSTANT));
        judge();
    }

    @Override
    public boolean isNew(String definition) {
        return isNew.test(definition);
    }

    @Override
    public void reserve(long bytes) {
        reserved += bytes;
        judge();
    }

    @Override
    public void check() {}

    @Override
    public void release() {
        reserved = 0;
    }

    /** What its binding reserved was mostly for the same constants. */
    private long ofLast() {
        return Math.max(reservedByLast, constantsOfLast);
    }

    private void judge() {
        limit.accept(ofEarlierDefinitions + ofLast() + reserved);
    }
}
