package dev.shunt.engine.store;

import dev.shunt.value.ByteWriter;

/** Takes the tallies of single rows, already packed. */
public interface TallySink {
    /** {@code tally} holds an entry's key, and after it what {@link Tally#writeTo} would write. */
    void add(ByteWriter tally, int keyLength);
}
