package dev.shunt.planner.form;

import dev.shunt.value.Supervision;
import java.util.function.LongConsumer;

/** Adds up what a graph's definitions take once they are bound. A star or a constant can be far larger than its text. */
final class BoundSize implements Supervision.Supervisor {
    private final LongConsumer limit;
    private long ofEarlierDefinitions;
    private long reserved;

    /** {@code limit} is given the total so far, and stops the binding by throwing. */
    BoundSize(LongConsumer limit) {
        this.limit = limit;
    }

    /** Besides its constants, which are what is reserved by now. */
    void definitionKeeps(long bytes) {
        ofEarlierDefinitions += bytes + reserved;
        reserved = 0;
        limit.accept(ofEarlierDefinitions);
    }

    @Override
    public void reserve(long bytes) {
        reserved += bytes;
        limit.accept(ofEarlierDefinitions + reserved);
    }

    @Override
    public void check() {}

    @Override
    public void release() {
        reserved = 0;
    }
}
